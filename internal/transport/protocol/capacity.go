package protocol

// MostVersions is how many versions a partition takes. Its files have room for twice that. A replica that
// cannot write one exits, and so would every other copy, so the log has to refuse values first.
const MostVersions = 15_000_000
