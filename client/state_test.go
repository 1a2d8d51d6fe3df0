package client_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestStateIsKeyedByConfiguration(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "a")
		p.monitor()
		options := p.options()
		options.URLs = []string{"0/elsewhere"}
		moved, err := client.New(options)
		if err != nil || !bytes.Equal(moved.Export(), p.Export()) {
			t.Errorf("a new address lost the state: %v", err)
		}
		options.Configuration = *kttest.New(kt.P256, 7, window).Config
		if _, err := client.New(options); !errors.Is(err, client.ErrState) {
			t.Errorf("another directory's state gave %v", err)
		}
	})
}

func TestCloneIsAnotherDevice(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "one")
		before := p.Export()
		clone := &phone{Client: p.Clone(), t: t}
		clone.update("alice", "two")
		clone.expect("alice", "two", 0)
		if !bytes.Equal(p.Export(), before) {
			t.Error("the clone changed the original")
		}
		p.monitor("two")
	})
}

func save(t *testing.T, path string, changes ...client.Record) {
	f, err := client.OpenFile(path)
	check(t, err)
	check(t, errors.Join(f.Save(changes), f.Close()))
}

func load(path string) ([]client.Record, error) {
	f, err := client.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Load()
}

func record(key, value string) client.Record { return client.Record{Key: key, Value: []byte(value)} }

func TestFileDropsATornSaveAndRefusesDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	save(t, path, record("a", "1"), record("b", "2"))
	first, _ := os.ReadFile(path)
	save(t, path, record("a", ""), record("c", "3"))
	whole, _ := os.ReadFile(path)
	for size := len(first); size <= len(whole); size++ {
		want := []client.Record{record("a", "1"), record("b", "2"), record("d", "4")}
		if size == len(whole) {
			want = []client.Record{record("b", "2"), record("c", "3"), record("d", "4")}
		}
		crashed := append(bytes.Clone(first), whole[len(first):size]...) // the length is recorded last
		if size == len(whole) {
			crashed = whole
		}
		check(t, os.WriteFile(path, crashed, 0o600))
		save(t, path, record("d", "4"))
		if got, err := load(path); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("cut at %d: %q, %v", size, got, err)
		}
	}
	for i := range whole {
		check(t, os.WriteFile(path, whole[:i], 0o600))
		if _, err := load(path); !errors.Is(err, client.ErrState) {
			t.Fatalf("cut to %d bytes: %v", i, err)
		}
		damaged := bytes.Clone(whole)
		damaged[i] ^= 1
		check(t, os.WriteFile(path, damaged, 0o600))
		if _, err := load(path); !errors.Is(err, client.ErrState) {
			t.Fatalf("with byte %d changed: %v", i, err)
		}
	}
}

func TestFileIsLockedPrivateAndBounded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	f, err := client.OpenFile(path)
	check(t, err)
	defer f.Close()
	if _, err := client.OpenFile(path); !errors.Is(err, client.ErrLocked) {
		t.Errorf("opening it twice gave %v", err)
	}
	for i := range 40 {
		check(t, f.Save([]client.Record{record("key", fmt.Sprintf("%20000d", i))}))
	}
	if info, _ := os.Stat(path); info.Size() > 150_000 || info.Mode().Perm() != 0o600 {
		t.Errorf("%d bytes, mode %v", info.Size(), info.Mode())
	}
}

var cross = flag.Bool("cross", false, "also compile for phones and browsers, which first compiles their standard libraries")

func TestLinksNoServerCodeAndBuildsForPhones(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"android/arm64", "ios/arm64", "js/wasm"} {
		goos, goarch, _ := strings.Cut(target, "/")
		// Listing with -export compiles the package and all that it imports, and needs no linker.
		list := exec.CommandContext(t.Context(), "go", "list", fmt.Sprint("-export=", *cross), "-deps", ".")
		list.Env = append(os.Environ(), "GOOS="+goos, "GOARCH="+goarch, "CGO_ENABLED=0")
		out, err := list.CombinedOutput()
		if err != nil || !bytes.Contains(out, []byte("keyferry/client")) {
			t.Fatalf("%s: %v\n%s", target, err, out)
		}
		for name := range strings.FieldsSeq(string(out)) {
			_, inner, internal := strings.Cut(name, "keyferry/internal/")
			if internal && !strings.HasPrefix(inner, "platform/wire") && !strings.HasPrefix(inner, "transport/peer") {
				t.Errorf("%s links %s", target, name)
			}
		}
	}
}

// FuzzRestore requires that whatever state is accepted can be used, and survives another round.
func FuzzRestore(f *testing.F) {
	d := newDirectory(f)
	p := d.phone()
	seed := d.phone()
	seed.update("alice", "mine")
	for _, step := range life(d)[:6] {
		step()
		seed.Lookup(ctx, []byte("alice"))
		f.Add(seed.Export())
		seed.Monitor(ctx)
	}
	p.network = func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
		return nil, api.Errorf(api.Forbidden, "offline")
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		restored, err := p.Restore(state)
		if err != nil {
			return
		}
		again, err := p.Restore(restored.Export())
		if err != nil || !bytes.Equal(again.Export(), restored.Export()) {
			t.Fatalf("the state does not survive another round: %v", err)
		}
		restored.Lookup(ctx, []byte("alice"))
		restored.Replace(ctx, client.Answer{Label: []byte("alice")}, nil)
		restored.Monitor(ctx)
	})
}

func FuzzFile(f *testing.F) {
	path := filepath.Join(f.TempDir(), "state")
	file, err := client.OpenFile(path)
	check(f, err)
	for _, key := range []string{"a", "b"} {
		check(f, file.Save([]client.Record{record(key, "value")}))
		content, _ := os.ReadFile(path)
		f.Add(content)
	}
	check(f, file.Close())
	f.Fuzz(func(t *testing.T, content []byte) {
		check(t, os.WriteFile(path, content, 0o600))
		if _, err := load(path); err != nil && !errors.Is(err, client.ErrState) {
			t.Fatal(err)
		}
	})
}

// FuzzTestimonyAndEvidence requires that no bytes make an honest log look forked.
func FuzzTestimonyAndEvidence(f *testing.F) {
	d := newDirectory(f)
	other := d.fork()
	d.sleep(10)
	other.sleep(11)
	honest := newDirectory(f)
	honest.logs[0] = &testLog{Log: kttest.New(kt.Ed25519, 5, window)}
	honest.logs[0].Advance(9, day)
	p := honest.phone()
	for _, witness := range []*phone{p, other.phone()} {
		testimony, err := witness.Testify(ctx)
		check(f, err)
		f.Add(testimony)
		if lie, ok := errors.AsType[*client.MisbehaviorError](d.phone().Compare(ctx, testimony)); ok {
			f.Add(lie.Evidence)
		}
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		if err := p.Compare(ctx, in); errors.As(err, new(*client.MisbehaviorError)) {
			t.Fatal(err)
		}
		if fork, err := client.CheckEvidence(in); err == nil && fork.Configuration.Hash() != d.logs[0].Config.Hash() {
			t.Fatalf("evidence against a log that never forked: %+v", fork)
		}
	})
}

func TestADamagedExportIsRefused(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "a")
		p.monitor()
		exported := p.Export()
		for i := range exported {
			flipped := bytes.Clone(exported)
			flipped[i] ^= 1 << (i % 8)
			for how, damaged := range map[string][]byte{"flipped": flipped, "cut": exported[:max(i, 1)]} {
				if _, err := p.Restore(damaged); !errors.Is(err, client.ErrState) {
					t.Fatalf("%s at byte %d, it gave %v", how, i, err)
				}
			}
		}
	})
}

// An app's own Storage may have no checksum.
func TestADamagedHeadInStorageIsRefused(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		signature := p.update("alice", "a").Signature
		for _, record := range p.disk.records {
			if at := bytes.Index(record, signature); at >= 0 {
				record[at+len(signature)] ^= 1 // in the first of the subtrees
			}
		}
		if _, err := client.New(p.options()); !errors.Is(err, client.ErrState) {
			t.Errorf("got %v", err)
		}
	})
}
