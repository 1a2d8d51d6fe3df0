package kt_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

// The update in entry 19 omits version 1, which entry 17 has shown. But a search reaches entry 19 having seen nothing
// of entry 17. So without that version it passes on to entry 20, where the owner never looks.
func TestAnOwnerChecksTheStepsThatAnUpdateOmits(t *testing.T) {
	for name, descends := range map[string]bool{"by the draft": false, "by a descent": true} {
		t.Run(name, func(t *testing.T) {
			w := newLog()
			w.Put(alice, []byte("first"))
			w.Advance(16, 0)
			owner := newOwner(t, w)
			check(t, owner.monitor())
			for _, value := range []string{"second", "third", "", "fourth"} {
				if value != "" {
					w.Put(alice, []byte(value))
				}
				if value == "fourth" {
					w.LeaveOut(alice, 1)
				}
				if w.Commit(0); value != "" {
					must(owner.update(nil))
				}
			}
			asOwnerSaw := w.Fork()
			w.Remove(alice, 3)
			w.Swap(alice, 1, []byte("second"))
			w.Replace(alice, 2, []byte("forged"))
			w.Commit(0)
			contact := newUser(w)
			if found := must(contact.lookUp()); string(found.Value) != "forged" {
				t.Fatalf("the contact was shown %q", found.Value)
			}
			w.Copy(alice, asOwnerSaw)
			w.Advance(11, 0)
			w.Advance(32, time.Second)
			if check(t, contact.watch()); contact.contact != nil {
				t.Fatal("the contact is still watching")
			}
			owner.records, owner.descends = asOwnerSaw.Size(), func() bool { return descends }
			wantError(t, owner.monitor(), kt.ErrProof)
		})
	}
}
