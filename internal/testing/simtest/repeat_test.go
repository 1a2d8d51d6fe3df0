package simtest

import (
	"context"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// echo is a network that has delivered each update once already, to another cell.
type echo struct {
	*cluster
	meanwhile func()
}

func (e echo) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if request.Op == api.OpUpdate {
		_, err := e.cluster.RoundTrip(ctx, "https://old-c-1", request)
		e.must(err)
		e.meanwhile()
	}
	return e.cluster.RoundTrip(ctx, url, request)
}

func TestUpdateThatTheNetworkRepeatsIsSavedOnce(t *testing.T) {
	c := start(t, 1, lone)
	label, tablet := []byte("alice"), c.newPhone("old-c-1")
	replace := func() {
		_, err := tablet.Update(ctx, label, []byte("tablet"))
		c.must(err)
	}
	phone, err := client.New(client.Options{
		Configuration: *c.config("old"), URLs: []string{"https://old-a-1"}, Transport: echo{c, replace}, Runtime: c.Operator.Host,
		Storage: client.NoStorage,
	})
	c.must(err)
	if saved, err := phone.Update(ctx, label, []byte("phone")); err != nil || saved.Version != 0 {
		t.Errorf("the update gave version %d, %v", saved.Version, err)
	}
	if now, err := phone.Lookup(ctx, label); err != nil || now.Version != 1 || string(now.Value) != "tablet" {
		t.Errorf("the label is %q at version %d, %v", now.Value, now.Version, err)
	}
}
