// Messenger is the part of a messenger that deals with keys: it publishes this device's key, looks up
// contacts' keys, and warns when its own account's keys change. It uses only Keyferry's public packages.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/client"
)

var errUsage = errors.New(`usage: TOKEN=... messenger -directory public.json -home FOLDER -account NAME COMMAND
  publish           add this device's key to the account
  contacts NAME...  show the keys of some contacts
  trust NAME KEY... end a recovery's warning about a contact, who has told you their keys another way
  check             warn of changes to the account's keys, and attest to logs that have closed
  key               print this device's whole key, for "keyferry cohort enrol"
TOKEN is the account's owner token, from "keyferry token --dir D NAME"`)

func main() {
	err := run(context.Background(), os.Args[1:], os.Getenv("TOKEN"), os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode(err))
}

func exitCode(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errUsage):
		return 2
	case errors.As(err, new(*client.MisbehaviorError)):
		return 4 // tell the user, and do not use the keys
	case errors.As(err, new(*client.RefusedError)), errors.Is(err, client.ErrOutcomeUnknown):
		return 3 // try again later
	default:
		return 1
	}
}

func run(ctx context.Context, args []string, token string, out io.Writer) error {
	flags := flag.NewFlagSet("messenger", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	directory, home, account := flags.String("directory", "", ""), flags.String("home", "", ""), flags.String("account", "", "")
	if flags.Parse(args) != nil || *directory == "" || *home == "" || *account == "" || token == "" {
		return errUsage
	}
	bundle, err := os.ReadFile(*directory) // a real app would embed it
	if err != nil {
		return fmt.Errorf("reading the directory's public file: %w", err)
	}
	// A real app gets short-lived tokens from its account service here.
	tokens := func(context.Context, []byte) (string, error) { return token, nil }
	m := &messenger{account: *account, home: *home, out: out}
	state, err := m.open(*home, bundle, tokens)
	if err != nil {
		return err
	}
	defer state.Close()
	switch flags.Arg(0) {
	case "publish":
		return m.publish(ctx)
	case "contacts":
		return m.lookUp(ctx, flags.Args()[1:])
	case "trust":
		if flags.NArg() < 2 {
			return errUsage
		}
		return m.trust(ctx, flags.Arg(1), flags.Args()[2:])
	case "check":
		return m.check(ctx)
	case "key":
		_, err := fmt.Fprintf(out, "%x\n", m.key[:])
		return err
	default:
		return errUsage
	}
}

// open loads the device's key and its client from a folder, making them on first use.
func (m *messenger) open(home string, bundle []byte, tokens func(context.Context, []byte) (string, error)) (*client.File, error) {
	if err := os.MkdirAll(home, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(home, "directory.state")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) { // the watch begins anew
		if err := os.RemoveAll(m.shownFile()); err != nil {
			return nil, err
		}
	}
	state, err := client.OpenFile(path)
	if err != nil {
		return nil, err
	}
	if m.directory, err = client.Open(bundle, state, tokens); err == nil {
		m.private, err = loadKey(filepath.Join(home, "device.key"))
	}
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	m.key = deviceKey(m.private.Public().(ed25519.PublicKey))
	return state, nil
}

func loadKey(path string) (ed25519.PrivateKey, error) {
	seed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		err = writeSynced(path, seed)
	}
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is not a device key", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// writeSynced returns once the file would outlast a power cut, as the client's own state does. A failure leaves no part of it.
func writeSynced(path string, content []byte) error {
	draft := filepath.Join(filepath.Dir(path), "draft") // the lock on the state keeps other processes out
	if err := os.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	if err := syncFile(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return syncFile(filepath.Dir(path))
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
