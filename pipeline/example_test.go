package pipeline_test

import (
	"context"
	"errors"
	"log"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

// What an edge server has before it starts.
var (
	publicJSON []byte
	state      client.Storage
	tokenFor   func(ctx context.Context, label []byte) (string, error)
	serve      func(edge *client.Client) // answers phones with edge.Lookup
)

func ExampleNew() {
	bundle, err := client.ParseBundle(publicJSON)
	if err != nil {
		log.Fatal(err)
	}
	transport := pipeline.New(pipeline.Options{Roots: bundle.Roots})
	defer transport.Close()
	options := bundle.Options
	options.Transport, options.Storage, options.Tokens = transport, state, tokenFor
	options.Memo = kt.NewMemo(1 << 22)
	edge, err := client.New(options)
	if err != nil {
		log.Print(err)
		return
	}
	go serve(edge)

	// A lookup is only half of the check. Monitoring shows that the owner sees the same value.
	for ; ; time.Sleep(time.Hour) {
		_, err := edge.Monitor(context.Background())
		if errors.As(err, new(*client.MisbehaviorError)) {
			log.Print("ALARM: ", err)
		} else if err != nil {
			log.Print("monitoring is put off: ", err)
		}
	}
}
