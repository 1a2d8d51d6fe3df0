package deploy

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// config is one consistent reading of a folder.
type config struct {
	manifest
	manifestText, authorities []byte // as they were read

	nodes       map[string]*layout.Node
	urls        map[kt.Hash][]string // of each log's entrances, since the operator's commands go past any balancer
	credentials *pki.Credentials
	web         *tls.Certificate
	keys        heldKeys
	tickets     tickets
	instances   map[string]*pki.Credentials // of a shared lookup server, by log
	addresses   addressBook
}

func readConfig(dir string) (*config, error) {
	manifestText, errManifest := os.ReadFile(filepath.Join(dir, manifestFile))
	authorities, errAuthorities := os.ReadFile(filepath.Join(dir, authoritiesFile))
	if err := errors.Join(errManifest, errAuthorities); err != nil {
		return nil, err
	}
	c := &config{manifestText: manifestText, authorities: authorities}
	if err := c.parseShared(); err != nil {
		return nil, err
	}
	if err := c.readOwn(dir); err != nil {
		return nil, err
	}
	return c, c.checkInstances()
}

// parseShared fills in what is the same for every node.
func (c *config) parseShared() error {
	if err := parse(manifestFile, c.manifestText, &c.manifest); err != nil {
		return err
	}
	if err := c.index(); err != nil {
		return fmt.Errorf("%s: %w", manifestFile, err)
	}
	_, err := token.NewVerifier(c.tokens())
	return err
}

// readOwn fills in the keys of the folder's owner.
func (c *config) readOwn(dir string) error {
	pair, err := os.ReadFile(filepath.Join(dir, identityFile))
	if err := errors.Join(err, load(filepath.Join(dir, keysFile), &c.keys)); err != nil {
		return err
	}
	c.credentials, err = pki.ParseCredentials(pair, c.authorities)
	if err != nil {
		return fmt.Errorf("%s: %w", identityFile, err)
	}
	c.readInstances()
	c.web, err = readWebCertificate(dir, c.credentials)
	if err != nil {
		return fmt.Errorf("%s: %w", webFile, err)
	}
	return cmp.Or(c.checkAuthorities(), loadIfThere(filepath.Join(dir, ticketsFile), &c.tickets))
}

// checkAuthorities keeps a node from reporting a step of a rotation of which only some files have arrived.
// An operator may have had to take a later manifest from a node, and reports to nobody.
func (c *config) checkAuthorities() error {
	if c.Authorities == nil || c.credentials.Identity.Role.IsPerson() {
		return nil
	}
	const advice = "%s is not that of revision %d: copy the whole of config/ again"
	certificates, keys, err := parseAuthorities(c.authorities)
	if err != nil || !slices.Equal(keys, c.Authorities) {
		return fmt.Errorf(advice, authoritiesFile, c.Revision)
	}
	if c.credentials.Certificate.Leaf.CheckSignatureFrom(certificates[0]) != nil {
		return fmt.Errorf(advice, identityFile, c.Revision)
	}
	return nil
}

func (c *config) index() error {
	if c.Layout == nil || len(c.Layout.Logs) == 0 {
		return errors.New("it lists no log")
	}
	if c.Authorities != nil && !c.stated { // every release that writes the one writes the other
		return errDamaged
	}
	c.nodes, c.urls, c.addresses = byName(c.Layout), map[kt.Hash][]string{}, newAddressBook(c.Layout, c.Withdrawn)
	for _, l := range c.Layout.Logs {
		if _, err := kt.ParseConfiguration(l.Configuration); err != nil {
			return err
		}
		if !c.stated && needsFourthFormat(l) { // a file with no digest has even cuts, and a replica deletes what is outside its range
			return errors.New("some replica's partitions are not its share, so the file was damaged or edited: copy it again")
		}
		c.urls[l.ID()] = layout.URLs(l.Entrances())
	}
	return nil
}

func readWebCertificate(dir string, own *pki.Credentials) (*tls.Certificate, error) {
	path := filepath.Join(dir, webFile)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if errors.Is(err, fs.ErrNotExist) {
		return &own.Certificate, nil
	}
	return &certificate, err
}

// keepValidWeb goes on showing phones a valid certificate if the one in webFile is not valid, and then says so.
func (c *config) keepValidWeb(now *config) error {
	err := pki.CheckRenewal(now.web, c.web)
	if err == nil {
		return nil
	}
	if c.web = now.web; now.web == &now.credentials.Certificate {
		c.web = &c.credentials.Certificate
	}
	return fmt.Errorf("%s %w, so phones are still shown the earlier certificate: replace the file before this node restarts", webFile, err)
}

func (c *config) sameAs(o *config) bool {
	sameChain := func(a, b *tls.Certificate) bool { return slices.EqualFunc(a.Certificate, b.Certificate, bytes.Equal) }
	return bytes.Equal(c.manifestText, o.manifestText) && bytes.Equal(c.authorities, o.authorities) && reflect.DeepEqual(c.keys, o.keys) && c.tickets == o.tickets &&
		sameChain(&c.credentials.Certificate, &o.credentials.Certificate) && sameChain(c.web, o.web)
}

// mayFollow refuses files that were copied from the wrong place or from the past, and unsafe leaps.
func (c *config) mayFollow(now *config) error {
	switch {
	case c.credentials.Identity != now.credentials.Identity || c.keys.LogKeys != now.keys.LogKeys:
		return fmt.Errorf("these are the files of another node, not of %s", now.credentials.Identity.Name)
	case c.Layout.Logs[0].ID() != now.Layout.Logs[0].ID():
		return errors.New("these are the files of another deployment")
	case c.credentials.Identity.Role.IsPerson(): // may give up a change of its own for a colleague's
		return c.notOlder(now)
	}
	if err := c.mayReplace(now); err != nil {
		return err
	}
	for _, before := range now.Layout.Logs { // each init may have been safe, and this node have missed one
		if after := c.Layout.Log(before.Name); after != nil {
			if err := checkVoters(before, after); err != nil {
				return fmt.Errorf("%w. If only this node has missed those revisions, restart it. "+
					"If all have, restart none: undo the changes with init, one at a time, until one is left, and copy that", err)
			}
		}
	}
	return nil
}

func (c *config) notOlder(now *config) error {
	if c.Revision < now.Revision {
		return fmt.Errorf("revision %d is older than %d, which is in force", c.Revision, now.Revision)
	}
	return nil
}

// mayReplace refuses a revision that would undo some of what a node has taken up, however many lie between.
func (c *config) mayReplace(now *config) error {
	if err := c.notOlder(now); err != nil {
		return err
	}
	for _, before := range now.Layout.Logs {
		if after := c.Layout.Log(before.Name); after == nil && !c.comesFrom(now.revision()) {
			return fmt.Errorf("these files lack log %q, and were not made from revision %d, which has it", before.Name, now.Revision)
		} else if after != nil && after.ID() != before.ID() {
			return fmt.Errorf("these files give log %q other keys than it has", before.Name)
		}
	}
	if c.forksFrom(now.revision()) {
		return fmt.Errorf("these files are from a folder that made another revision %d than the one in force: %s", now.Revision, forkAdvice)
	}
	return nil
}
