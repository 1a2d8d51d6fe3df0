package sequencer

import (
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A new log's folder looks the same years later, when the log has run and every other disk has been emptied.
// So its first start needs the operator's word like any cold start. Creating the log gives that word, for a limited time.

// FirstStartLimit is how long after its creation a log may start without the operator's further word.
const FirstStartLimit = time.Hour

var createdFile = durable.File{Name: "created", Magic: "keyferry created 1\n"}

// creation is the content of createdFile.
type creation kt.Timestamp

func (t *creation) Code(c *wire.Codec) { wire.Uint(c, t) }

// justCreated reports whether the log in a folder was created within FirstStartLimit of a time.
func justCreated(disk host.Disk, now time.Time) bool {
	var at creation
	return createdFile.Load(disk, &at) == nil && now.Sub(time.UnixMilli(int64(at))).Abs() <= FirstStartLimit
}
