package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt"
)

// An operator's folder cannot tell that it came from an old backup, or that it replaces one that was
// lost. It would make new keys for a log that is running, and hand out old ones that were rotated.
// So before a change it looks for traces of a later state, in its folders and in the running nodes.

const (
	askLimit      = 2 * time.Second
	askPatience   = 10 * time.Second
	askers        = 256
	restoreAdvice = "restore the latest secrets/ and config/, and run this again. Nothing was changed"
	forkAdvice    = "go on from the folder whose change you want. A node that has taken up the other must be stopped, " +
		"lose its file data/" + keptFile + ", and be started on the right config/"
)

// latestRevision counts one that a run was writing when it was cut short.
func (d *deployment) latestRevision() uint64 { return max(d.manifest.Revision, d.secrets.Revision) }

func (d *deployment) refuseLater(holder string, r Revision) error {
	if r.Number <= d.latestRevision() {
		return d.manifest.refuseFork(d.dir, holder, r)
	}
	return fmt.Errorf("%s has revision %d, but %s has reached only %d, so it is out of date: %s",
		holder, r.Number, d.dir, d.latestRevision(), restoreAdvice)
}

func (m *manifest) refuseFork(dir, holder string, r Revision) error {
	if !m.forksFrom(r) {
		return nil
	}
	return fmt.Errorf("%s has another revision %d than %s, so two folders have changed the cluster: %s", holder, r.Number, dir, forkAdvice)
}

// refuseOtherKeys fails unless the secrets have the very keys of each log in the manifest. Those of a change that was dropped may have its name.
func (d *deployment) refuseOtherKeys() error {
	if d.manifest.Layout == nil {
		return nil
	}
	path := filepath.Join(d.dir, secretsFile)
	for _, l := range d.manifest.Layout.Logs {
		keys, known := d.secrets.Logs[l.Name]
		if !known {
			return fmt.Errorf("%s lacks the keys of log %q: restore its latest copy", path, l.Name)
		}
		config, err := kt.ParseConfiguration(l.Configuration)
		if err != nil {
			return err
		}
		if signature, _ := keys.public(config.Suite); !bytes.Equal(signature, config.SignatureKey) {
			return fmt.Errorf("%s has other keys for log %q than %s, so they are from two folders that each added it: %s", path, l.Name, manifestFile, restoreAdvice)
		}
	}
	return nil
}

// refuseOlderSecrets fails if secrets/ came back from its offline storage as it was before a rotation.
func (d *deployment) refuseOlderSecrets() error {
	if d.manifest.Revision == 0 || d.secrets.Revision > d.manifest.Revision {
		return nil
	}
	held := manifest{Accounts: d.manifest.Accounts}
	if err := d.deriveKeys(&held); err != nil {
		return err
	}
	trusted := d.manifest.Authorities
	if trusted == nil { // release 0.4.0 had them only in their own file
		text, _ := os.ReadFile(filepath.Join(d.dir, authoritiesFile)) // init is how a damaged one is replaced
		_, trusted, _ = parseAuthorities(text)
	}
	sameAuthorities := trusted == nil || slices.Equal(held.Authorities, trusted)
	if sameAuthorities && bytes.Equal(encode(&manifest{OperatorKeys: held.OperatorKeys}), encode(&manifest{OperatorKeys: d.manifest.OperatorKeys})) {
		return nil
	}
	return fmt.Errorf("%s does not have the keys of revision %d, so it is from before a rotation, which this would undo: %s",
		filepath.Join(d.dir, secretsFile), d.manifest.Revision, restoreAdvice)
}

// eachNodeFolder checks the revision number of every node folder under dir. Its digest does not count: a folder that has
// taken a colleague's config/ in place of its own change still has the folders of that change, until init replaces them.
func eachNodeFolder(dir string, check func(holder string, r Revision) error) error {
	names, _ := NodeFolders(dir)
	return host.Each(host.OS{}, len(names), runtime.GOMAXPROCS(0), func(i int) error {
		return check(NodeFolder(dir, names[i]), Revision{Number: revisionOf(NodeFolder(dir, names[i]))})
	})
}

// revisionOf is zero for a folder that cannot be read, since init is how a damaged node folder is replaced.
func revisionOf(folder string) uint64 {
	var m manifest
	if load(filepath.Join(folder, manifestFile), &m) != nil {
		return 0
	}
	return m.Revision
}

func (d *deployment) refuseLaterNodes() error {
	if !d.options.AskNodes || d.running == nil {
		return nil
	}
	ask := func(ctx context.Context, limit time.Duration) (rollCall, error) {
		call, err := d.running.eachRevision(ctx, limit, d.refuseLater)
		d.unanswered = !call.hasCore(d.running.Layout())
		return call, err
	}
	if d.options.NodesDown {
		_, err := ask(context.Background(), askLimit)
		return err
	}
	_, err := d.running.hear(context.Background(), ask)
	return err
}

// refuseUnconfirmedRevision wants the operator's word for a new revision while most nodes are stopped. Any of them may have
// a later one, with other keys for the same log. A run that only writes the present revision again needs no word.
func (d *deployment) refuseUnconfirmedRevision(before uint64) error {
	if !d.unanswered || d.options.NodesDown || d.manifest.Revision == before || d.running.neverStarted() {
		return nil
	}
	return errNoneRunning(d.dir)
}

func errNoneRunning(dir string) error {
	return api.Errorf(api.Unavailable, "cannot tell whether %s is out of date, since too few nodes are running, so nothing was changed. "+
		"Start the nodes, or check that no operator has a later config/, and add --nodes-down", dir)
}

// CutShortError says that the secrets are ahead of the folder, as a change that was interrupted leaves them.
type CutShortError struct{ error }

// Attendance says which nodes must have answered before a folder counts as current.
type Attendance int

const (
	// AnyNodes passes over silent nodes. It is only for a step that changes nothing in the cluster, or that comes before
	// any node runs, and for an operator who has said that the silent nodes are down.
	AnyNodes Attendance = iota
	// RunningNodes suits a step that must work in a disaster. It refuses only if too few nodes answer while some may be running unheard.
	RunningNodes
	// MostNodes suits a step that makes a config revision with no node's help. Unlike RunningNodes, it also refuses while most nodes are stopped.
	MostNodes
	// MostSequencers needs most sequencers of some log. No log saves anything without those, so it asks
	// no more of the cluster than a step that writes to a log does.
	MostSequencers
)

// CheckCurrent fails if a running node, a node folder or the secrets have a revision that the folder lacks. The cluster may then have
// logs, servers, URLs and recovery keys that this folder does not know of, as a colleague's copy of config/ will after any change.
// It refuses for now if too few nodes answer.
func (f *Folder) CheckCurrent(ctx context.Context, needed Attendance) error {
	switch needed {
	case AnyNodes:
		_, err := f.checkCurrent(ctx, askLimit)
		return err
	case MostSequencers:
		return f.hearSequencers(ctx)
	}
	call, err := f.hear(ctx, f.checkCurrent)
	if err == nil && needed == MostNodes && !call.hasCore(f.Layout()) && !f.neverStarted() {
		return errNoneRunning(f.Dir)
	}
	return err
}

// hearSequencers repeats the roll call until most sequencers of some log have told their revision.
func (f *Folder) hearSequencers(ctx context.Context) error {
	silence := api.Errorf(api.Unavailable, "cannot tell whether %s is out of date, since most sequencers of each log did not answer: "+
		"run this again once `keyferry status` shows them running", f.Dir)
	policy := retry.Policy{Pause: askPatience / 40, Patience: askPatience, If: func(err error) bool { return errors.Is(err, silence) }}
	return retry.Run(ctx, host.OS{}, policy, func(attempt int) error {
		call, err := f.checkCurrent(ctx, min(askLimit*time.Duration(1+attempt), askPatience))
		if err == nil && !slices.ContainsFunc(f.Layout().Logs, func(l *layout.Log) bool { return call.hasMost(l.Sequencers) }) {
			return silence
		}
		return err
	})
}

func (f *Folder) checkCurrent(ctx context.Context, limit time.Duration) (rollCall, error) {
	if err := f.refuseLaterSecrets(); err != nil {
		return rollCall{}, err
	}
	call, err := f.eachRevision(ctx, limit, f.refuseLater)
	return call, cmp.Or(err, eachNodeFolder(f.Dir, f.refuseLater))
}

func (f *Folder) refuseLaterSecrets() error {
	if s, err := readSecrets(f.Dir); err == nil && s.Revision > f.Revision() { // they are usually offline
		if revisionOf(f.Dir) >= s.Revision {
			return fmt.Errorf("%s reached revision %d while this command ran, so it may not have known every log and server: run it again", f.Dir, s.Revision)
		}
		return CutShortError{fmt.Errorf("%s has revision %d, but %s has only %d: %s", secretsFile, s.Revision, f.Dir, f.Revision(), s.finishAdvice())}
	}
	return nil
}

// CheckNode is CheckCurrent for what one node has reported.
func (f *Folder) CheckNode(name string, usage *Usage) error {
	return f.refuseLater(name, usage.revision())
}

func (f *Folder) refuseLater(holder string, r Revision) error {
	if r.Number <= f.Revision() {
		return f.config.Load().refuseFork(f.Dir, holder, r)
	}
	return fmt.Errorf("%s has revision %d, but %s has only %d, so it may not know every log and server: copy the latest config/ into it, and run this again. "+
		"If that is lost, take only that node's %s", holder, r.Number, f.Dir, f.Revision(), manifestFile)
}

// CheckAuthority fails if a running replica shows that the folder's authority has been replaced.
func (f *Folder) CheckAuthority() error {
	return eachNode(f.Layout().Nodes(), func(n *layout.Node) error {
		if n.Role == layout.Replica && f.hasLaterAuthority(n) {
			return fmt.Errorf("%s is running, with a certificate from an authority that replaced that of %s: get this folder's latest config/ from an operator", n.Name, f.Dir)
		}
		return nil
	})
}

// hasLaterAuthority tells a node that no longer accepts the folder from one that is down. Its certificate
// is valid only by an endorsement, which an authority gives to the one that replaces it.
func (f *Folder) hasLaterAuthority(n *layout.Node) bool {
	chains := shown(n.Address, f.Credentials().Dialling(n.Name)).VerifiedChains
	return len(chains) > 0 && !slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool { return len(chain) <= 2 })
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
	if certificates := shown(address, &tls.Config{InsecureSkipVerify: true}).PeerCertificates; len(certificates) > 0 {
		id, _ = pki.Identify(certificates[0])
	}
	return id
}

// shown returns the state of a handshake once the server's certificate has passed config, or else zero. It goes no further.
func shown(address string, config *tls.Config) tls.ConnectionState {
	state, _ := handshake(address, config)
	return state
}

// handshake is shown, with the error that ended it.
func handshake(address string, config *tls.Config) (state tls.ConnectionState, err error) {
	dial.Prepare(context.Background(), address)
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	config.VerifyConnection = func(reached tls.ConnectionState) error {
		state = reached
		return errors.New("the certificate is all that was wanted")
	}
	conn, err := dial.Context(ctx, "tcp", address)
	if err != nil {
		return state, err
	}
	defer conn.Close()
	err = tls.Client(conn, config).HandshakeContext(ctx) // never succeeds
	return state, err
}
