package api

import "time"

// ErrLeaderless refuses a lookup that needs the log's leader, which the server lost no more than ElectionLimit ago.
// Another is probably being elected, so a client should keep asking for that long.
var ErrLeaderless = Leaderless.Refusal("")

// ElectionLimit is how long an election is waited out.
const ElectionLimit = 5 * time.Second

// IsLeaderless recognises ErrLeaderless, from a server too.
func IsLeaderless(err error) bool { return ReasonOf(err) == Leaderless }
