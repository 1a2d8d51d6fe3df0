package epoch

// Origin is the way by which a value reached a log, if its opening is stamped with that.
type Origin uint8

// The origins. A device chooses its own opening, so only the others can be stamped.
const (
	Unstamped Origin = iota
	Published        // by a row of the account service
	Imported
)
