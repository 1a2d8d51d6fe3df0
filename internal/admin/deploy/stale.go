package deploy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// An operator's folder cannot tell that it came from an old backup, or that it replaces one that was
// lost. It would make new keys for a log that is running, and hand out old ones that were rotated.
// So before a change it looks for traces of a later state, in its bundles and in the running nodes.

const (
	askLimit      = 2 * time.Second
	askers        = 256
	restoreAdvice = "restore the latest secrets/ and config/, and run this again. Nothing was changed"
)

// latestRevision counts one that a run was writing when it was cut short.
func (d *deployment) latestRevision() uint64 { return max(d.manifest.Revision, d.secrets.Revision) }

func (d *deployment) refuseLater(holder string, revision uint64) error {
	if revision <= d.latestRevision() {
		return nil
	}
	return fmt.Errorf("%s has revision %d, but %s has reached only %d, so it is out of date: %s",
		holder, revision, d.dir, d.latestRevision(), restoreAdvice)
}

// eachBundle checks the revision of every bundle under dir.
func eachBundle(dir string, check func(holder string, revision uint64) error) error {
	names, _ := Bundles(dir)
	return host.Each(host.OS{}, len(names), runtime.GOMAXPROCS(0), func(i int) error {
		return check(Bundle(dir, names[i]), revisionOf(Bundle(dir, names[i])))
	})
}

// revisionOf is zero for a folder that cannot be read, since init is how a damaged bundle is replaced.
func revisionOf(folder string) uint64 {
	var m manifest
	if load(filepath.Join(folder, manifestFile), &m) != nil {
		return 0
	}
	return m.Revision
}

func (d *deployment) refuseLaterNodes() error {
	if !d.options.AskNodes {
		return nil
	}
	f, err := Open(d.dir)
	if err != nil {
		return nil //nolint:nilerr // a folder that is new, or whose certificate has expired, cannot ask
	}
	defer f.Close()
	return f.eachRevision(context.Background(), d.refuseLater)
}

// CheckCurrent fails if a running node or a bundle has a later revision. The cluster may then have logs, servers,
// URLs and recovery keys that this folder does not know of, as a colleague's copy of config/ will after any change.
func (f *Folder) CheckCurrent(ctx context.Context) error {
	refuseLater := func(holder string, revision uint64) error {
		if revision <= f.Revision() {
			return nil
		}
		return fmt.Errorf("%s has revision %d, but %s has only %d, so it may not know every log and server: copy the latest config/ into it, and run this again. "+
			"If that is lost, take only that node's %s", holder, revision, f.Dir, f.Revision(), manifestFile)
	}
	return cmp.Or(f.eachRevision(ctx, refuseLater), eachBundle(f.Dir, refuseLater))
}

// eachRevision asks the nodes that the folder knows. Any may be down, or not yet started.
func (f *Folder) eachRevision(ctx context.Context, check func(holder string, revision uint64) error) error {
	return eachNode(f.Layout().Nodes(), func(n *layout.Node) error {
		usage, _ := Vitals.Call(ctx, f.Net(), n.Name, &rpc.None{}, askLimit)
		if usage == nil {
			return nil
		}
		return check("the running node "+n.Name, usage.Revision)
	})
}

// refuseRunningLogs fails if a log that is about to be created answers at one of its addresses.
func (d *deployment) refuseRunningLogs() error {
	if !d.options.AskNodes {
		return nil
	}
	planned := layout.Cluster{Logs: d.uncreated()}
	return eachNode(planned.Nodes(), func(n *layout.Node) error {
		if running := listening(n.Address); running.Log == n.Log {
			return fmt.Errorf("log %q is already running, with %s at %s, and new keys would make it another log: %s",
				n.Log, running.Name, n.Address, restoreAdvice)
		}
		return nil
	})
}

func eachNode(nodes []*layout.Node, check func(*layout.Node) error) error {
	return host.Each(host.OS{}, len(nodes), askers, func(i int) error { return check(nodes[i]) })
}

// listening returns the node that says it is at an address, or nobody. Its authority may be one that
// this folder has never known, so its word is not verified, and serves only to refuse a change.
func listening(address string) (id layout.Identity) {
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	dialer := tls.Dialer{Config: &tls.Config{
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			id, _ = pki.Identify(state.PeerCertificates[0])
			return errors.New("the certificate is all that was wanted")
		},
	}}
	_, _ = dialer.DialContext(ctx, "tcp", address) // never succeeds
	return id
}
