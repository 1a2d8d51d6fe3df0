package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"keyferry.example/keyferry/client"
)

// What an app has before it starts: the directory's public.json, and its account service.
var (
	bundle   []byte
	tokenFor func(ctx context.Context, label []byte) (string, error)
)

func ExampleOpen() {
	state, err := client.OpenFile("directory.state")
	if err != nil {
		log.Fatal(err)
	}
	defer state.Close()
	phone, err := client.Open(bundle, state, tokenFor)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(phone.Heads())
}

func ExampleClient_Lookup() {
	directory := newDirectory(nil)
	directory.set("alice", "alice's keys")
	phone := directory.phone()

	for _, label := range []string{"alice", "bob"} {
		answer, err := phone.Lookup(ctx, []byte(label))
		switch {
		case errors.As(err, new(*client.RefusedError)):
			fmt.Println("try again later")
		case err != nil:
			fmt.Println("do not send:", err)
		case answer.Found:
			fmt.Printf("%s, as of %s\n", answer.Value, answer.Time().UTC())
		default:
			fmt.Println(label, "has no account")
		}
	}
	// Output:
	// alice's keys, as of 2026-01-01 00:00:06 +0000 UTC
	// bob has no account
}

func ExampleClient_Replace() {
	directory := newDirectory(nil)
	phone := directory.phone()
	current, err := phone.Own(ctx, []byte("alice"))
	directory.set("alice", "[tablet]") // another device gets in first

	for err == nil {
		current, err = phone.Replace(ctx, current, fmt.Appendf(nil, "%s[phone]", current.Value))
		conflict, lost := errors.AsType[*client.ConflictError](err)
		if !lost || conflict.MaybeSaved { // then the winner may have revoked this very edit
			break
		}
		current, err = conflict.Winner, nil
	}
	fmt.Println(string(current.Value), err)
	// Output: [tablet][phone] <nil>
}

func ExampleClient_Monitor() {
	directory := newDirectory(nil)
	phone := directory.phone()
	absent, _ := phone.Own(ctx, []byte("alice"))
	phone.Replace(ctx, absent, []byte("[phone]"))

	// The phone goes into a drawer.
	directory.set("alice", "[phone][tablet]")
	directory.sleep(270)
	directory.migrate()

	report, err := phone.Monitor(ctx)
	for _, change := range report.Changes {
		fmt.Printf("%s became %s\n", change.Label, change.Value)
	}
	fmt.Println("closed the first log:", report.Closed(0))
	fmt.Println(errors.Join(err, phone.Acknowledge(ctx, report)))
	// Output:
	// alice became [phone][tablet]
	// closed the first log: true
	// <nil>
}
