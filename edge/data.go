package edge

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/relay"
)

const learnedFile, learnedFormat = "servers.json", "keyferry edge servers 1"

// learned is how an edge last reached its cluster.
type learned struct {
	Format string `json:"format"`
	// Given is a digest of the servers and authorities that the edge had last been given. Once the operator gives it others,
	// those outrank all that it has learned, which a thief of the earlier authority could have told it.
	Given       string   `json:"given"`
	Servers     []string `json:"servers"`
	Authorities string   `json:"authorities"`
}

// initial returns what the edge was started with.
func (e *Edge) initial() learned { return startingFrom(e.options.Servers, e.options.Authorities) }

func startingFrom(servers []string, authorities []byte) learned {
	l := learned{Format: learnedFormat, Servers: slices.Clone(servers), Authorities: string(authorities)}
	l.Given = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", l.Servers, l.Authorities)))
	return l
}

// recall returns what an earlier run saved, or else what the edge was given.
func (e *Edge) recall() learned {
	var saved learned
	given := e.initial()
	content, err := e.load(learnedFile)
	if cmp.Or(err, json.Unmarshal(content, &saved)) != nil || saved.Format != given.Format || saved.Given != given.Given || !saved.isSound() {
		return given
	}
	return saved
}

// isSound reports whether a saved file can be relied on. Each authority has signed its own certificate, which
// serves as a checksum. A damaged URL is only one more server that does not answer.
func (l *learned) isSound() bool {
	var whole []byte
	for block, rest := pem.Decode([]byte(l.Authorities)); block != nil; block, rest = pem.Decode(rest) {
		c, err := x509.ParseCertificate(block.Bytes)
		if err != nil || c.CheckSignatureFrom(c) != nil {
			return false
		}
		whole = append(whole, pem.EncodeToMemory(block)...)
	}
	return len(whole) > 0 && slices.Equal(strings.Fields(string(whole)), strings.Fields(l.Authorities)) && areServers(l.Servers)
}

// union returns the URLs of two lists, in order and once each.
func union(first, second []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(first, second), func(url string) bool {
		repeated := seen[url]
		seen[url] = true
		return repeated
	})
}

func (e *Edge) remember(c *relay.Cluster) error {
	var servers []string
	for _, log := range c.Logs {
		for _, server := range log.Servers {
			servers = append(servers, server.URL)
		}
	}
	if c.Registrar != "" {
		servers = append(servers, c.Registrar)
	}
	l := *cmp.Or(e.given.Load(), new(e.initial()))
	l.Servers, l.Authorities = union(l.Servers, servers), c.Authorities
	e.learned.Store(&l)
	content, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return e.save(learnedFile, content)
}

func (e *Edge) load(name string) ([]byte, error) {
	if e.options.Data == "" {
		return nil, fs.ErrNotExist
	}
	return os.ReadFile(filepath.Join(e.options.Data, name))
}

func (e *Edge) save(name string, content []byte) error {
	if e.options.Data == "" {
		return nil
	}
	return durable.Replace(host.Dir(e.options.Data), name, content)
}
