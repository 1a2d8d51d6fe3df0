package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// messenger is one device of one account. The account's value in the directory is the public keys
// of its devices, end to end.
type messenger struct {
	directory *client.Client
	account   string
	home      string // the device's folder
	private   ed25519.PrivateKey
	key       deviceKey // its public half
	out       io.Writer

	outcomes []client.Answer // of the edits in this run, until they are acknowledged
}

type deviceKey [ed25519.PublicKeySize]byte

func (k deviceKey) String() string { return fmt.Sprintf("%x", k[:8]) }

// keysIn lists a value's keys. An incomplete last one is padded, so that it still gets shown.
func keysIn(value []byte) (keys []deviceKey) {
	for chunk := range slices.Chunk(value, len(deviceKey{})) {
		var key deviceKey
		copy(key[:], chunk)
		keys = append(keys, key)
	}
	return keys
}

// lookUp shows the keys to encrypt to. One contact that cannot be looked up does not hide the rest.
func (m *messenger) lookUp(ctx context.Context, contacts []string) error {
	labels := make([][]byte, len(contacts))
	for i, contact := range contacts {
		labels[i] = []byte(contact)
	}
	results, err := m.directory.Sync(ctx, labels)
	for _, r := range results {
		if _, unseen := fmt.Fprintf(m.out, "%q: %s\n", r.Label, m.describeContact(r)); unseen != nil {
			return errors.Join(err, unseen)
		}
	}
	if errors.As(err, new(*client.RevertedError)) { // Sync returns that only if nothing else failed, and the user has been warned
		return nil
	}
	return err
}

func (m *messenger) describeContact(r client.Result) string {
	switch {
	case errors.As(r.Err, new(*client.RevertedError)), r.Err == nil && m.suspect(r.Answer):
		return "WARNING: a recovery may have brought back a revoked key, so until you run trust, none is shown"
	case r.Err != nil:
		return "unknown for now"
	case r.Found:
		return fmt.Sprintf("%v, as of %s", keysIn(r.Value), r.Time().UTC().Format(time.RFC3339))
	}
	return "has no account"
}

var errOtherKeys = errors.New("the directory has other keys for that contact")

// trust takes the keys that a contact has told the user in some other way, and ends the contact's warning if the directory agrees.
func (m *messenger) trust(ctx context.Context, contact string, keys []string) error {
	answer, err := m.directory.Lookup(ctx, []byte(contact))
	if reverted, flagged := errors.AsType[*client.RevertedError](err); flagged {
		answer = reverted.Answer
	} else if err != nil {
		return err
	}
	if !slices.EqualFunc(keysIn(answer.Value), keys, func(key deviceKey, told string) bool { return key.String() == told }) {
		return errOtherKeys
	}
	return errors.Join(m.directory.Acknowledge(ctx, answer), os.RemoveAll(m.oldNote(answer)))
}

// oldNote names the file by which this app's release 0.7.0 distrusted a value. That release's client kept no record
// of some such values, so the file counts until the user has checked the value. A new app needs none of this.
func (m *messenger) oldNote(a client.Answer) string {
	return filepath.Join(m.home, fmt.Sprintf("distrusted-%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", a.Label, a.Value))))
}

// suspect reports whether a recovery may have brought back a revoked key in a value.
func (m *messenger) suspect(a client.Answer) bool {
	_, err := os.Stat(m.oldNote(a))
	return a.Reverted || !errors.Is(err, fs.ErrNotExist)
}

// check catches up, and warns of every change to the account that this device did not make.
// An app would run it on waking, and acknowledge once the user has seen the warning.
func (m *messenger) check(ctx context.Context) error {
	report, err := m.directory.Monitor(ctx)
	for _, change := range report.Changes {
		if _, unseen := fmt.Fprintln(m.out, "WARNING:", m.describe(change)); unseen != nil {
			return errors.Join(err, unseen) // and the next check repeats it, since it was not acknowledged
		}
		if unkept := m.keep(change); unkept != nil {
			return errors.Join(err, unkept)
		}
	}
	owned := slices.ContainsFunc(report.Owned, func(a client.Answer) bool { return string(a.Label) == m.account })
	if _, unshown := os.Stat(m.shownFile()); err == nil && (!owned || unshown != nil) {
		err = m.beginWatching(ctx)
	} else if err == nil && len(report.Changes) == 0 {
		fmt.Fprintln(m.out, "your keys have not changed")
	}
	for _, log := range report.Logs {
		if log.History == client.HistoryUnverified {
			fmt.Fprintf(m.out, "note: %v was retired before this device had checked its history\n", log.Log)
		}
	}
	return errors.Join(err, m.directory.Acknowledge(ctx, report), m.attest(ctx))
}

// keep stores the evidence of a fork, which must outlast the change's acknowledgement.
func (m *messenger) keep(change client.Change) error {
	if len(change.Evidence) == 0 {
		return nil
	}
	return writeSynced(filepath.Join(m.home, fmt.Sprintf("evidence-%x", sha256.Sum256(change.Evidence))), change.Evidence)
}

// shownFile exists once the user has been shown the keys from which this device watches the account. An Own that
// fails or is cut short starts the watch too, with nobody having seen them.
func (m *messenger) shownFile() string { return filepath.Join(m.home, "keys-shown") }

// beginWatching owns the account on a device that has never published, or has lost its state. Monitor watches only what is owned,
// and only from then on, so the user has to vouch for the keys that are there now.
func (m *messenger) beginWatching(ctx context.Context) error {
	current, err := m.directory.Own(ctx, []byte(m.account))
	if err != nil {
		return err
	}
	return m.showKeys("WARNING: this device was not watching your account, which has %v; make sure that they are all yours\n", keysIn(current.Value))
}

func (m *messenger) showKeys(format string, args ...any) error {
	if _, err := fmt.Fprintf(m.out, format, args...); err != nil {
		return err
	}
	return os.WriteFile(m.shownFile(), nil, 0o600)
}

// attest tells the operator that this device has finished with each log that it has closed, so that the log
// can retire. It asks nothing until one is closed, and repeating it is harmless.
func (m *messenger) attest(ctx context.Context) error {
	_, err := m.directory.Attest(ctx, m.private)
	if api.Is(err, api.Forbidden) {
		return nil // this device is in no cohort, so nobody waits for it
	}
	return err
}

func (m *messenger) describe(change client.Change) string {
	switch keys := keysIn(change.Value); {
	case change.Lie != "" && string(change.Label) != m.account:
		return fmt.Sprintf("the directory misbehaved, so do not trust your contacts' keys: %s", change.Lie)
	case change.Lie != "":
		return fmt.Sprintf("the directory tampered with your account: %s", change.Lie)
	case change.Caveat == client.CaveatReverted && string(change.Label) == m.account:
		return fmt.Sprintf("a recovery has left your account with %v; publish again, and remove any key that you had revoked", keys)
	case change.Caveat == client.CaveatReverted:
		return fmt.Sprintf("a recovery has left %q with %v; do not trust those keys until you have checked them another way", change.Label, keys)
	case change.Caveat == client.CaveatFlooded:
		return "your account has had too many changes to list; if you did not make them, its token is stolen"
	case change.Caveat != "":
		return fmt.Sprintf("this device could not check the directory in full: %s", change.Caveat)
	case change.Withheld:
		return "your account had keys that the directory has not shown; make sure that you made that change"
	case change.Erased:
		return "your account was erased"
	case !slices.Contains(keys, m.key):
		return fmt.Sprintf("this device was removed from your account, which now has %v", keys)
	default:
		return fmt.Sprintf("your account's devices are now %v; make sure that they are all yours", keys)
	}
}
