package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

func TestTheClientPagesExamplesAreTheOnesCompiled(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return strings.ReplaceAll(string(text), "\r\n", "\n")
	}
	compiled := strings.ReplaceAll(read("client_page_test.go"), "\n\t\t", "\n")
	examples := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(read("../../docs/client.md"), -1)
	if len(examples) == 0 {
		t.Fatal("docs/client.md has no example in Go")
	}
	for _, example := range examples {
		if !strings.Contains(compiled, example[1]) {
			t.Errorf("a function at the end of this file must hold this example from docs/client.md:\n%s", example[1])
		}
	}
}

// The parameters stand for what the page leaves to the app.
var _ = func(ctx context.Context, phone *client.Client, state client.Storage, base client.Answer, bundle, label, keys []byte,
	tokenFor func(context.Context, []byte) (string, error), withMyKey func([]byte) []byte, sendToAccountService func([]byte) error,
	encryptTo func([]byte), showToUser func([]client.Change), use func(*client.Client), clearOutbox, scheduleAnotherCall func(),
) {
	_ = func() error {
		state, err := client.OpenFile("directory.state")
		if err != nil {
			return err
		}
		defer state.Close()
		phone, err := client.Open(bundle, state, tokenFor)
		use(phone)
		return err
	}
	_ = func() error {
		answer, err := phone.Lookup(ctx, []byte("alice"))
		if err == nil && answer.Found {
			encryptTo(answer.Value)
		}
		return err
	}
	_ = func() error {
		base, err := phone.Own(ctx, label) // for a new account, this proves that the label is absent
		if err == nil {
			_, err = phone.Replace(ctx, base, withMyKey(base.Value))
		}
		return err
	}
	_ = func() error {
		saved, err := phone.Replace(ctx, base, keys)
		if err == nil {
			clearOutbox()
			err = phone.Acknowledge(ctx, saved)
		}
		return err
	}
	_ = func() error {
		report, err := phone.Monitor(ctx)
		showToUser(report.Changes) // the report is valid even with an error
		err = errors.Join(err, phone.Acknowledge(ctx, report))
		return err
	}
	_ = func() error {
		report, err := phone.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second, Bytes: 1 << 20})
		showToUser(report.Changes)
		if errors.Is(err, client.ErrPaused) {
			scheduleAnotherCall()
		}
		return err
	}
	_ = func() error {
		err := phone.OwnNew(ctx, label)
		if err == nil {
			err = phone.Expect(ctx, label, keys, time.Now().Add(time.Hour))
		}
		if err == nil {
			err = sendToAccountService(keys)
		}
		return err
	}
	_ = func() error {
		parsed, err := client.ParseBundle(bundle)
		if err != nil {
			return err
		}
		transport := pipeline.New(pipeline.Options{Roots: parsed.Roots})
		defer transport.Close()

		options := parsed.Options
		options.Transport, options.Storage, options.Tokens = transport, state, tokenFor
		options.Memo = kt.NewMemo(1 << 22) // remembers the proofs that have been verified
		verifier, err := client.New(options)
		use(verifier)
		return err
	}
}
