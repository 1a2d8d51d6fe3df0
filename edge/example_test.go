package edge_test

import (
	"context"
	"crypto/tls"
	"log"
	"net"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/edge"
)

// What a program has before it starts. The first three are in the edge.json of `keyferry edge init`.
var (
	servers     []string
	authorities []byte
	edgeToken   string
	certificate *tls.Certificate
	listener    net.Listener
	options     client.Options // of a public.json whose logs are at edges
)

func Example() {
	e, err := edge.New(edge.Options{
		Servers: servers, Authorities: authorities, Token: func(context.Context) (string, error) { return edgeToken, nil },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer e.Close()

	// A client in this process needs no socket to reach the edge.
	options.Transport = e

	// Phones do.
	log.Print(edge.NewServer(e, func() *tls.Certificate { return certificate }).Serve(listener))
}
