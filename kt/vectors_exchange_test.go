package kt_test

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/internal/vectors"
	"keyferry.example/keyferry/kt/kttest"
)

// The project's own vectors for whole requests and responses: an owner and a contact follow one
// label up to a seal. Each verifies every response, so the file holds only what a phone accepts.
func TestOwnExchangesAreUnchanged(t *testing.T) {
	var cases []vectors.Case[any, any]
	record := func(op string, request, response []byte) {
		cases = append(cases, vectors.Case[any, any]{
			Name: fmt.Sprint(len(cases), "-", op), Input: vectors.Hex(request), Expect: vectors.Hex(response),
		})
	}
	log := kttest.New(kt.Ed25519, 1, window)
	log.Put([]byte("bob"), []byte("another's key"))
	log.Advance(5, window/16)
	owner, contact := newUser(log), newUser(log)
	owner.record, contact.record = record, record

	check(t, owner.own(kt.Optional[kt.Position]{}))
	must(owner.update(list("first", "second")))
	must(contact.lookUp())
	log.Advance(6, window/4)
	check(t, contact.watch())
	check(t, owner.monitor())
	log.Put(alice, []byte("from another device"))
	log.Advance(1, window/4)
	must(owner.recap())
	must(contact.search(kt.Some[kt.Version](0)))
	log.Advance(5, window/4)
	owner.seal()
	must(owner.close())

	vectors.Pin(t, "exchanges", cases)
}
