package write

import (
	"crypto/hmac"
	"crypto/sha256"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// stampAt is where the stamp starts in an opening. The bytes before it are random.
const stampAt = len(kt.Opening{}) - 4

// StampKey stamps openings with their origin, which thus takes no room and goes when the value is erased. To
// anybody without the key a stamped opening looks random, so a device can only guess at one: once in 2^31 saved updates.
// See journal/who-wrote-a-version.md.
type StampKey []byte

// Open gives a stored value an opening that says its origin.
func (k StampKey) Open(origin epoch.Origin, value []byte) []epoch.OpenedValue {
	opened := Open(value)
	opened[0].Opening = k.stamped(origin, opened[0].Opening)
	return opened
}

// Origin returns what an opening was stamped with.
func (k StampKey) Origin(opening kt.Opening) epoch.Origin {
	for _, origin := range []epoch.Origin{epoch.Published, epoch.Imported} {
		if k.stamped(origin, opening) == opening {
			return origin
		}
	}
	return epoch.Unstamped
}

func (k StampKey) stamped(origin epoch.Origin, opening kt.Opening) kt.Opening {
	mac := hmac.New(sha256.New, k)
	mac.Write(append(opening[:stampAt:stampAt], byte(origin)))
	copy(opening[stampAt:], mac.Sum(nil))
	return opening
}
