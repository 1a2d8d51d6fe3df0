# The promises of 0.7.0, checked from outside

A model that wrote none of the code recorded what real clients sent and got while real processes failed under load, and held each record to the promises.
**No run found a wrong answer, a lost update or a fork.** One found a needless refusal, which is mended.

The checker grew from [the first outside check](independent-check.md), and last ran on 0.6.1. [`cases/promises.patch`](cases/promises.patch) ports and extends it: apply that to a copy with `patch -p1`, make `rig.py` executable, and read its README.
All runs shared five cores of one busy machine. A log had about 12,000 labels and a few hundred calls a second, so this says nothing about scale.

## What is promised, and what was done to it

P1 to P5 are [the brief's promises](../docs/architecture.md#the-five-promises). Every run holds every answer to them.
[The earlier list](promises.md) has the manual's other promises, and the checker keeps its rules for erasure, recovery, publishing, monitoring and tokens. These are new in this release:

| Promise | Trial | Result |
| --- | --- | --- |
| A server that borrows a record never gives a moved label's old value (ea952833). | Lookup servers were added and removed 42 times in moves, with pauses, and feeds up to 0.45 s late. Each server was asked as soon as a voter showed a tombstone. | Holds in 450,000 calls, of which 204 met an unapplied epoch with a borrowed label. With the share ignored, one short run gave 97 old values. |
| `reseed` keeps a head that only a witness or a follower has (47446743). | 28 reseeds behind a head that few nodes got. Holders and a witness were emptied, and the command and the new leaders were killed. | Holds. 19 seeds had a foretold head, and three of those were final heads. Some had a signer, lookup cells or the hybrid suite. |
| No pause or clock breaks P3. | Servers were frozen and cut off 12 times, for 33 to 68 s, beside a move. They thawed with both clocks stopped, and so did the phones that asked them. Meanwhile sequencers were lost, a log was reseeded, a server was removed, or the leader froze too. | Holds. |
| A server that is wrongly declared off refuses while the phone's clock is right. | Two of those freezes | Holds. With the phone's clock stopped too it gave 170 old values, as the manual admits. |
| A thawed server shows no value by its version. | Nine of those freezes | Holds. |
| Lookup cells keep P1 to P5. | Moves with kills, pauses, empty and old disks, power cuts, resharding and erasures. Replicas began and ceased to use stripes at random. | Holds. |
| A frozen label is moved out of turn, and is never current in both logs. | About 300 such labels, under faults | Holds. |
| A slow, hung, failing or wrong signer loses nothing. | In one region or all, also while leaders died. The signer recorded each head that it signed, even if no node got the signature. | Holds. No size had two roots, and the heads were proved against their log's last. |
| A recovery needs none of a lost signer's keys. | Both logs' keys were destroyed in a move. | Holds. |
| A cluster of 0.6.1 rolls to this release in a move. | Four rolls with faults and phones of 0.6.1, through the seal and the retirement. In three, the edges and publishers stayed at 0.6.1. | Holds. |
| `receipt record` waits for 90% of the devices. A revived key is an error. | In the later retirements and recoveries | Both hold. |

The trials of clocks, late feeds and stripes used a build with a few dials, which `rig.py` adds by an overlay. It also reports the rare cases, which is how we know that they were met.

## The runs

Seeds were from 101,000,001 to 101,000,204. Each clean record of the main checker was also damaged once for each of 11 to 30 rules, and the checker noticed every time.

| Commit | Clean runs | Calls | Faults |
| --- | ---: | ---: | ---: |
| d549fd60 | 11 | 583,236 | 188 |
| fe96e4c2, with the fix below | 7 | 663,906 | 129 |
| cba7dd81 | 20 | 1,143,820 | 392 |
| 6597a051 | 6 | 432,314 | 163 |
| f49b7343 | 5 | 334,525 | 133 |

Another 21 runs, with 1.1 million calls, failed or did not finish. Their records were judged too.

| Runs | Why |
| ---: | --- |
| 2 | They were the controls, which must fail. |
| 2 | The move stopped for the bug below. |
| 3 | A log waited for `vouch` after witnesses restarted, which the old rules forbade and the manual now describes. We changed one rule, and gave `rolling` three witnesses. |
| 2 | Our stand-in for `Update` took a fresh base when it repeated a call, and so overwrote a later value. Both seeds pass with `Replace` and a stored base. |
| 7 | The checker's operator had a wrong flag, or lacked one of the changelog's upgrade steps. |
| 2 | `recover` rightly refused copies that were incomplete. |
| 2 | `rest` and `rollback` are outdated. The first expects a move to pass a silent server, and the second a way back for sequencers. |
| 1 | The move crawled behind our late feeds, as it should. |

## What was found

**`migrate resume --is-off` refused a removed server** as an unknown name until the move was already waiting for it. So an operator who followed the runbook at once was refused, and the move stopped later.
It also refused a removed shared lookup server under its own name. cba7dd81 mends both. `TestARemovedServerCanBeDeclaredOffBeforeAMoveWaitsForIt` has the first, and only real processes have tried the second.

These are not mended:

- If `reseed` runs while the voters are still starting, it exits with 1, says that the nodes "show only 0", and names `recover` as the last resort. A second later it succeeds. We saw that four times.
- By reading, `migrate resume --is-off` before any move does declare the server off, but then fails because there is no move.

The runs met two promises that are weaker than in 0.6.1, and the changelog has both. A restart of half or more of a log's witnesses stops updates until the operator vouches. A dead server stops a move until it returns or is declared off.

## Not checked

- Commits after f49b7343. Most of the older scenarios ran once, on cba7dd81 or before.
- The two races that ea952833 closed. The trial shows that the share is heeded, but not that a share changed between a pull and its check.
- A reseed against a witness that holds another branch's head, which only a simulated test has.
- Frozen clocks on servers of 0.6.1 during a roll, clones, and Go's own timers, which the dials do not stop.
- Stripes that begin because memory is short, trail caches that evict, real Vault or PKCS#11, and a server that starts while its signer is away.
- Repeated erasures under one reference, retention in backups, buckets, the wrappers and overload. The scenarios `avail` and `upgrade`, and `probes.py`, were not ported.
