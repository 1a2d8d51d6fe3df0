package edge

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/relay"
)

const learnedFile, learnedFormat = "servers.json", "keyferry edge servers 1"

// learned is how an edge last reached its cluster.
type learned struct {
	Format string `json:"format"`
	// Given is a digest of the servers and authorities that the edge then started from. Once the operator gives it others,
	// those outrank all that it has learned, which a thief of the earlier authority could have told it.
	Given       string   `json:"given"`
	Servers     []string `json:"servers"`
	Authorities string   `json:"authorities"`
}

func (e *Edge) given() learned {
	l := learned{Format: learnedFormat, Servers: slices.Clip(e.options.Servers), Authorities: string(e.options.Authorities)}
	l.Given = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", l.Servers, l.Authorities)))
	return l
}

// recall returns what an earlier run saved, or else what the edge was given.
func (e *Edge) recall() learned {
	var saved learned
	given := e.given()
	content, err := e.load(learnedFile)
	if cmp.Or(err, json.Unmarshal(content, &saved)) != nil || saved.Format != given.Format || saved.Given != given.Given || len(saved.Servers) == 0 {
		return given
	}
	return saved
}

func (e *Edge) remember(c *relay.Cluster) error {
	l := e.given()
	l.Authorities = c.Authorities
	for _, log := range c.Logs {
		for _, server := range log.Servers {
			if !slices.Contains(l.Servers, server.URL) {
				l.Servers = append(l.Servers, server.URL)
			}
		}
	}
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
