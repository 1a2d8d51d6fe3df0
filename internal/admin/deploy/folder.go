package deploy

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
)

// Folder is an operator's folder or a node's folder. It is safe for concurrent use.
type Folder struct {
	Dir string

	net    *rpc.Client
	config atomic.Pointer[config]
	memory atomic.Int64 // see FitMemory

	reloading sync.Mutex
	stamp     string       // of the files when they were last taken up
	data      *host.Held   // see KeepIn
	trouble   atomic.Value // a string; see Trouble
}

func errNoDeployment(dir string) error {
	return fmt.Errorf("%s holds no deployment: make one with `keyferry up` or `keyferry init`", dir)
}

// Open reads a folder that Prepare wrote.
func Open(dir string) (*Folder, error) {
	if !Exists(dir) {
		return nil, errNoDeployment(dir)
	}
	c, err := readConfig(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return newFolder(dir, c)
}

func newFolder(dir string, c *config) (*Folder, error) {
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{Dir: absolute}
	f.config.Store(c)
	f.net = f.newClient(f.Credentials)
	f.net.AwaitNames = f.Credentials().Identity.Role.IsPerson()
	return f, nil
}

// newClient gives the calls that every head or lease waits for a connection of their own. That stays open, or a new leader would begin by shaking hands with every server.
func (f *Folder) newClient(credentials func() *pki.Credentials) *rpc.Client {
	c := rpc.NewClient(credentials, f.addressOf)
	c.Urgent = []string{protocol.Lease.Name, protocol.Vote.Name, protocol.Reserve.Name, protocol.RaftControl}
	return c
}

func (f *Folder) addressOf(name string) string {
	if n := f.Node(name); n != nil {
		return n.Address
	}
	return ""
}

// Close ends the connections of Net.
func (f *Folder) Close() { f.net.Close() }

// Reload reads the folder again if its files may have changed, and reports whether it took up other files.
// After an error the earlier reading stays in force and each call tries again, but the same error is not repeated.
func (f *Folder) Reload() (bool, error) {
	f.reloading.Lock()
	defer f.reloading.Unlock()
	stamp := f.readStamp()
	if stamp == f.stamp {
		return false, nil
	}
	changed, err := f.takeUp()
	if err := cmp.Or(err, f.keep()); err != nil {
		if f.stamp = ""; f.trouble.Swap(err.Error()) == err.Error() {
			return changed, nil
		}
		return changed, fmt.Errorf("%s: %w", f.Dir, err)
	}
	f.stamp = stamp
	f.trouble.Store("")
	return changed, nil
}

func (f *Folder) takeUp() (changed bool, _ error) {
	now := f.config.Load()
	next, err := readConfig(f.Dir)
	if err == nil {
		err = next.mayFollow(now)
	}
	if err == nil && next.credentials.Untimely() && !now.credentials.Untimely() { // the fault may be the operator's clock
		err = fmt.Errorf("%s has expired or is not yet valid by this machine's clock", identityFile)
	}
	if err == nil && !next.credentials.Identity.Role.IsPerson() {
		// A node that has acted on a revision must not wake from a crash with the keys of the one before, or with none.
		err = Flush(filepath.Join(f.Dir, configDir))
	}
	if err != nil {
		return false, err
	}
	stale := next.keepValidWeb(now) // which holds up nothing else in the revision
	if next.sameAs(now) {
		return false, stale
	}
	f.config.Store(next)
	now.credentials.Supersede(next.credentials)
	for log, instance := range now.instances { // one that has lost its keys still follows its server's authorities
		instance.Supersede(cmp.Or(next.instances[log], next.credentials))
	}
	for _, before := range now.Layout.Nodes() {
		if after := f.Node(before.Name); after != nil && after.Address != before.Address { // the former machine may still run
			f.net.Forget(before.Name)
		}
	}
	return true, stale
}

// Trouble says why the last Reload failed, or is empty.
func (f *Folder) Trouble() string {
	trouble, _ := f.trouble.Load().(string)
	return trouble
}

func (f *Folder) readStamp() (stamp string) {
	for _, name := range []string{manifestFile, authoritiesFile, identityFile, keysFile, webFile, ticketsFile} {
		if info, err := os.Stat(filepath.Join(f.Dir, name)); err == nil {
			stamp += fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano())
		}
	}
	return stamp + "."
}

// Layout is a layout.Source.
func (f *Folder) Layout() *layout.Cluster { return f.config.Load().Layout }

// Node returns the node or instance with that name, or nil.
func (f *Folder) Node(name string) *layout.Node { return f.config.Load().nodes[name] }

// Revision counts the changes to the deployment.
func (f *Folder) Revision() uint64 { return f.config.Load().Revision }

// Digest tells the folder's revision from any other with its number.
func (f *Folder) Digest() string { return f.config.Load().digest }

// BareDigest returns the configuration's digest over only the fields that release 0.4.0 keeps. See [Revision].
func (f *Folder) BareDigest() string { return f.config.Load().bare }

// Credentials returns those of the folder's owner.
func (f *Folder) Credentials() *pki.Credentials { return f.config.Load().credentials }

// WebCertificate returns the certificate that a node shows to phones.
func (f *Folder) WebCertificate() *tls.Certificate { return f.config.Load().web }

// CheckWebFile says why phones would refuse the config/web.pem of a node's folder. It is nil if there is no such file.
func CheckWebFile(nodeDir string) error {
	path := filepath.Join(nodeDir, webFile)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err == nil {
		err = pki.CheckDates(&certificate)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// Keys returns those of its log's keys that a node's role needs.
func (f *Folder) Keys() LogKeys { return f.config.Load().keys.LogKeys }

// Net reaches the nodes in the name of the folder's owner.
func (f *Folder) Net() *rpc.Client { return f.net }

// TokenPolicy says which tokens phones may present.
func (f *Folder) TokenPolicy() token.Policy { return f.config.Load().tokens() }

// Minter signs tokens. The nodes accept them only if this is the operator's folder.
func (f *Folder) Minter() *token.Minter {
	c := f.config.Load()
	if c.keys.Token == (Secret{}) {
		return token.NewMinter(Options{}.draw(""), c.Accounts)
	}
	return token.NewMinter(c.keys.Token, c.Accounts)
}

// OperatorKey returns the key that signs exceptions to a retirement.
func (f *Folder) OperatorKey() (ed25519.PrivateKey, error) {
	seed := f.config.Load().keys.Operator
	if seed == (Secret{}) {
		return nil, fmt.Errorf("%s is a node's folder or a viewer's, not the operator's folder", f.Dir)
	}
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// Resources returns what a node may use.
func (f *Folder) Resources(node string) Resources {
	c := f.config.Load()
	r := c.Resources[node]
	if node == c.credentials.Identity.Name {
		r.Memory = cmp.Or(f.memory.Load(), r.Memory)
	}
	return r
}

// Budget returns the part of a replica's memory that its store may fill.
func (f *Folder) Budget(node string) int64 { return f.Resources(node).Memory / 2 }

// ContainerLimit returns the limit under which a node has the given memory. A limit counts the
// cache of the node's files too, and a replica reads its data through that, so it needs as much again.
func ContainerLimit(role layout.Role, memory int64) int64 {
	if role == layout.Replica {
		return 2 * memory
	}
	return memory
}

// FitMemory gives a node the memory that fits a container's limit, whatever the cluster file says.
func (f *Folder) FitMemory(limit int64) error {
	role := f.Credentials().Identity.Role
	if least := ContainerLimit(role, minMemory); limit < least {
		return fmt.Errorf("a memory limit of %d bytes is too little: a %s needs at least %dMiB", limit, role, least>>20)
	}
	f.memory.Store(limit / ContainerLimit(role, 1))
	return nil
}
