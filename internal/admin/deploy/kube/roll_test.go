package kube_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// waitingCluster stands in for kubectl. It has one ready node of each role, named after the role. A restarted witness gets no seat.
const waitingCluster = `#!/bin/sh
cd "$(dirname "$0")"
case "$3 $4 $*" in
"get statefulsets"*) echo "${6#*=}" ;;
*observedGeneration*) echo 1 1 ;;
*updateRevision*) echo new ;;
"create --raw"*) touch "$(basename "$(dirname "$5")")" ;;
"get pod"*) if [ ! -e "$5" ]; then echo old True; elif [ "$5" = witness-0 ]; then echo new False; else echo new True; fi ;;
esac
`

func rollWaitingCluster(t *testing.T) (said []byte, err error) {
	bin := t.TempDir()
	must(0, os.WriteFile(filepath.Join(bin, "kubectl"), []byte(waitingCluster), 0o700))
	roll := exec.CommandContext(t.Context(), chart+"/roll.sh", "keyferry")
	roll.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "PATIENCE=0")
	return roll.CombinedOutput()
}

func TestReplicasRollBeforeLookupServers(t *testing.T) {
	said, _ := rollWaitingCluster(t) // it gives up later, at the witness
	if _, rest, _ := strings.Cut(string(said), "Restarting replica."); !strings.Contains(rest, "Restarting lookup.") {
		t.Errorf("no lookup server was restarted after the replica:\n%s", said)
	}
}

func TestAWitnessThatGetsNoSeatHoldsUpNoOtherNodesRoll(t *testing.T) {
	said, err := rollWaitingCluster(t)
	for _, want := range []string{"Restarting replica.", "Restarting sequencer.", "Gave up waiting for witness", "keyferry vouch"} {
		if err == nil || !strings.Contains(string(said), want) {
			t.Errorf("roll.sh gave %v, and did not say %q:\n%s", err, want, said)
		}
	}
}
