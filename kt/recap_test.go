package kt_test

import (
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/kt"
)

// The owner writes version 2 in entry 32. The log gives it another value in just one of that entry's
// ancestors, and shows this to a contact. It then adds version 3, so the contact stops following
// version 2, and puts the true value back. A recap of version 3 searches no tree. So only the owner
// can notice, and only if it follows version 2 through every ancestor below the distinguished 63.
func TestRecapLeavesThePreviousVersionToBeFollowedAllTheWay(t *testing.T) {
	for _, ancestor := range []kt.Position{33, 35, 39, 47} {
		t.Run(fmt.Sprint(ancestor), func(t *testing.T) {
			if err := recapAfterShowing(t, ancestor, "true"); err != nil {
				t.Errorf("with no forgery, the owner got %v", err)
			}
			if err := recapAfterShowing(t, ancestor, "forged"); !errors.Is(err, kt.ErrProof) {
				t.Errorf("the contact was content with a forgery, and the owner got %v", err)
			}
		})
	}
}

// recapAfterShowing tells that story, and returns the outcome of the owner's monitoring.
func recapAfterShowing(t *testing.T, ancestor kt.Position, value string) error {
	log := newLog()
	advanceTo := func(size kt.Size) { log.Advance(int(size-log.Size()), 0) }
	log.Put(alice, list("first", "second")...)
	advanceTo(32)
	owner, contact := newOwner(t, log), newUser(log)
	check(t, owner.monitor())
	must(owner.update(list("true")))
	written := log.Size()

	advanceTo(kt.Size(ancestor))
	log.Swap(alice, 2, []byte(value))
	log.Commit(0)
	if found := must(contact.lookUp()); string(found.Value) != value {
		t.Fatalf("the contact was shown %q", found.Value)
	}
	log.Put(alice, []byte("cover"))
	log.Commit(0)
	must(contact.lookUp())
	log.Restore(alice, 2, written)
	advanceTo(64)
	if check(t, contact.watch()); contact.contact != nil {
		t.Fatalf("the contact still follows %v", contact.contact.Entries())
	}

	if recap := must(owner.recap()); recap.Proven || recap.Position != 63 {
		t.Fatalf("the recap is not a short one: %+v", recap)
	}
	return owner.monitor()
}
