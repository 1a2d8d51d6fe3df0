package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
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
		_, err := apptest.Save(ctx, tablet, label, []byte("tablet"))
		c.must(err)
	}
	phone, err := client.New(client.Options{
		Configuration: *c.config("old"), URLs: []string{"https://old-a-1"}, Transport: echo{c, replace}, Runtime: c.Operator.Host,
		Storage: client.NoStorage,
	})
	c.must(err)
	if saved, err := apptest.Save(ctx, phone, label, []byte("phone")); err != nil || saved.Version != 0 {
		t.Errorf("the update gave version %d, %v", saved.Version, err)
	}
	c.Sleep(3 * time.Second) // a lookup may be a head behind, and a second saving would come in a later one
	if now, err := phone.Lookup(ctx, label); err != nil || now.Version != 1 || string(now.Value) != "tablet" {
		t.Errorf("the label is %q at version %d, %v", now.Value, now.Version, err)
	}
}

// tally is a network that counts a phone's requests, and keeps its last update.
type tally struct {
	*cluster
	ops    []api.Op
	update api.Request
}

func (n *tally) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if n.ops = append(n.ops, request.Op); request.Op == api.OpUpdate {
		n.update = *request
	}
	return n.cluster.RoundTrip(ctx, url, request)
}

func TestAnUpdateIsASearchAndAWriteOfWhichTheVoterProvesNothing(t *testing.T) {
	c := start(t, 1, withLookups)
	network, label := &tally{cluster: c}, []byte("alice")
	base, err := apptest.Save(ctx, c.newPhone(), label, []byte("tablet"))
	c.must(err)
	c.Sleep(3 * time.Second)
	phone, err := client.New(client.Options{
		Configuration: *c.config("old"), URLs: []string{c.Layout.Logs[0].Entrances()[0].URL()}, Transport: network, Runtime: c.Operator.Host,
		Storage: client.NoStorage,
	})
	c.must(err)
	saved, err := phone.Replace(ctx, base, []byte("phone"))
	if err != nil || saved.Version != 1 || !slices.Equal(network.ops, []api.Op{api.OpSearch, api.OpUpdate}) {
		t.Fatalf("the update gave version %d and %v, by way of %v", saved.Version, err, network.ops)
	}
	passedOn := &protocol.Question{Request: network.update, Current: true, Here: true}
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-c-1", passedOn, time.Second)
	c.must(err)
	if size := kt.UnverifiedSize(answer.Body); size < saved.Size || len(answer.Body) != len(kt.AppendBareHead(nil, saved.TreeHead)) {
		t.Errorf("the voter answered with %d bytes, at size %d", len(answer.Body), size)
	}
}
