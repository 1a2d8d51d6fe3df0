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
