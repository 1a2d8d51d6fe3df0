# A feed needed one whole cell

The find bedrock/01, class 2, of the bedrock tester, a model.

**How it showed.** A log had 17 lookup servers, and one replica was killed in each of its three cells. Every partition kept two voters, and the log went on signing. But every lookup server stayed at its head,
so updates and `Monitor` were refused, and after a lease none was ready. A follower that is cut more coarsely than the cells above it stalled in the same way.

**Cause.** A source of the feed was a sequencer or a whole cell, and beyond 16 lookup servers only cells. [The fix of record/08](replicas-copied-a-stale-donor.md) had mended that for a load, and not for what comes after.

**Fix.** A server that does not vote has one more source, which it tries last: the best holder of each range, chosen as for a load. It stays with those while they bring progress, and probes its own cell beside the pulls.

**The argument.** The parts are joined as those of one cell are, only while their epochs' headers are equal. Each head is still checked against its signature and the server's own state. Voting replicas are not changed.
If the best holders are all of one cell, that has just been tried, and the source is passed over.

**What we weighed.** Falling back on the sequencers is one line, but all the servers would turn to them at once, which the limit of 16 is there to prevent. Going back to the first cell every five seconds, as
from another cell, would wait for each silent replica again every time.

**Test.** `TestServersFollowTheLogWhileEachCellLacksAReplica` fails without the fix, with replicas that are killed and that are cut off. The tester's script passes.

**Cost.** None while some cell is whole and the log advances. While it stalls, each round of a server's sources also asks those cells' replicas for their state. Not measured.


## What its tester found

The capstone tester, a model, reviewed the fix and showed two regressions on real processes. Both are class 2, and were in no release. It wrote the mend, and the lead, a model, read it.

- **capstone/01.** A follower whose four upstreams all lacked the same range no longer turned to the voters after 30 s. The new survey counted any replica that answered as a sign of life. A cell now counts only if its holders answer, as in a pull.
- **capstone/02.** A follower panicked if a re-cut shrank its range during that survey. The patchwork was made for the new range, and the pull asked it for the old. The caller now names the range.

The tester's scripts fail without the mend, in 3 of 3 and 4 of 4 runs, and pass with it. It costs nothing.

`TestAFollowerTurnsToTheVotersIfItsUpstreamsAllLackOneRange` shows the first. Its first form killed the replicas, and failed with the mend and before the first fix too. By reading, the simulation's refused connection wraps an `api.Error`, and so passes for an answer.
The tester's script kills real processes, and passes. So the test cuts the power, and the simulation keeps that flaw.

**The panic has no test in the project.** In the simulation, 34 timings of a re-cut did not reach it.

The tester also argued, and did not run, that the first stall remains if a replica in each cell answers for its state but cannot deliver its feed.
