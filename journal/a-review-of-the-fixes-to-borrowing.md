# A review of the fixes to borrowing

This reviews the fixes in [the review of borrowed records](a-review-of-borrowed-records.md), and the two that keep monitoring off dead servers.

## Found and mended

An edge's monitoring passes over the servers that it takes for dead, by listing them as tried. They were listed after the server that had just failed.
If every server was on the list, as after an outage, the choice returned to the one that was tried longest ago, which was the one that had just failed.
So both attempts of every request for a label went to the same dead server, while seven others were up. The servers that are passed over now come first in the list.

## Found and left

- **Monitoring never probes.** Only an edge's other requests clear a server's failure. After an outage, an edge that carried nothing but monitoring
  sent 60 of 60 requests to the first server that answered. Probing would bring back the ten-second waits. If the first two servers in a label's order stay dead, its monitoring fails until another request finds a live one.
- **By reading:** a holder whose failure is old counts as up, so its tier keeps a call. The choice within the tier may then prefer the other holder, which is hung. Tiers that spill usually leave first.

## What held, by reading

- **The late server.** The view from the second wait is used as one from the first, and the lease decides afterwards. Giving up the read index ends no other caller's wait.
- **The checked loan.** A user's value cannot parse as a tombstone, and a record that is out of date has a leaf for its next version.
- **A server that is late for a real seal.** Phones send a closing only in a batch, which the new refusal does not touch. A lone one gets `behind`, which is temporary.
- **Second opinions.** Each free attempt follows a new objection, and there are at most two.

Twelve fresh seeds each, from 78917300, passed in the main, slow lookup server, thawed, frozen, lookup, leaderless, edge, region, fast leader and erasure simulations.
Those ran before the fix. Nothing was tried on real processes.
