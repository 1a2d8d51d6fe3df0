apiVersion: v2
name: keyferry
description: A key transparency directory that can move to a new log
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
