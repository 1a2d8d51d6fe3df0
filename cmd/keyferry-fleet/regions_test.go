package main

import "testing"

func TestTheStoryEndsAcrossRegionsOfWhichTwoAreLostInTurn(t *testing.T) {
	r := fleetInParallel(t, "drill regions --scale 0.000001 --sleepers 2 --contacts 2 --lookups 4 --updates 1 --monitors 0 --calm 0s --outage 1s --lookup-servers 3 --probe=false --partition-bits 3")
	if r.Regions == nil || r.OthersLookups == 0 || r.CutOffLookups == 0 || len(r.Faults) != 2 || r.Wave == nil || r.Wave.Closed != 2 {
		t.Errorf("report:\n%v", r)
	}
}
