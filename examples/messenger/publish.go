package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// mostTries bounds the conflicts of one run, since a thief with the account's token could win every race.
const mostTries = 10

var (
	errRemoved = errors.New("this device's key may have been published and then removed; publish again only to undo that")
	errOutrun  = errors.New("another device keeps changing the account, so this one's key is not saved; run check to see those changes")
)

// edit is one call of Replace. It is stored until its outcome has been shown, because only the very same call
// can learn how it ended. To make the edit afresh could bring back a key that has been revoked since.
type edit struct {
	Previous client.Answer
	Value    []byte
}

func (m *messenger) editFile() string { return filepath.Join(m.home, "unfinished-edit") }

// publish adds this device's key to the account. Replace saves only on top of the value that was read, so
// two devices that join at once both end up listed. After a failure or a crash, run it again.
func (m *messenger) publish(ctx context.Context) error {
	current, err := m.directory.Own(ctx, []byte(m.account))
	if err == nil && current.Reverted { // until the warning is acknowledged, what other devices add to this one's repair would be flagged too
		err = m.check(ctx)
	}
	if err == nil {
		current, err = m.resume(ctx, current)
	}
	for tries, done := 0, false; err == nil && !done && !m.soundIn(current); tries++ {
		if tries == mostTries {
			err = errOutrun
		} else {
			current, done, err = m.add(ctx, current)
		}
	}
	if err == nil {
		err = m.showKeys("this device is %v, one of %v\n", m.key, keysIn(current.Value))
	}
	if err != nil && !settles(err) {
		return err
	}
	if unkept := os.RemoveAll(m.editFile()); unkept != nil {
		return errors.Join(err, unkept)
	}
	// Only now that no edit is stored can the client forget how they ended. The next run is then no repeat of this one.
	for _, outcome := range m.outcomes {
		err = errors.Join(err, m.directory.Acknowledge(ctx, outcome))
	}
	m.outcomes = nil
	return err
}

// settles reports whether an error is an edit's outcome, so that there is nothing to repeat.
func settles(err error) bool {
	neverSaved := api.Is(err, api.TooLarge) && !errors.Is(err, client.ErrOutcomeUnknown)
	return neverSaved || errors.Is(err, errRemoved) || errors.Is(err, errOutrun)
}

// soundIn reports whether a value has this device's key, and not because a recovery may have brought that back.
func (m *messenger) soundIn(a client.Answer) bool {
	return slices.Contains(keysIn(a.Value), m.key) && !m.suspect(a)
}

// resume repeats the edit that an earlier run left, if any, and returns the account's latest value.
func (m *messenger) resume(ctx context.Context, current client.Answer) (client.Answer, error) {
	var earlier edit
	stored, err := os.ReadFile(m.editFile())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return current, nil
	case err != nil:
		return current, err
	case json.Unmarshal(stored, &earlier) != nil: // it is stored whole or not at all, so it is damaged, and may have been saved
		return current, m.requireSound(current)
	}
	answer, saved, err := m.replace(ctx, earlier)
	if err != nil || !saved {
		return answer, err
	}
	if follows(answer, current) {
		current = answer
	}
	return current, m.requireSound(current)
}

// requireSound checks the account's current value after an edit that may have been saved.
func (m *messenger) requireSound(current client.Answer) error {
	if !m.soundIn(current) {
		return errRemoved
	}
	return nil
}

// follows reports whether a is a later version than b.
func follows(a, b client.Answer) bool {
	if a.Log != b.Log {
		return a.Log.Index > b.Log.Index
	}
	return a.Version > b.Version || !b.Found && !b.Erased
}

// add offers the account's keys with this device's. It returns that value if it is saved, or else the one that won.
func (m *messenger) add(ctx context.Context, current client.Answer) (_ client.Answer, saved bool, _ error) {
	kept := current.Value[:len(current.Value)-len(current.Value)%len(m.key)] // an incomplete key is no device's
	if m.suspect(current) {
		fmt.Fprintln(m.out, "WARNING: a recovery may have brought back a revoked key, so your other devices have to publish again")
		kept = nil
	}
	next := edit{current, slices.Concat(kept, m.key[:])}
	stored, err := json.Marshal(next)
	if err == nil {
		err = writeSynced(m.editFile(), stored)
	}
	if err != nil {
		return current, false, err
	}
	return m.replace(ctx, next)
}

func (m *messenger) replace(ctx context.Context, e edit) (_ client.Answer, saved bool, _ error) {
	answer, err := m.directory.Replace(ctx, e.Previous, e.Value)
	conflict, lost := errors.AsType[*client.ConflictError](err)
	if lost {
		answer = conflict.Winner
	} else if err != nil {
		return answer, false, err
	}
	m.outcomes = append(m.outcomes, answer)
	switch {
	case lost && conflict.MaybeSaved && !m.soundIn(answer):
		return answer, false, errRemoved
	case lost:
		return answer, false, nil
	}
	return answer, true, os.RemoveAll(m.oldNote(e.Previous))
}
