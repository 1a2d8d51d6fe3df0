package deploy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/retry"
)

// Step is one of the three steps that replace a key without an outage.
// Each must reach every node before the next is taken.
type Step string

// The steps, in order.
const (
	Add    Step = "add"    // make a new key, and trust it
	Switch Step = "switch" // sign with it
	Drop   Step = "drop"   // stop trusting the old one
)

// ring is the key that signs, and during a rotation one more that is trusted.
type ring[K comparable] struct {
	Current  K `json:"current"`
	Next     K `json:"next,omitzero"`
	Previous K `json:"previous,omitzero"`
}

// trusted returns the current key first.
func (r *ring[K]) trusted() []K {
	var none K
	return slices.DeleteFunc([]K{r.Current, r.Next, r.Previous}, func(k K) bool { return k == none })
}

func (r *ring[K]) advance(step Step, fresh K) error {
	var none K
	due, after := Add, ring[K]{Current: r.Current, Next: fresh}
	switch {
	case r.Next != none:
		due, after = Switch, ring[K]{Current: r.Next, Previous: r.Current}
	case r.Previous != none:
		due, after = Drop, ring[K]{Current: r.Current}
	}
	if step != due {
		return fmt.Errorf("the next step of this rotation is %q, not %q", due, step)
	}
	*r = after
	return nil
}

// RenewCertificates gives every node and the operator a new certificate and private key.
func (o Options) RenewCertificates(dir string) error {
	return o.rotate(dir, "certificates", func(*deployment) error { return nil })
}

// RotateAuthority takes one step in replacing the authority that signs certificates.
// The old one endorses the new, so a phone that sleeps through the change still connects.
func (o Options) RotateAuthority(dir string, step Step) error {
	return o.rotate(dir, "authority "+string(step), func(d *deployment) error {
		current, err := pki.ParseAuthority([]byte(d.secrets.Authority.Current))
		if err != nil {
			return err
		}
		fresh, err := pki.NewAuthority(d.options.draw(""))
		if err != nil {
			return err
		}
		endorsed, err := current.Endorse(fresh)
		if err != nil {
			return err
		}
		next := d.secrets.Authority
		if err = next.advance(step, string(endorsed)); err == nil && step != Add {
			err = o.awaitRevision(d.running, d.manifest.Revision, d.refuseLater, "each step must reach every running node before the next, so nothing was changed")
		}
		d.secrets.Authority = next
		return err
	})
}

// awaitRevision fails while a running node may lack a revision, with a message that begins with why that matters.
// A node that is down can be given its files before it starts.
func (o Options) awaitRevision(f *Folder, wanted uint64, check func(holder string, r Revision) error, why string) error {
	if !o.AskNodes {
		return nil
	}
	policy := retry.Policy{Pause: releasePatience / 20, Patience: releasePatience, If: func(err error) bool { return api.Is(err, api.Unfinished) }}
	return retry.Run(context.Background(), host.OS{}, policy, func(int) error {
		call, err := f.eachRevision(context.Background(), askLimit, check)
		maps.DeleteFunc(call.revisions, func(_ string, revision uint64) bool { return revision == wanted })
		switch {
		case err != nil:
			return err
		case len(call.revisions) > 0:
			return api.Errorf(api.Unfinished, "%s: first give %s the config/ of revision %d, or stop them", why, some(slices.Sorted(maps.Keys(call.revisions))), wanted)
		case len(call.unheard) > 0 && !o.NodesDown && !f.neverStarted():
			return api.Errorf(api.Unfinished, "%s: %s did not answer, and may be running. If they are down, or have revision %d, add --nodes-down", why, some(call.unheard), wanted)
		}
		return nil
	})
}

// errTaken ends the repeat of a step that is already in every node folder.
var errTaken = errors.New("the step has been taken")

// RotateTokenKey takes one step in replacing the key that signs the operator's tokens. A node that is frozen or cut off
// would go on honouring the old key, so Drop fails as unfinished until every running node has its revision. It can be repeated.
func (o Options) RotateTokenKey(dir string, step Step) error {
	command := "token-key " + string(step)
	err := o.rotate(dir, command, func(d *deployment) error {
		if step == Drop && d.secrets.Rotation == command {
			return errTaken
		}
		return d.secrets.Token.advance(step, d.options.draw(""))
	})
	if step != Drop || err != nil && !errors.Is(err, errTaken) {
		return err
	}
	f, err := Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return o.awaitRevision(f, f.Revision(), func(string, Revision) error { return nil },
		"the node folders are written, but a node that lacks them may still honour the old key. Run this again to confirm the drop")
}

// rotate renews the certificates with any change, so that every step has a revision of its own.
func (o Options) rotate(dir, command string, change func(*deployment) error) error {
	if !Exists(dir) {
		return errNoDeployment(dir)
	}
	return edit(dir, o, func(d *deployment) error {
		switch {
		case !d.unfinished:
			d.rotation = command
			return change(d)
		case d.rotation == command: // the secrets have taken the step, and only the node folders are left to write
			return nil
		default:
			return fmt.Errorf("revision %d has not reached every node folder: %s", d.secrets.Revision, d.secrets.finishAdvice())
		}
	})
}

func (s *secrets) finishAdvice() string {
	command := "init"
	if s.Rotation != "" {
		command = "rotate " + s.Rotation
	}
	return fmt.Sprintf("`keyferry %s` was cut short, or config/ is from before it. Run that again first", command)
}
