# Servers kept the leases of a halted log

The tester of quorums, a model, found this (quorum/02). For up to a lease after a halt, contacts got a revoked key as current.

**Cause.** A halt only forbade stand-ins. The leases stayed, and calls other than a renewal discarded the news.

**Fix.** A server drops every lease when any call to the leader is refused as halted, and ignores a grant that it asked for before that.
A closed log gives that refusal to renewals and to reports of a head that stands still.

**Cost.** Lookups stop within a few periods of a closure, and no longer at the end of the lease.

**Test.** `TestServersGiveUpTheirLeasesWhenTheLogEnds`. It was not run without the fix. The case was not rerun, and nobody has reviewed this.
