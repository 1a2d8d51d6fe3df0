#!/usr/bin/env bash
# Restarts each pod that is older than its StatefulSet, one at a time. Run it after `helm upgrade`:
#   deploy/chart/roll.sh NAMESPACE
# It may be interrupted and run again. It stops if a node is not ready within $PATIENCE seconds.
set -euo pipefail
namespace=${1:?usage: roll.sh NAMESPACE}
patience=${PATIENCE:-1800}

k() { kubectl --namespace "$namespace" "$@"; }

# retry WHAT COMMAND... repeats a command until it succeeds.
retry() {
	local what=$1 end=$((SECONDS + patience)) output
	shift
	until output=$("$@" 2>&1); do
		if ((SECONDS > end)); then
			echo "Gave up waiting for $what. $output" >&2
			exit 1
		fi
		sleep 1
	done
}

observed() {
	local seen wanted
	read -r seen wanted < <(k get statefulset "$1" -o 'jsonpath={.status.observedGeneration} {.metadata.generation}')
	[[ -n $wanted && $seen == "$wanted" ]]
}

# pod NODE prints its pod's revision, whether it is ready, and when it was deleted if it was.
pod() {
	k get pod "$1-0" --ignore-not-found -o \
		'jsonpath={.metadata.labels.controller-revision-hash} {.status.conditions[?(@.type=="Ready")].status}{.metadata.deletionTimestamp}'
}

ready_at() { [[ $(pod "$1") == "$2 True" ]]; }

# An eviction, unlike a deletion, is refused while one of the node's peers is down.
evict() {
	k create --raw "/api/v1/namespaces/$namespace/pods/$1-0/eviction" -f - \
		<<<"{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$1-0\"}}"
}

# Sequencers go last, so that a release that cannot start is found on a node that matters less.
for role in witness mover registrar lookup replica sequencer; do
	nodes=$(k get statefulsets -l "keyferry/role=$role" -o 'jsonpath={.items[*].metadata.name}')
	for node in $nodes; do
		retry "the StatefulSet $node" observed "$node"
		revision=$(k get statefulset "$node" -o 'jsonpath={.status.updateRevision}')
		state=$(pod "$node")
		if [[ -n $state && $state != "$revision "* ]]; then
			echo "Restarting $node."
			retry "leave to evict $node" evict "$node"
		fi
		retry "$node to be ready" ready_at "$node" "$revision"
	done
done
echo "Every node is up to date."
