// Command contract takes the steps of stories.txt with the Go client, and prints the result of each.
// Its argument is a folder that ../js/test/contract.js has prepared.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/sdk/internal/facade"
)

type device struct {
	*client.Client
	path, lookupToken, ownerToken string

	file       *client.File
	offline    atomic.Bool
	last, kept client.Answer
	report     client.Report
}

func (d *device) token(_ context.Context, label []byte) (string, error) {
	switch {
	case d.offline.Load():
		return "", errors.New("offline")
	case label == nil:
		return d.lookupToken, nil
	}
	return d.ownerToken, nil
}

func (d *device) open() error {
	bundle, err := os.ReadFile(filepath.Join(filepath.Dir(d.path), "public.json"))
	if err == nil {
		d.file, err = client.OpenFile(d.path)
	}
	if err == nil {
		d.Client, err = client.Open(bundle, d.file, d.token)
	}
	return err
}

func (d *device) answered(answer client.Answer, err error) (string, error) {
	if d.last = answer; !answer.Found {
		return "absent", err
	}
	return fmt.Sprintf("%d %s", answer.Version, answer.Value), err
}

func (d *device) call(ctx context.Context, name string, label, argument []byte) (_ string, err error) {
	switch name {
	case "lookup":
		return d.answered(d.Lookup(ctx, label))
	case "version":
		version, _ := strconv.Atoi(string(argument))
		return d.answered(d.LookupVersion(ctx, 0, label, kt.Version(version)))
	case "own":
		return d.answered(d.Own(ctx, label))
	case "save":
		current, err := d.Own(ctx, label)
		if err != nil {
			return "", err
		}
		return d.answered(d.Replace(ctx, current, argument))
	case "replace":
		return d.answered(d.Replace(ctx, d.kept, argument))
	case "monitor":
		d.report, err = d.Monitor(ctx)
		words := []string{"changes"}
		for _, change := range d.report.Changes {
			words = append(words, string(change.Value))
		}
		return strings.Join(words, " "), err
	case "ownNew":
		err = d.OwnNew(ctx, label)
	case "disown":
		err = d.Disown(ctx, label)
	case "expect":
		err = d.Expect(ctx, label, argument, time.Now().Add(time.Hour))
	case "acknowledge":
		err = d.Acknowledge(ctx, d.last)
	case "dismiss":
		err = d.Acknowledge(ctx, d.report)
	case "restart":
		err = errors.Join(d.file.Close(), d.open())
	case "keep":
		d.kept = d.last
	case "offline", "online":
		d.offline.Store(name == "offline")
	default:
		return "no such call", nil
	}
	return "ok", err
}

func (d *device) explain(err error) string {
	f := facade.Explain(err)
	if f.Winner == nil {
		return f.Kind + " " + f.Code
	}
	winner, _ := d.answered(*f.Winner, nil)
	if f.MaybeSaved {
		winner += " maybe-saved"
	}
	return f.Kind + " " + winner
}

func main() {
	steps, err := os.ReadFile(filepath.Join(os.Args[1], "steps"))
	if err != nil {
		log.Fatal(err)
	}
	devices := map[string]*device{}
	for step := range strings.SplitSeq(string(steps), "\n") {
		fields := strings.Split(step, "\t")
		name, label, call, argument := fields[0], fields[1], fields[2], fields[3]
		d := devices[name]
		if d == nil {
			d = &device{path: filepath.Join(os.Args[1], name), lookupToken: fields[4], ownerToken: fields[5]}
			if err := d.open(); err != nil {
				log.Fatal(err)
			}
			devices[name] = d
		}
		result, err := d.call(context.Background(), call, []byte(label), []byte(argument))
		if err != nil {
			result = d.explain(err)
		}
		fmt.Println(result)
	}
}
