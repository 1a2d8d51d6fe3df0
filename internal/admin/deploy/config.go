package deploy

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// config is one consistent reading of a folder.
type config struct {
	manifest
	nodes       map[string]*layout.Node
	urls        map[kt.Hash][]string // of each log's entrances, since the operator's commands go past any balancer
	credentials *pki.Credentials
	web         *tls.Certificate
	keys        heldKeys
	tickets     tickets
}

func readConfig(dir string) (c *config, err error) {
	c = new(config)
	pair, errPair := os.ReadFile(filepath.Join(dir, identityFile))
	authorities, errAuthorities := os.ReadFile(filepath.Join(dir, authoritiesFile))
	err = errors.Join(errPair, errAuthorities, load(filepath.Join(dir, manifestFile), &c.manifest), load(filepath.Join(dir, keysFile), &c.keys))
	if err != nil {
		return nil, err
	}
	if err := c.index(); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestFile, err)
	}
	c.credentials, err = pki.ParseCredentials(pair, authorities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", identityFile, err)
	}
	c.web, err = readWebCertificate(dir, c.credentials)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", webFile, err)
	}
	_, err = token.NewVerifier(c.tokens())
	return c, cmp.Or(loadIfThere(filepath.Join(dir, ticketsFile), &c.tickets), err)
}

func (c *config) index() error {
	if c.Layout == nil || len(c.Layout.Logs) == 0 {
		return errors.New("it lists no log")
	}
	c.nodes, c.urls = byName(c.Layout), map[kt.Hash][]string{}
	for _, l := range c.Layout.Logs {
		if _, err := kt.ParseConfiguration(l.Configuration); err != nil {
			return err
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

// mayFollow refuses files that were copied from the wrong place or from the past, and unsafe leaps.
func (c *config) mayFollow(now *config) error {
	switch {
	case c.credentials.Identity != now.credentials.Identity || c.keys.LogKeys != now.keys.LogKeys:
		return fmt.Errorf("these are the files of another node, not of %s", now.credentials.Identity.Name)
	case c.Layout.Logs[0].ID() != now.Layout.Logs[0].ID():
		return errors.New("these are the files of another deployment")
	case c.Revision < now.Revision:
		return fmt.Errorf("revision %d is older than %d, which is in force", c.Revision, now.Revision)
	case c.credentials.Identity.Role.IsPerson():
		return nil
	}
	for _, before := range now.Layout.Logs { // each init may have been safe, and this node have missed one
		if after := c.Layout.Log(before.Name); after != nil {
			if after.ID() != before.ID() {
				return fmt.Errorf("these files give log %q other keys than it has", before.Name)
			}
			if err := checkVoters(before, after); err != nil {
				return err
			}
		}
	}
	return nil
}
