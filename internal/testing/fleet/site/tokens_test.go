package site

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/transport/token"
)

func TestGeneratorsThatStartApartShareTheirEdgesToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		minter := token.NewMinter([32]byte{1}, token.Policy{})
		mint := func(a Access) string { return minter.Edge(a.lookupLife(), lookupRate) }
		first := mint(Access{})
		time.Sleep(time.Second)
		if mint(Access{Index: 1}) != first {
			t.Error("a generator that started a second later has another token")
		}
		if mint(Access{OwnToken: true}) == first {
			t.Error("a generator that asked for its own token has the others'")
		}
	})
}
