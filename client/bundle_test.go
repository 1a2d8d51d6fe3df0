package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/client"
)

// published returns a directory's bundle, with its archive on a server that only the bundle's authority certifies.
func published(t *testing.T, d *directory, oldURLs, newURLs []string) []byte {
	server := httptest.NewTLSServer(http.FileServerFS(d.files))
	t.Cleanup(server.Close)
	bundle, err := json.Marshal(map[string]any{
		"format": "keyferry public 1", "archive": server.URL + "/",
		"authorities": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		"logs": []map[string]any{
			{"configuration": d.logs[0].Config.Encode(), "urls": oldURLs},
			{"configuration": d.logs[1].Config.Encode(), "urls": newURLs},
		},
	})
	check(t, err)
	return bundle
}

func TestBundleHasWhatChangingURLsNeeds(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		config, key := d.logs[0].Config, addressKey.Public().(ed25519.PublicKey)
		bundle, err := json.Marshal(map[string]any{
			"format": "keyferry public 1", "archive": "https://static.example", "address_key": key, "revision": 5,
			"logs": []map[string]any{{"configuration": config.Encode(), "withdrawn": urls(0)}},
		})
		check(t, err)
		o, err := client.ParseBundleOver(nil, bundle)
		check(t, err)
		if !slices.Equal(o.AddressKey, key) || o.AddressRevision != 5 || !slices.Equal(o.WithdrawnURLs[config.Hash()], urls(0)) {
			t.Errorf("got the key %x, revision %d and the withdrawn URLs %v", o.AddressKey, o.AddressRevision, o.WithdrawnURLs)
		}
	})
}

func TestBundleHasPins(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		l := d.logs[0]
		want := client.Pin{Log: l.Config.Hash(), Size: l.Size(), Root: l.Head().Root}
		parse := func(root []byte) (client.Options, error) {
			bundle, err := json.Marshal(map[string]any{
				"format": "keyferry public 1", "archive": "https://static.example", "logs": []map[string]any{{"configuration": l.Config.Encode()}},
				"pins": []map[string]any{{"log": want.Log[:], "size": want.Size, "root": root}},
			})
			check(t, err)
			return client.ParseBundleOver(nil, bundle)
		}
		if o, err := parse(want.Root[:]); err != nil || !slices.Equal(o.Pins, []client.Pin{want}) {
			t.Errorf("got %v and %v", o.Pins, err)
		}
		if _, err := parse(want.Root[1:]); err == nil {
			t.Error("a pin with a short root is accepted")
		}
	})
}

func TestBundleStartsAClientAfterARetirement(t *testing.T) {
	for name, c := range map[string]struct {
		oldURLs, newURLs []string
		live             string
	}{
		"from before the move":          {urls(0), nil, "1/a"},
		"with addresses since given up": {urls(0), []string{"1/gone"}, "1/a"},
		"from after the retirement":     {nil, []string{"1/added"}, "1/added"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDirectory(t)
			d.set("alice", "keys")
			d.migrate()
			d.retire(0)
			bundle, err := client.ParseBundle(append([]byte("\ufeff"), published(t, d, c.oldURLs, c.newURLs)...))
			check(t, err)
			p := d.phone(func(o *client.Options) {
				bundle.Options.Transport, bundle.Options.Storage = o.Transport, o.Storage
				bundle.Options.Tokens, bundle.Options.Runtime = o.Tokens, o.Runtime
				*o = bundle.Options
			})
			p.network = new(requests).over(0, func(url string) error {
				if url != c.live {
					return http.ErrServerClosed
				}
				return nil
			})
			p.expect("alice", "keys", 1)
		})
	}
}

func TestOpenNamesWhatIsMissing(t *testing.T) {
	d := newDirectory(t)
	d.migrate()
	whole := string(published(t, d, urls(0), nil))
	for bundle, want := range map[string]string{
		whole: "Storage is required", whole[:len(whole)/2]: "unexpected end", "{}": "its format",
		strings.Replace(whole, `"archive"`, `"x"`, 1):     "names no archive",
		strings.Replace(whole, `"authorities"`, `"x"`, 1): "names no certificate authority",
		strings.Replace(whole, `"logs"`, `"x"`, 1):        "names no log",
	} {
		if _, err := client.Open([]byte(bundle), nil, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	check(t, second(client.Open([]byte(whole), client.NoStorage, nil)))
}
