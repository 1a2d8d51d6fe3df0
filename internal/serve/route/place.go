package route

import "keyferry.example/keyferry/api"

// obstacle is what keeps this server from answering a query.
type obstacle uint8

const (
	none     obstacle = iota
	notHeld           // the query needs data that the layout gives to others, or that this server has dropped
	headless          // the server is loading, or lacks the auditor's heads
	late              // the query needs a head that exists, and that this server has not reached
	lacking           // the query needs history or erasures that no lookup server can get just now
)

// situation is all that placing a query depends on.
type situation struct {
	obstacle     obstacle
	lookupServer bool // this server is one
	passedOn     bool // another server sent the query here, and will try elsewhere itself
	direct       bool // an edge sent the query here, and will try another lookup server itself
	writes       bool
}

// placing is where a query is answered.
type placing uint8

const (
	here          placing = iota
	lookupServers         // the others that hold its label, or else its replicas if none of those can answer
	replicas              // those that hold its label
	refuse
)

// place decides where a query is answered. A query is passed on at most once, so it cannot go round in a circle.
func place(s situation) placing {
	switch {
	case s.obstacle == none:
		return here
	case s.passedOn, !s.lookupServer && s.obstacle != notHeld:
		return refuse
	case !s.lookupServer, s.writes, s.obstacle == lacking:
		return replicas
	case s.direct:
		return refuse
	default:
		return lookupServers
	}
}

// obstacleIn returns the obstacle that a refusal by this server shows, if any. The server may have stopped
// holding the query meanwhile. Only a lone lookup is worth passing on for being late: a batch's head is its own.
func obstacleIn(refusal error, stillHeld, loneLookup bool) obstacle {
	switch reason := api.ReasonOf(refusal); {
	case reason == api.NotHeld && stillHeld:
		return lacking
	case reason == api.NotHeld:
		return notHeld
	case loneLookup && api.Is(refusal, api.Behind):
		return late
	default:
		return none
	}
}
