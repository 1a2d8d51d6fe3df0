package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/token"
)

// Options adjust Init and Prepare. Seed and Only are for test clusters.
type Options struct {
	// AskNodes has the running nodes asked whether the folder is out of date.
	// A local cluster does without, since its nodes run from the node folders, which are always checked.
	AskNodes bool
	// AskLogs has the logs asked before a revision lets go of one. AskNodes implies it.
	// A local cluster that is stopped does without, since its data stays where it is.
	AskLogs bool
	// NodesDown is the operator's word that the nodes which do not answer are not running, and that the folder is the latest.
	NodesDown bool
	// NeedWitnesses refuses a revision that leaves a log without witnesses, unless that log already had none.
	// A local cluster does without, since it is a trial.
	NeedWitnesses bool
	// ArchiveAt, if set, is a URL or a folder at which to read the published archive, for a machine that cannot reach the one that phones are given.
	ArchiveAt string
	// SignerAt, if set, is the socket of a new log's signer on this machine, in place of the cluster file's.
	SignerAt string
	// Context, if set, interrupts the calls to a signer as it ends. Nothing has been written by then.
	Context context.Context
	// Lost names sealed logs of which no copy is left, so that their cells may go although they cannot retire.
	Lost []string
	// Seed, if set, determines every key, so that each machine can make its own folders.
	Seed []byte
	// Only, if set, selects the nodes whose folders are written.
	Only func(node string) bool

	create  bool     // see Init
	preview *Preview // see DryRun
}

func (o Options) asksLogs() bool { return o.AskNodes || o.AskLogs }

func (o Options) selects(node string) bool { return o.Only == nil || o.Only(node) }

// Prepare writes the keys, the operator's folder and the node folders for a spec, but creates no log.
// On a folder that it has written before, it keeps every key and refuses unsafe changes.
func Prepare(dir string, spec *Spec, o Options) error {
	r := newReview(spec)
	r.check()
	if r.err() != nil {
		return r.err()
	}
	return edit(dir, o, func(d *deployment) error {
		added := d.secrets.addLogs(spec, o)
		before, next := d.manifest.Layout, max(d.manifest.Revision, d.secrets.Revision)+1
		d.manifest = r.manifest(d.secrets)
		keepCuts(before, d.manifest.Layout)
		dateVotes(before, d.manifest.Layout, next)
		r.checkChange(d.secrets, before, d.manifest.Layout, o, func(log *layout.Log) bool { return d.asksLogs() && d.isSeatless(log) })
		if r.err() != nil {
			return r.err()
		}
		for _, name := range added {
			if err := d.refuseUsedFolders(d.manifest.Layout.Log(name)); err != nil {
				return err
			}
		}
		if err := cmp.Or(d.refuseRunningLogs(), d.refuseEndedReturn(before), d.refuseEmptyReturn(before), d.refuseRecutWithoutRoom(before), d.refuseLossOfVotes(before), d.refuseUnwitnessed(before)); err != nil {
			return err
		}
		d.carryRetirements(before)
		carryFormerWitnesses(before, d.manifest.Layout)
		d.carryFormerServers(before)
		if err := d.refuseEarlyRelease(before); err != nil {
			return err
		}
		if o.preview != nil { // the next steps write to a key service and to a log
			return nil
		}
		if err := d.entrustKeys(spec, added); err != nil {
			return err
		}
		return d.noteMissedErasures(before)
	})
}

// deployment is an operator's folder while it is being changed.
type deployment struct {
	dir      string
	options  Options
	secrets  *secrets
	manifest *manifest
	// unfinished says that the secrets are ahead of the operator's manifest, so the last run was cut short.
	unfinished bool
	// rotation is the command that this run makes or finishes, if any. It replaces certificates that are still good.
	rotation string
	// running calls the nodes of the layout before the change. It is nil in a new folder.
	running *Folder
	// unanswered says that the nodes were asked for their revisions, and too few answered.
	unanswered bool

	authority   *pki.Authority
	authorities []byte
	encoded     []byte // the manifest
}

func (d *deployment) asksLogs() bool { return d.running != nil && d.options.asksLogs() }

// edit applies change to the deployment in dir, and writes nothing if that fails.
func edit(dir string, o Options, change func(*deployment) error) error {
	if o.preview == nil {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		lock, err := lockFolder(dir)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	d := &deployment{dir: dir, options: o, manifest: new(manifest)}
	if err := d.read(); err != nil {
		return err
	}
	if d.manifest.Layout != nil {
		var err error
		if d.running, err = d.asOperator(d.manifest.Layout); err != nil {
			return err
		}
		defer d.running.Close()
	}
	if err := cmp.Or(eachNodeFolder(dir, d.refuseLater), d.refuseLaterNodes(), d.refuseOlderSecrets()); err != nil {
		return err
	}
	before := *d.manifest
	if err := change(d); err != nil {
		return err
	}
	if err := d.derive(&before); err != nil {
		return err
	}
	if err := d.refuseUnconfirmedRevision(before.Revision); err != nil {
		return err
	}
	if err := d.recordRemoval(before.Layout); err != nil {
		return err
	}
	if o.preview != nil {
		*o.preview = Preview{before.Revision, d.manifest.Revision, changes(&before, d.manifest), RegionRisks(d.manifest.Layout, d.manifest.Edges)}
		return nil
	}
	return d.write()
}

func lockFolder(dir string) (io.Closer, error) {
	lock := flock.New(filepath.Join(dir, "init.lock"))
	return lock, lock.Lock()
}

func (d *deployment) read() (err error) {
	d.secrets, err = readSecrets(d.dir)
	switch {
	case Exists(d.dir):
		err = errors.Join(err, load(filepath.Join(d.dir, manifestFile), d.manifest))
	case errors.Is(err, fs.ErrNotExist):
		d.secrets, err = newSecrets(d.options)
		return err
	case err == nil && !d.secrets.inUse(): // no node folder has anything of the run that was cut short
		d.secrets.Revision = 0
		return nil
	case err == nil && (d.secrets.Revision > 1 || d.secrets.Manifest == nil):
		return fmt.Errorf("%s has secrets but no %s: restore that file, or use an empty folder if the first init did not finish", d.dir, manifestFile)
	}
	if err != nil {
		return err
	}
	if err := d.refuseOtherKeys(); err != nil {
		return err
	}
	if d.unfinished = d.secrets.Revision > d.manifest.Revision; !d.unfinished || d.secrets.Manifest == nil {
		return nil
	}
	own := d.manifest.revision()
	d.manifest, d.rotation = new(manifest), d.secrets.Rotation // nodes may have that revision already
	if err := parse(secretsFile, d.secrets.Manifest, d.manifest); err != nil {
		return err
	}
	return d.manifest.refuseFork(secretsFile, filepath.Join(d.dir, manifestFile), own)
}

// derive works out what every folder has in common.
func (d *deployment) derive(before *manifest) error {
	m := d.manifest
	m.summed, m.Revision, m.Listed, m.Earlier = before.summed, before.Revision, before.Listed, before.Earlier
	m.Withdrawn, m.FormerFolders = withdrawn(before, m.Layout), formerFolders(before, m)
	if err := cmp.Or(d.deriveKeys(m), d.carryRecovery()); err != nil {
		return err
	}
	if kept := before.Recovery; kept != nil && (m.Recovery == nil || kept.Revision > m.Recovery.Revision) {
		m.Recovery = kept // the secrets' manifest, which is later than every file of a restored folder
	}
	now, err := digestOf(encode(m))
	if err != nil {
		return err
	}
	if now.digest != before.digest || d.rotation != "" && !d.unfinished || m.Revision < d.secrets.Revision {
		m.advance(max(m.Revision, d.secrets.Revision) + 1)
		if before.Layout != nil && !m.listsAs(before) {
			m.Listed = m.Revision
		}
	}
	d.encoded, d.secrets.FormerServers = encode(m), hasFormerServers(m.Layout)
	d.secrets.Revision, d.secrets.Manifest, d.secrets.Rotation = m.Revision, d.encoded, d.rotation
	return nil
}

// deriveKeys has a manifest trust the keys that the secrets do.
func (d *deployment) deriveKeys(m *manifest) (err error) {
	d.authority, d.authorities, m.OperatorKeys = nil, nil, nil
	for _, pair := range d.secrets.Authority.trusted() {
		authority, err := pki.ParseAuthority([]byte(pair))
		if err != nil {
			return err
		}
		d.authority, d.authorities = cmp.Or(d.authority, authority), append(d.authorities, authority.Certificate()...)
	}
	for _, seed := range d.secrets.Token.trusted() {
		m.OperatorKeys = append(m.OperatorKeys, token.NewMinter(seed, m.Accounts).Key())
	}
	_, m.Authorities, err = parseAuthorities(d.authorities)
	return err
}

// write saves the secrets first, so that no node folder ever holds a key that they lack.
// The operator's manifest goes last: until then, the run is known to be unfinished.
func (d *deployment) write() error {
	if err := d.saveSecrets(); err != nil {
		return err
	}
	if err := d.createLogs(); err != nil {
		return err
	}
	if err := d.dropEmptyLogs(); err != nil {
		return err
	}
	for _, n := range d.manifest.Layout.Nodes() {
		if !d.options.selects(n.Name) {
			continue
		}
		nodeDir := NodeFolder(d.dir, n.Name)
		if err := errors.Join(os.MkdirAll(Data(nodeDir), 0o700), d.writeConfig(nodeDir, n)); err != nil {
			return err
		}
	}
	if err := publish(d.dir, d.public(), d.manifest.Recovery); err != nil {
		return err
	}
	if err := cmp.Or(d.writeAddresses(), renewNotice(d.dir, d.manifest.Recovery)); err != nil {
		return err
	}
	for name, role := range limitedFolders {
		if err := d.writeConfig(filepath.Join(d.dir, name), &layout.Node{Identity: layout.Identity{Name: name, Role: role}}); err != nil {
			return err
		}
	}
	return d.writeConfig(d.dir, &layout.Node{Identity: operatorIdentity})
}

var operatorIdentity = layout.Identity{Name: operatorName, Role: layout.Operator}

// asOperator returns a folder from which to call a layout's nodes. It is made from the secrets, since the
// operator's own files may be missing, expired or half written, and that must not pass for the nodes' silence.
func (d *deployment) asOperator(cluster *layout.Cluster) (*Folder, error) {
	c := &config{manifest: manifest{Layout: cluster}, nodes: byName(cluster)}
	if err := d.deriveKeys(&c.manifest); err != nil {
		return nil, err
	}
	pair, err := d.authority.Issue(operatorIdentity)
	if err != nil {
		return nil, err
	}
	if c.credentials, err = pki.ParseCredentials(pair, d.authorities); err != nil {
		return nil, err
	}
	return newFolder(d.dir, c)
}

func (d *deployment) saveSecrets() error {
	return durable.Save(filepath.Join(d.dir, secretsFile), encode(d.secrets))
}

func (d *deployment) writeConfig(folder string, n *layout.Node) error {
	held, _ := os.ReadFile(filepath.Join(folder, identityFile)) // init is how a damaged one is replaced
	identity, err := d.certificate(held, n.Identity, publicHosts(d.manifest.Layout, n)...)
	if err != nil {
		return err
	}
	keys := d.secrets.heldBy(n.Identity)
	if err := cmp.Or(d.addInstances(keys, folder, n), d.writeTickets(folder, n), d.writeErasuresKey(folder, n)); err != nil {
		return err
	}
	for _, file := range []struct {
		name    string
		content []byte
	}{{authoritiesFile, d.authorities}, {identityFile, identity}, {keysFile, encode(keys)}, {manifestFile, d.encoded}} {
		if err := durable.Save(filepath.Join(folder, file.name), file.content); err != nil {
			return err
		}
	}
	return nil
}

// certificate returns the one that is held if it still serves, or else a new one.
func (d *deployment) certificate(held []byte, id layout.Identity, hosts ...string) ([]byte, error) {
	if d.rotation == "" && d.authority.Issued(held, id, hosts...) {
		return held, nil
	}
	return d.authority.Issue(id, hosts...)
}
