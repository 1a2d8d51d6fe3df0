package deploy

import (
	"fmt"
	"testing"
)

func TestTheOnlyVotingCellIsReplacedAndNotRecut(t *testing.T) {
	const log = "[[log]]\nname = \"old\"\nsequencers = [{ name = \"seq\", address = \"s:1\" }]\n"
	cell := func(name, upstream string, replicas int) string {
		text := fmt.Sprintf("[[log.cell]]\nname = %q\nupstream = %q\n", name, upstream)
		for i := range replicas {
			text += fmt.Sprintf("[[log.cell.replicas]]\nname = \"%[1]s-%[2]d\"\naddress = \"%[1]s%[2]d:1\"\npublic = \"%[1]s%[2]d:2\"\n", name, i+1)
		}
		return text
	}
	dir := deployed(t, small, log+cell("a", "", 1))
	revise := func(cells string) error { return initText(dir, Options{}, small, log+cells) }
	wantError(t, revise(cell("a", "", 2)), "the only voting cell")
	for i, step := range []struct{ allowed, thenRefused string }{
		{cell("a", "", 1) + cell("b", "a", 2), cell("a", "", 2) + cell("b", "a", 2)},
		{cell("a", "", 1) + cell("b", "", 2), cell("a", "b", 1) + cell("b", "", 3)},
		{cell("a", "b", 1) + cell("b", "", 2), cell("a", "b", 1) + cell("b", "", 1)},
		{cell("b", "", 2), cell("b", "", 3)},
	} {
		if err := revise(step.allowed); err != nil {
			t.Fatalf("revision %d: %v", i+1, err)
		}
		wantError(t, revise(step.thenRefused), "voting cell")
	}
}

func TestARevisionKeepsALookupServerOfEveryPartition(t *testing.T) {
	withServers := func(count int) string {
		text := "[[log]]\nname = \"old\"\nsequencers = [{ name = \"seq\", address = \"s:1\" }]\n"
		for i := range count {
			text += fmt.Sprintf("[[log.lookups]]\nname = \"l-%[1]d\"\naddress = \"l%[1]d:1\"\npublic = \"l%[1]d:2\"\n", i+1)
		}
		return text + "[[log.cell]]\nname = \"a\"\nreplicas = [{ name = \"a-1\", address = \"a:1\", public = \"a:2\" }]\n"
	}
	dir := deployed(t, small, withServers(4))
	wantError(t, initText(dir, Options{}, small, withServers(2)), "remove one at a time")
	const shared = "[[lookups]]\nname = \"shared\"\naddress = \"h:1\"\npublic = \"h:2\"\n"
	for i, revision := range []string{withServers(3), withServers(2), withServers(2) + shared, withServers(0) + shared, withServers(0)} {
		if err := initText(dir, Options{}, small, revision); err != nil {
			t.Fatalf("revision %d: %v", i+1, err)
		}
	}
}
