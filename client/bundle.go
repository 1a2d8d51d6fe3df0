package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	bundleFormat   = "keyferry public 1"
	archiveTimeout = 20 * time.Second
)

var errNoArchive = errors.New(`it names no archive, so a retirement would strand this app: set archive = "https://..." in the cluster file, and run "keyferry init" again`)

// bundleFile is the layout of public.json.
type bundleFile struct {
	Format string
	Logs   []struct {
		Configuration  []byte
		URLs           []string
		Withdrawn      []string
		ClosingAuditor []byte `json:"closing_auditor"`
	}
	Registrar, Archive, Authorities string
	AddressKey                      []byte `json:"address_key"`
	Revision                        uint64
	Regions                         map[string][]string
	Recovery                        struct {
		chain.RecoveryKeys
		Notice []byte
	}
	Pins []struct {
		Log, Root []byte
		Size      kt.Size
	}

	first *kt.Configuration
}

// ParseBundleOver is [ParseBundle] for a platform with an HTTP client of its own, such as a browser.
// That client decides which certificate authorities to trust. The options lack only Storage and Tokens.
func ParseBundleOver(send api.Sender, content []byte) (Options, error) {
	file, err := parseBundle(content)
	if err != nil {
		return Options{}, bundleError(err)
	}
	if !strings.Contains(file.Archive, "://") {
		return Options{}, bundleError(errNoArchive)
	}
	options, fetch := file.options(), api.FetchOver(send, file.Archive)
	options.Transport = api.TransportOver(send)
	options.Archive = func(ctx context.Context, name string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
		defer cancel()
		return fetch(ctx, name)
	}
	return options, nil
}

func bundleError(err error) error { return fmt.Errorf("client: the directory's public.json: %w", err) }

func parseBundle(content []byte) (*bundleFile, error) {
	var file bundleFile
	if err := textfile.UnmarshalJSON(bytes.TrimPrefix(content, []byte("\ufeff")), &file); err != nil {
		return nil, err
	}
	if file.Format != bundleFormat {
		return nil, fmt.Errorf("its format is %q, and this program reads %q", file.Format, bundleFormat)
	}
	if len(file.Logs) == 0 {
		return nil, errors.New("it names no log")
	}
	for _, pin := range file.Pins {
		if len(pin.Log) != len(kt.Hash{}) || len(pin.Root) != len(kt.Hash{}) || pin.Size == 0 {
			return nil, errors.New("one of its pins is damaged")
		}
	}
	var err error
	file.first, err = kt.ParseConfiguration(file.Logs[0].Configuration)
	return &file, err
}

// options returns all that does not depend on how requests travel.
func (f *bundleFile) options() Options {
	urls, withdrawn := map[kt.Hash][]string{}, map[kt.Hash][]string{}
	closingAuditors := map[kt.Hash][]byte{}
	for _, log := range f.Logs {
		closingAuditors[sha256.Sum256(log.Configuration)] = log.ClosingAuditor
		withdrawn[sha256.Sum256(log.Configuration)] = log.Withdrawn
	}
	var auditors [][]byte
	for _, log := range f.Logs[1:] {
		if config, err := kt.ParseConfiguration(log.Configuration); err == nil && config.Auditor != nil {
			auditors = append(auditors, config.Auditor.Key)
		}
		urls[sha256.Sum256(log.Configuration)] = log.URLs
	}
	var pins []Pin
	for _, pin := range f.Pins {
		pins = append(pins, Pin{Log: kt.Hash(pin.Log), Size: pin.Size, Root: kt.Hash(pin.Root)})
	}
	return Options{
		RecoveryKeys: f.Recovery.RecoveryKeys, Notice: f.Recovery.Notice, Pins: pins,
		Configuration: *f.first, Auditors: auditors, ClosingAuditors: closingAuditors, URLs: f.Logs[0].URLs, LaterURLs: urls, Registrar: f.Registrar,
		WithdrawnURLs: withdrawn, AddressKey: f.AddressKey, AddressRevision: f.Revision, Regions: f.Regions,
	}
}
