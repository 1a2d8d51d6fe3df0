apiVersion: v2
name: keyferry
description: A key transparency directory that can move to a new log
version: 0.8.0-dev
appVersion: 0.8.0-dev
kubeVersion: ">=1.30.0-0"
