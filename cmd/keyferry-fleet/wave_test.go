package main

import "testing"

// It has enough heads that most are too old for their tops to be gathered whole.
func TestAWaveEndsWithEverySleeperClosed(t *testing.T) {
	r := fleetInParallel(t, "drill wave --scale 0.000001 --heads 60000 --sleepers 6 --per-head 2 --contacts 2 --lookups 2 --updates 2 --monitors 2 --monitor-turn 3s --calm 0s --move-rate 100"+small)
	if w := r.Wave; w == nil || w.Sleepers != 6 || w.Closed != 6 || r.SleeperBytes == 0 || w.ServerCPU == 0 || r.WaveProof == 0 || r.WaveClosed < r.WaveProof || r.InWave == nil {
		t.Errorf("report:\n%v", r)
	}
}

func TestAWaveClosesOnAClusterOfTheDefaultShape(t *testing.T) {
	if testing.Short() {
		t.Skip("256 partitions are too slow under the race detector")
	}
	r := fleetInParallel(t, "drill wave --scale 0.00005 --heads 5000 --sleepers 20 --calm 1s")
	if w := r.Wave; w == nil || w.Sleepers != 20 || w.Closed != 20 || r.LabelsChecked < 2000 || r.Move == 0 {
		t.Errorf("report:\n%v", r)
	}
}
