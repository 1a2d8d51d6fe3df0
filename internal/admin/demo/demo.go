// Package demo tells the story of a move on a local cluster, and checks each thing that it says.
package demo

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/receipt"
)

const (
	oldLog   = "old"
	accounts = 5000
	// limit ends a demo that has stalled.
	limit = 10 * time.Minute
)

// Summary counts the traffic that ran behind the story.
type Summary struct {
	Lookups uint64  `json:"lookups"`
	Updates uint64  `json:"updates"`
	Refused uint64  `json:"refused"`
	Seconds float64 `json:"seconds"`
}

// stage is the cluster, and the cast.
type stage struct {
	out     io.Writer
	dir     string
	cluster *local.Cluster
	mover   operator.Operator
	retirer retire.Operator
	traffic *traffic

	fresh              *client.Client // a phone that has never been used, to be cloned
	alice, tablet, bob device
}

// device is a phone with the key that it signs its closing statement with.
type device struct {
	*client.Client
	key ed25519.PrivateKey
}

func (d device) public() receipt.DeviceKey { return receipt.KeyOf(d.key) }

// Run tells the story to out, in a temporary folder that it removes.
func Run(ctx context.Context, out io.Writer) (summary Summary, err error) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	s := &stage{out: out}
	s.dir, err = os.MkdirTemp("", "keyferry-demo-")
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, s.strike()) }()
	fmt.Fprint(out, prologue)
	for i, scene := range story {
		fmt.Fprintf(out, "\n%d. %s\n", i+1, scene.title)
		if err := scene.play(s, ctx); err != nil {
			return summary, fmt.Errorf("step %d of the demo: %w", i+1, err)
		}
	}
	summary = s.traffic.summary()
	summary.Seconds = time.Since(start).Seconds()
	return summary, nil
}

// build starts the cluster and hands out the phones.
func (s *stage) build(ctx context.Context) (err error) {
	s.cluster, err = local.Up(ctx, s.dir, local.Shape{NewSuite: kt.Ed25519MLDSA44, Audited: true, Lookups: 2})
	if err != nil {
		return err
	}
	key, err := s.cluster.OperatorKey()
	if err != nil {
		return err
	}
	s.mover = operator.Operator{Host: host.OS{}, Net: s.cluster.Net(), Layout: s.cluster.Layout}
	s.retirer = retire.Operator{Host: host.OS{}, Net: s.cluster.Net(), Layout: s.cluster.Layout, Key: key, Trial: true}
	o := s.cluster.ClientOptions()
	o.Archive = archive.FS(os.DirFS(s.path("archive")))
	s.fresh, err = client.New(o)
	if err != nil {
		return err
	}
	for _, d := range []*device{&s.alice, &s.tablet, &s.bob} {
		d.Client = s.fresh.Clone()
		_, d.key, err = ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// strike clears up, however far the story got.
func (s *stage) strike() (err error) {
	if s.traffic != nil {
		_ = s.traffic.stop() // the last scene reports its failure, or an earlier one has failed
	}
	if s.cluster != nil {
		err = s.cluster.Down(context.Background())
		s.cluster.Close()
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}

func (s *stage) path(name string) string { return filepath.Join(s.dir, name) }

// say writes one paragraph, indented and wrapped.
func (s *stage) say(format string, args ...any) {
	const indent, width = "  ", 100
	line := indent
	for word := range strings.FieldsSeq(fmt.Sprintf(format, args...)) {
		if len(line)+len(word) >= width {
			fmt.Fprintln(s.out, line)
			line = indent
		}
		line += " " + word
	}
	fmt.Fprintln(s.out, line)
}
