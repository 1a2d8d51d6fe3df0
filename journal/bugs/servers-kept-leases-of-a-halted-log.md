# Servers kept the leases of a halted log

The tester of quorums, a model, found this (quorum/02). For up to a lease after a halt, contacts got a revoked key as current.

**Cause.** A halt only forbade stand-ins. The leases stayed, and calls other than a renewal discarded the news.

**Fix.** A server drops every lease when any call to the leader is refused as halted, and ignores a grant that it asked for before that.
A closed log gives that refusal to renewals and to reports of a head that stands still.

**Cost.** Lookups stop within a few periods of a closure, and no longer at the end of the lease.

**Test.** `TestServersGiveUpTheirLeasesWhenTheLogEnds`. It fails without the fix, and the case passes.

**A wrong guess.** We expected the servers to fail `/readyz` too. They rightly pass it, since no peer is better off and they still prove the past.
