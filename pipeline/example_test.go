package pipeline_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"log"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

// What an edge server has before it starts.
var (
	config   *kt.Configuration
	urls     []string
	roots    *x509.CertPool
	tokenFor func(ctx context.Context, label []byte) (string, error)
)

func ExampleNew() {
	transport := pipeline.New(pipeline.Options{Roots: roots, Compact: true})
	defer transport.Close()
	edge, err := client.New(client.Options{
		Configuration: *config,
		URLs:          urls,
		Transport:     transport,
		Tokens:        tokenFor,
		Memo:          kt.NewMemo(1 << 22),
	})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(edge.Lookup(context.Background(), []byte("alice")))
}
