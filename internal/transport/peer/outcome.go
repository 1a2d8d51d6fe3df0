package peer

import "keyferry.example/keyferry/api"

// OutcomeOf returns what a call's error shows of the peer.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return Answered
	}
	if api.IsLeaderless(err) { // most likely all its peers are
		return Busy
	}
	if api.ReasonOf(err) == api.TurnedAway { // its open connections may well work
		return Busy
	}
	switch api.AsError(err).Code {
	case api.Unavailable, api.Halted:
		return Failed
	case api.Overloaded, api.Behind:
		return Busy
	default:
		return Answered
	}
}
