#!/usr/bin/env bash
# Restarts each pod that is older than its StatefulSet. Run it after `helm upgrade`:
#   deploy/chart/roll.sh NAMESPACE
# It may be interrupted and run again. It stops if a node is not ready within $PATIENCE seconds.
set -euo pipefail
shopt -s extglob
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
			echo 'See "keyferry status". While a log waits for "keyferry vouch", its restarted nodes may not become ready.' >&2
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

# An eviction, unlike a deletion, is refused for a ready node while one of its peers is down.
evict() {
	k create --raw "/api/v1/namespaces/$namespace/pods/$1-0/eviction" -f - \
		<<<"{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$1-0\"}}"
}

# restart NODE REVISION STATE evicts a node's pod if it is out of date, and its readiness matches the pattern STATE.
restart() {
	local state
	state=$(pod "$1")
	if [[ -n $state && $state != "$2 "* && ${state#* } == $3 ]]; then
		echo "Restarting $1."
		retry "leave to evict $1" evict "$1"
	fi
}

# Replicas go before lookup servers, which may make calls that only the new release answers.
# Sequencers go late, so that a release that cannot start is found on a node that matters less. Witnesses go last:
# a restarted one is ready only once its log signs heads, and a log that does not needs those that have kept running.
nodes=() revisions=()
for role in mover registrar replica lookup sequencer witness; do
	found=$(k get statefulsets -l "keyferry/role=$role" -o 'jsonpath={.items[*].metadata.name}')
	for node in $found; do
		retry "the StatefulSet $node" observed "$node"
		nodes+=("$node")
		revisions+=("$(k get statefulset "$node" -o 'jsonpath={.status.updateRevision}')")
	done
done
if ((${#nodes[@]} == 0)); then
	echo "There is no Keyferry node in the namespace $namespace. Check its name, and kubectl's context." >&2
	exit 1
fi

# Nodes that are not ready go first and together. They serve nobody, may need each other in order to
# become ready, and would keep their ready peers from being evicted.
for i in "${!nodes[@]}"; do
	restart "${nodes[i]}" "${revisions[i]}" '!(True)'
done
for i in "${!nodes[@]}"; do
	restart "${nodes[i]}" "${revisions[i]}" '*'
	retry "${nodes[i]} to be ready" ready_at "${nodes[i]}" "${revisions[i]}"
done
echo "All ${#nodes[@]} nodes in $namespace are up to date."
