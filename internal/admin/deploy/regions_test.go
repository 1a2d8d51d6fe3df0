package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

var twoRegions = []string{
	`"seq",`, `"seq", region = "east",`, `"a-1",`, `"a-1", region = "east",`, `"a-2",`, `"a-2", region = "east",`, `"b-1"`, `"b-1"` + "\nregion = \"west\"",
}

func TestPhonesAreToldEachRegionsAddresses(t *testing.T) {
	for edges, want := range map[string]string{
		"": "map[east:[https://a:2 https://a:4] west:[https://b:2]]",
		`edges = [{ url = "https://w.example/", region = "west" }, { url = "https://any.example" }]`: "map[west:[https://w.example]]",
	} {
		dir := deployed(t, slices.Concat(twoRegions, []string{"[[log]]", edges + "\n[[log]]"})...)
		built := must(ReadPublic(filepath.Join(dir, PublicFile))).Regions
		listed := must(addresses.Peek(must(os.ReadFile(filepath.Join(dir, AddressesFile))))).Regions
		if fmt.Sprint(built) != want || fmt.Sprint(listed) != want {
			t.Errorf("the app has %v and the list %v, want %s", built, listed, want)
		}
	}
}

func TestOnlyAClusterWithRegionsLeavesTheFormatOfEarlierReleases(t *testing.T) {
	without, with := open(t, deployed(t)), open(t, deployed(t, twoRegions...))
	if a, b := without.config.Load().format(), with.config.Load().format(); a != manifestFormat || b == manifestFormat {
		t.Errorf("the format is %q without regions, and %q with them", a, b)
	}
	wantError(t, without.CheckEdgeRegion("east"), "names no regions")
	wantError(t, with.CheckEdgeRegion(""), "east, west")
	if a, b := without.CheckEdgeRegion(""), with.CheckEdgeRegion("west"); a != nil || b != nil {
		t.Error(a, b)
	}
}

func TestMistakesInRegions(t *testing.T) {
	for want, edit := range map[string][]string{
		`sequencer "seq" needs region`:        {`"seq",`, `"seq",`},
		`cell "a" is in more than one region`: {`"a-2",`, `"a-2", region = "west",`},
		`the region "West" must be`:           {`"seq",`, `"seq", region = "West",`},
		`no node is in the region "south"`:    {"[[log]]", `edges = [{ url = "https://s.example", region = "south" }]` + "\n[[log]]"},
	} {
		wantError(t, initText(t.TempDir(), Options{}, slices.Concat(edit, twoRegions)...), want)
	}
}

func TestEachRegionThatALogCannotDoWithoutIsNamed(t *testing.T) {
	f := open(t, deployed(t, slices.Concat(twoRegions, []string{"[[log]]", `edges = [{ url = "https://w.example", region = "west" }]` + "\n[[log]]"})...))
	want := []string{
		"Losing east would stop the old log's updates, since it has 1 of the 1 sequencers. Only a new log can have more.",
		"Losing east would stop the old log's updates, since it has 1 of the 2 voting cells. Add 1 elsewhere, so that each region has under half.",
		"Losing west would stop the old log's updates, since it has 1 of the 2 voting cells. Add 1 elsewhere, so that each region has under half.",
		"Losing west would leave phones with no edge. Add one in another region.",
	}
	if got := RegionRisks(f.Layout(), f.Edges()); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if got := RegionRisks(open(t, deployed(t)).Layout(), nil); got != nil {
		t.Errorf("a cluster with no regions was told %q", got)
	}
}
