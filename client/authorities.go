//go:build !nohttp

package client

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"reflect"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

var errDropped = errors.New("the directory has dropped the authority that issued this certificate")

// currentAuthorities are those in the latest list of addresses that any client of one bundle has taken up.
type currentAuthorities struct {
	mu    sync.Mutex
	list  addresses.List
	theft uint64
	// changed is called when the authorities do, since a connection is checked only as it opens.
	changed func()
	changes uint64

	renewing  sync.Mutex    // not mu, since an app's transport may wait for a handshake, which needs that
	renewed   api.Transport // the last whose connections were ended
	renewedAt uint64        // after so many changes
}

// adopt compares revisions only between two thefts, since a thief can have signed any. It returns how often the authorities have changed.
func (c *currentAuthorities) adopt(list *addresses.List, theft uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if list = cmp.Or(list, new(addresses.List)); theft > c.theft || theft == c.theft && list.Revision > c.list.Revision {
		if !slices.EqualFunc(c.list.Authorities, list.Authorities, bytes.Equal) {
			c.changes++
			c.changed()
		}
		c.list, c.theft = *list, theft
	}
	return c.changes
}

// renew ends a transport's connections. Clients that share one would otherwise each end the others' requests.
func (c *currentAuthorities) renew(transport api.Transport, changes uint64) {
	c.renewing.Lock()
	defer c.renewing.Unlock()
	if changes > c.renewedAt || !reflect.ValueOf(transport).Comparable() || transport != c.renewed {
		c.renewed, c.renewedAt = transport, changes
		api.Forget(transport)
	}
}

// vouchFor accepts the issuers of a certificate if one is current. An earlier authority is then only the way to that one,
// which it endorsed. A later one is endorsed by that one in turn.
func (c *currentAuthorities) vouchFor(issuers []*x509.Certificate) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range c.list.Authorities {
		if slices.ContainsFunc(issuers, func(issuer *x509.Certificate) bool { return bytes.Equal(issuer.RawSubjectPublicKeyInfo, key) }) {
			return nil
		}
	}
	if len(c.list.Authorities) == 0 {
		return nil
	}
	return errDropped
}

// rootsWith keeps the system's authorities, since a replica or the archive may show a public certificate.
// check, if set, judges the issuers in each chain that leads to one of the directory's own.
func rootsWith(authorities []byte, check func(issuers []*x509.Certificate) error) (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(authorities)
	if block == nil {
		return nil, errors.New("it names no certificate authority")
	}
	for ; block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		// Those made up to release 0.2.0 allow no authority below them, which their successor is.
		authority.MaxPathLen, authority.MaxPathLenZero = -1, false
		roots.AddCertWithConstraint(authority, func(chain []*x509.Certificate) error {
			if check == nil {
				return nil
			}
			return check(append(slices.Clone(chain[1:]), authority))
		})
	}
	return roots, nil
}
