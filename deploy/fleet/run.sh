#!/usr/bin/env bash
# Takes one machine through a whole drill on many. Start it on every machine of the spec within five minutes,
# with the same arguments but for the index. See "Many machines" in cmd/keyferry-fleet/README.md.
set -euo pipefail

faults= straggle=30m
while [[ ${1-} =~ ^--(faults|stragglers)$ && $# -ge 2 ]]; do
	[[ $1 == --faults ]] && faults=$2 || straggle=$2
	shift 2
done
if (($# < 5)); then
	echo "usage: $0 [--faults SCHEDULE] [--stragglers WAIT] SPEC INDEX DATA-FOLDER RESULTS-FOLDER DRILL [FLAG...]" >&2
	exit 2
fi
given=$1 index=$2 data=$3 results=$4
shift 4
drill=("$@")
fleet=${KEYFERRY_FLEET:-$(dirname "$0")/../../bin/keyferry-fleet}
cluster=(--spec "$results/spec.toml" --dir "$data/cluster")
self=(--spec "$given" --index "$index")
status=0 helpers=()
linger=1m # how long the other machines may take to notice that the run has ended

machine() { "$fleet" machine "$@" "${cluster[@]}" --index "$index"; }

begin() {
	step=$1
	echo "$(date -u +%T) machine $index: $step" >&2
}

# await waits until the other machines have finished this step too, and prints the time when the last one did.
await() { "$fleet" barrier await "$step" "${self[@]}" --settings "$faults ${drill[*]}" "$@"; }

# spill moves to the second volume what may be a link: sequencers' folders, the old log's log tree, and a shared server's new log.
spill() {
	local nodes=$data/cluster/nodes path to
	for path in "$nodes"/lookup-*/data/logs; do
		[[ ! -d $path ]] || mkdir -p "$path/new"
	done
	for path in "$nodes"/{{old,new}-seq-*/data,old-lookup-*/data/log-tree,lookup-*/data/logs/{new,old/log-tree}}; do
		[[ -e $path ]] || continue
		to=$(mktemp -d -p "$(realpath "$KEYFERRY_SECOND_VOLUME")")/${path##*/}
		mv -T "$path" "$to"
		ln -s "$to" "$path"
	done
}

# build makes this machine's files. Phones hold the last day's heads, so the past must end now.
build() {
	sed "s/^past_end *=.*/past_end = $now/" "$given" >"$results/spec.toml"
	machine build >/dev/null
	[[ -z ${KEYFERRY_SECOND_VOLUME-} ]] || spill
	cp "$results/spec.toml" "$data/built.toml"
}

# prepare starts this generator's shard of a load, and returns once the shard asks for its start time.
prepare() {
	mkfifo "$data/$1.start"
	"$fleet" "$@" "${cluster[@]}" --shard "$shard" --start-at - --json \
		<>"$data/$1.start" >"$data/$1-$index.json" 2>"$results/$1.log" &
	load=$!
	echo "$load" >"$results/$1.pid"
	until grep -qs '^prepared, and waiting' "$results/$1.log"; do
		kill -0 "$load" 2>/dev/null || { tail -n 5 "$results/$1.log" >&2 && return 1; }
		sleep 1
	done
}

# start_helpers has each machine follow the move and make its own part of the faults, and the first generator sum the progress.
start_helpers() {
	if [[ $shard == 0/* ]]; then
		"$fleet" progress "$data/reports" --dir "$data/cluster" --server-profiles "$results/profiles" 2>"$results/progress.log" &
		helpers+=($!)
	fi
	if [[ $faults ]]; then
		"$fleet" machine faults --schedule "$faults" --started "$results/drill.started" "${cluster[@]}" --index "$index" --json >"$data/faults-$index.json" 2>"$results/faults.log" &
		helpers+=($!)
	fi
}

# stop_helpers mends any fault that is not over, and hands in this machine's faults. A lost machine holds up the report only briefly.
stop_helpers() {
	for helper in "${helpers[@]}"; do
		if grep -qx "$helper" <<<"$(jobs -pr)"; then # the number of one that has ended may be another process's by now
			kill "$helper" 2>/dev/null || true
		fi
		wait "$helper" || true # its log says why
	done
	helpers=()
	[[ $faults ]] || return 0
	begin faults
	if grep -qs faults_scheduled "$data/faults-$index.json"; then # anything else would fail the merge
		"$fleet" barrier hand-in "$data/faults-$index.json" "${self[@]}" --patience 30s || note $?
	fi
	await --patience 1m >/dev/null || true
}

# measure starts the prepared load on all generators at once, and hands in their reports to the first.
# A server only waits for the end, and nobody waits for it, so a fault may take it away.
# The first generator says when that is, so the loss of another costs only its report.
measure() {
	begin "$1-start"
	start=$(await --generators --lead 10s --patience "$2")
	echo "$start" >"$results/$1.started"
	measuring=yes linger=1m
	begin "$1"
	if [[ $shard ]]; then
		echo "$start" 1<>"$data/$1.start"
		wait "$load" || note $?
		rm "$results/$1.pid"
		"$fleet" barrier hand-in "$data/$1-$index.json" "${self[@]}" --patience 2m || note $?
		await --generators --patience "$straggle" >/dev/null || note $?
	fi
	step=$1-end
	await --first --patience 24h >/dev/null
}

# report merges a load's reports on the first generator.
report() {
	[[ $shard == 0/* ]] || return 0
	reports=("$data/reports/$1"-*.json)
	for made in "$data/reports"/faults-*.json; do
		[[ $1 == drill && -e $made ]] && reports+=("$made")
	done
	"$fleet" merge "${reports[@]}" --json >"$results/$1.json" || note $?
	"$fleet" merge "${reports[@]}" &>"$results/$1.txt" || note $?
}

# note keeps the highest exit code, so that no lesser failure hides a broken promise.
note() { status=$(($1 > status ? $1 : status)); }

# stop_nodes also keeps the end of each node's log.
stop_nodes() {
	machine stop >/dev/null
	find "$data/cluster" -name node.log | while read -r log; do
		tail -c 500000 "$log" | gzip >"$results/$(basename "$(dirname "$log")").log.gz"
	done
}

# A failure before the load ends the run on every machine. Once the load has begun, the other machines carry on,
# and a server whose script ends early leaves its nodes running.
leave() {
	note $?
	set +e
	if [[ -z ${measuring-} ]]; then
		await --failed --patience 5s 2>/dev/null
		[[ -d $data/cluster ]] && stop_nodes
	fi
	step=leave
	if [[ $shard == 0/* ]]; then # the barrier stays until the others have heard how the run ended
		await --patience "$linger" >/dev/null
	else
		await --patience 2s &>/dev/null
	fi
	jobs -pr | xargs -r kill 2>/dev/null
	wait
	exit "$status"
}

if [[ -e $results/spec.toml ]]; then
	echo "$results holds an earlier run: remove it, or name another folder" >&2
	exit 1
fi
if [[ -e $data/cluster || -e $data/built.toml ]] && ! diff -qI '^past_end' "$given" "$data/built.toml" &>/dev/null; then
	echo "$data holds an unfinished build, or that of another spec: remove it, or name another folder" >&2
	exit 1
fi
shard=$("$fleet" barrier shard "${self[@]}")
rm -rf "$data"/*.start "$data/reports"
mkdir -p "$data/reports" "$results"
if [[ $shard == 0/* ]]; then
	"$fleet" barrier serve "$data/reports" "${self[@]}" &
fi
begin check
trap leave EXIT
trap 'exit 1' INT TERM
trap '' HUP
"$fleet" drill "${drill[@]}" --help | grep -- --shard >/dev/null || { echo "there is no such drill or flag: ${drill[*]}" >&2 && exit 2; }
[[ -z $faults ]] || "$fleet" machine faults --schedule "$faults" --help >/dev/null || exit 2
now=$(await --patience 5m)

begin build
linger=15m
[[ -e $data/built.toml ]] || build
cp "$data/built.toml" "$results/spec.toml"
await >/dev/null

begin start
nodes=$(machine start --wait=false)
if grep -qv -e lookup- <<<"$nodes"; then # lookup servers catch up while the devices are made
	machine start >/dev/null
fi
await >/dev/null

begin prepare
if [[ $shard ]]; then
	prepare drill "${drill[@]}" --hand-in
	await >/dev/null
	machine stop >/dev/null # every generator has made its devices, so none needs the mirror
else
	{ machine start || machine start || machine start; } >/dev/null # each waits five minutes
	"$fleet" machine echo "${cluster[@]}" --index "$index" &>"$results/echo.log" &
	await >/dev/null
fi
start_helpers
measure drill 30m
stop_helpers
report drill

if [[ $shard ]]; then
	bytes=$(grep -o '"bytes_per_lookup":[1-9][0-9]*' "$data/drill-$index.json" | sed -n '1s/.*://p') || true
	prepare bare ${bytes:+--bytes "$bytes"} || note $?
fi
measure bare 2m
report bare

begin stop
stop_nodes
