package api

// The operations that only an edge makes of a log's servers. They need a token with the scope "edge".
const (
	// OpRoutes asks which servers hold which labels, and which tokens they accept.
	OpRoutes Op = "routes"
	// OpSealSource asks a sealed log for all that it reads to prove its seal to phones with recent heads.
	// Its body is the search for the seal by the phone with the oldest of those heads.
	OpSealSource Op = "seal-source"
)

// ServerOps lists every operation of a replica or a lookup server: the phones', and the edges'.
var ServerOps = append([]Op{OpRoutes, OpSealSource}, Ops...)

// ErrNotEdge refuses an edge's operation to any other token.
var ErrNotEdge = Errorf(Forbidden, "this operation needs a token with the scope edge")
