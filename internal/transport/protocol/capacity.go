package protocol

// MostVersions is how many versions a partition takes. Its files set no limit, but a partition lies whole on one
// machine, and at this size takes half a terabyte. A log that is larger needs more partitions.
const MostVersions = 1_000_000_000
