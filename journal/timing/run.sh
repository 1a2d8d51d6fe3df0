#!/bin/bash
# run.sh build OLD_SOURCE | stores | drills
H=$(dirname "$(realpath "$0")") V=/var/tmp/variants
export GOEXPERIMENT=simd GOFLAGS="-trimpath -buildvcs=false" V
variant() { # name, package to test or "cmd", patches
	n=$1 what=$2; shift 2
	cp -r "$OLD" $V/src-$n; cd $V/src-$n || exit
	for p; do git apply "$H/$p.patch" || echo "FAILED $n $p"; done
	if [ $what = cmd ]; then go build -tags release -o $V/$n/ ./cmd/keyferry ./cmd/keyferry-fleet; else go test -vet=off -c -o $V/$n.test ./$what; fi || echo "FAILED $n"
}
order() { if (($(wc -l <$V/$1) % 2)); then shift; echo "$@"; else shift; printf '%s\n' "$@" | tac; fi; }
machine="-test.run xxx -test.benchtime 1x -bits 4 -servers 10 -heads 677285"
drill() { # cores, build, arguments
	c=$1 n=$2; shift 2; d=$(mktemp -d); : >$d/calls
	TMPDIR=$d FENCE_CALLS=$d/calls unshare -n bash -c 'ip link set lo up; "$@" >$TMPDIR/r.json 2>$TMPDIR/err; awk "/^Tcp: [0-9]/{print \$12}" /proc/net/snmp >$TMPDIR/segments' - \
		taskset -c $c timeout 100 $V/$n/keyferry-fleet drill "$@" --seed $((100800020 + $(wc -l <$V/drills))) --json
	python3 - $d $n <<'P' 2>/dev/null || echo "$n failed: $(tail -c 130 $d/err)"
import json, os, sys
d, n = sys.argv[1:]
r = json.load(open(d + '/r.json'))
m = r.get('during_move') or r.get('before_move') or r
c = m.get('server_cores')
c = c if isinstance(c, dict) else {}
out = [n, 'bad', r['violations'], r['missed'], 'calls', os.path.getsize(d + '/calls'), 'kseg', int(open(d + '/segments').read()) // 1000, 'cpu', r['server_cpu_s']]
if r.get('sleeper_cpu_ms'):
    w = r['during_wave']
    out += ['wave', r['wave_closed_s'], r['sleeper_cpu_ms'], [round(v * w['seconds'], 2) for k, v in w['server_cores'].items() if 'lookup' in k]]
else:
    out += ['p', m['lookup_p50_ms'], m['lookup_p99_ms'], 'pre', r.get('before_move', {}).get('lookup_p50_ms'), 'c', [c.get(k) for k in ('lookup', 'old replica', 'new replica')], 'e', round(r['edge_us_per_lookup']), 'mv', r.get('move_s')]
print(*out)
P
	rm -rf $d
}
case $1 in
build)
	OLD=$(realpath $2); mkdir -p $V; P=internal/store/paged
	(variant base cmd count); (variant m0 $P mbase)
	(mkdir -p /dev/shm/0; $V/m0.test $machine -test.bench Machine/load -data /dev/shm/0/d -mirror /dev/shm/0/m) &
	for n in two fence; do variant $n cmd $n count & done
	for n in pace piece batch; do variant $n cmd $n count & done
	for n in carry plan sweep mirror; do variant $n $P $n mbase & done
	for n in sbase search; do variant $n $P $n & done
	variant g0 internal/transport/gateway pbase & variant g1 internal/transport/gateway pace &
	variant v0 kt/vrf/internal/lanes & variant v1 kt/vrf/internal/lanes table &
	variant c0 internal/store & variant c1 internal/store cores &
	go tool pprof -h 2>/dev/null; wait ;;
stores)
	echo >>$V/stores; cd $V; rm -f *.out; i=0
	for n in $(order stores m0 carry plan sweep mirror); do
		(cp -r /dev/shm/0 /dev/shm/$n
		taskset -c $i,$((i + 1)) timeout 120 ./$n.test $machine -test.bench Machine/move -data /dev/shm/$n/d -mirror /dev/shm/$n/m -rate 40000 -period 85ms -entries 480 -memory 7500000000 -quiet -test.cpuprofile $n.cpu >$n.log 2>&1 || tail -c 150 $n.log
		echo $n $(go tool pprof -tags -unit ms $n.cpu 2>&1 | grep -E ': (old|new)'); rm -r /dev/shm/$n) >m$n.out &
		i=$((i + 2))
	done
	for n in $(order stores sbase search sbase search); do
		echo $n $(taskset -c $i,$((i + 1)) timeout 120 ./$n.test -test.run xxx -test.bench 'FullSize/old/(warm|edge|phone|guarded)' -test.benchtime 250000x -shards 256 -guard 2>&1 | awk '/ns\/op/{sub(/.*\//,"",$1); print $1,$3} /FAIL|panic/') >s$i.out &
		i=$((i + 2))
	done
	for n in $(order stores c0 c1); do
		echo $n $(taskset -c $i,$((i + 1)) timeout 100 ./$n.test -test.run xxx -test.bench ColdEpochs -test.benchtime 1x -partitions 8 -versions 781000 $([ $n = c1 ] && echo -spare 1) 2>&1 | grep -E 'epoch|FAIL|SKIP') >$n.out &
		i=$((i + 2))
	done
	for n in $(order stores g0 g1); do for busy in 60 5; do
		echo $n $busy $(taskset -c 22-27 ./$n.test -test.run xxx -test.bench "PipelinePackets/rate=400$/busy=$busy" -test.benchtime 64000x 2>&1 | grep packets | cut -f4-)
	done; done >g.out &
	for k in 1 2 3; do for n in $(order stores v0 v1); do
		echo $n $(taskset -c 28 ./$n.test -test.run xxx -test.bench Prove 2>&1 | awk '/ns\/op/{print substr($1,16),$3}')
	done; done >v.out &
	wait; cat *.out ;;
drills)
	echo >>$V/drills; cd $V; rm -f *.out
	quiet="--monitors 0 --syncs 0 --check-share 0.01"
	fence="move --scale 0.0002 --move-rate 400 --replicas 1 --partition-bits 4 --calm 1s $quiet"
	for n in $(order drills base two fence); do drill 0-7 $n $fence --lookup-servers 8 --lookups 6000; done >1.out &
	for n in $(order drills base fence); do drill 8-11 $n $fence --lookup-servers 3 --lookups 3000; done >2.out &
	(for n in $(order drills base pace); do drill 12-15 $n steady --scale 0.0005 --heads 100000 --lookups 4000 --edges 8 --lookup-servers 1 --cores 1 --cells 1 --replicas 1 --sequencers 1 --calm 12s --warm 3s $quiet; done
	for n in $(order drills base pace); do drill 12-15 $n move --scale 0.0005 --heads 100000 --lookups 800 --move-rate 1200 --calm 8s $quiet; done) >3.out &
	for n in $(order drills base batch); do drill 16-23 $n wave --scale 0.001 --unshared --replicas 1 --sleepers 12000 --move-rate 10000 --lookups 20 --updates 1 --calm 1s $quiet; done >4.out &
	for n in $(order drills base piece); do drill 24-31 $n move --scale 0.003 --cells 1 --replicas 7 --cores 2 --movers 3 --move-rate 40000 --lookups 20 --updates 20 --calm 1s $quiet; done >5.out &
	wait; tail -v *.out ;;
esac
