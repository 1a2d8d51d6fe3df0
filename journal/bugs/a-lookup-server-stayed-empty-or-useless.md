# A lookup server stayed empty, passed nothing on while loading, and lost its copy with its donor

N23, class 2, known from the journal (`a-full-server.md` and `loading-all-at-once.md`). We showed each part in the simulation.

**It stayed empty.** A server that had outgrown its memory was hollow until it was restarted. It now remembers the budget and the share that did not fit, and loads again when either improves.
`TestAFullLookupServerLoadsAgainOnceItHasMoreMemory` also checks that it does not keep trying.

**It passed nothing on while it loaded.** Phones know only the lookup servers, so restarting them all was an outage of minutes. That matters more now, since they all hear of more memory together. A loading server checks the request against its token,
and relays it to a server that chooses the head. A batch goes whole to one replica. At most 64 are under way, and the gateway still takes only ten new connections a second. So a small directory is served in full, and a large one in part, without starving the replicas that the
servers load from. The server that answers holds the lease, and the relay adds no state, so it cannot make an answer wrong. `TestLookupServersInAnyStateGetEveryRequestAnswered` shows it.

**A donor's death cost the whole copy.** Each partition now comes from the next cell's holder once its donor has failed. The leaves are checked against the signed head as before. No root would show a missing record,
so a stand-in must first show that it has reached the size of the copy. `TestALoadGoesOnFromAnotherCellWhenItsDonorDies` shows it. A donor that is silent still takes a minute to give up.

## Leads about audited logs

Two leads said that a server refuses for up to half a second after a restart, and that with a short period it may refuse before `max_auditor_lag` is up, having dropped the entry that the auditor's head ends with. In both it lacks a usable head of the auditor's.
A lookup server now relays then too, which `TestALookupServerThatLacksTheAuditorsHeadsPassesRequestsOn` shows by withholding the heads. We did not run a log of the 524,288 entries that the second needs.
A replica in that half second is not yet ready, and its phones go to another, so we left it.

None of this costs a serving node more than two checks a request, which we did not measure.
