package api

// The operations of the registrar, which counts devices towards a log's retirement.
// They travel like a replica's, with a lookup token. Their bodies are defined in package receipt.
const (
	// OpStatement hands in a receipt.Statement. The empty reply means that it is on disk, and
	// repeating it changes nothing. A device that is in no cohort is refused as Forbidden.
	OpStatement Op = "statement"
	// OpStanding answers a receipt.Inquiry with a receipt.Membership for each of a device's cohorts.
	OpStanding Op = "standing"
)

// RegistrarOps lists the registrar's operations.
var RegistrarOps = []Op{OpStatement, OpStanding}
