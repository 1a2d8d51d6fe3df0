package deploy

import "testing"

func TestNoServerCanResumeASessionMadeUnderAnothersName(t *testing.T) {
	dir := deployed(t)
	if a, b := open(t, NodeFolder(dir, "a-1")).TicketSecret(), open(t, NodeFolder(dir, "b-1")).TicketSecret(); a == b {
		t.Error("servers with different names share a secret")
	}
}

func TestServersBehindOneURLShareATicketSecretThatChangesWithTheAuthority(t *testing.T) {
	dir := deployed(t, `name = "old"`, `name = "old"`+"\n"+`urls = ["https://keys.example"]`)
	secret := func(node string) [32]byte { return open(t, NodeFolder(dir, node)).TicketSecret() }
	before := secret("a-1")
	if before == [32]byte{} || secret("b-1") != before || open(t, dir).TicketSecret() != [32]byte{} {
		t.Fatal("the replicas, and only they, should share one secret")
	}
	for _, step := range []Step{Add, Switch, Drop} {
		if err := asking.RotateAuthority(dir, step); err != nil {
			t.Fatal(err)
		}
	}
	if secret("a-1") == before {
		t.Error("the secret outlived the authority")
	}
}
