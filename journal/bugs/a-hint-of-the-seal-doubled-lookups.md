# For five seconds after a seal, each lookup cost two searches

**Found** by the load tester, a model: load/03, which is K7. Busy servers refused up to half of all lookups for five seconds, with or without a wave.

**Cause.** During `seal.RecordTime` the old log still proves tombstones. Its replies said that it was sealed, so each phone searched for the seal as well. Edges could have answered those searches, but the seal's source was bulk work, which a full server puts last.

**Fix.** A holder leaves the hint out of a tombstone that it gives to a crossing phone. That is safe: the hint is unsigned, so no check rests on it, and a tombstone sends the phone to the next log at any head. Every other answer keeps the hint. The source is served as urgently as a top.

**Test.** `TestATombstoneThatIsGivenToACrossingPhoneHasNoHintOfTheSeal` failed without the fix. The case passed once on four cores, with no miss among 70,000, though the mean wait reached 197 ms. This has not run on separate machines.

**Cost.** A phone that looks a label up in those five seconds learns of the seal at its next lookup.

## That fixed only a part

Run again later, **the case failed three times of three,** with 3,873 to 6,209 of 70,000 lookups missed, and 30% in the worst second. One of those runs was of ab689a6d, so no later change caused it. They had reserved cores, on a machine whose others were full.

The old log's searches no longer rise. But with a tenth to spare, the servers answered 5 to 20% fewer searches in those seconds, and their queues had begun to grow during the seal itself.
In a run in which the case's gauge happened to give them 0.77 of a core in place of 0.64, and one sleeper returned, nothing was refused.
One profile of 4 s put the further time in proofs of the past, which is probably daily monitors closing the log, and in VRF proofs. The seal's source also took a third of a core for a second.

Lookups get much cheaper once `RecordTime` ends. Servers and edges could end it as soon as they see the next log's record, which takes a second or two.

## The other two causes

In the fourth part we sampled the servers twice a second. The mean wait jumped from 22 to 185 ms while the first edge fetched the seal's source, before any sleeper had returned. The refusals began with the sleepers, and ended with `RecordTime`.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| The source took a system call for each of up to 131,072 entries, and emptied the log tree's cache. | It reads 4,096 at once, past the cache. | `TestTheSealsSourceTakesFewReads` |
| Sleepers return once the next log has the record. For over three more seconds, the old log also proved every lookup's tombstone. | A sealed server asks for that record every 100 ms, and then answers with the seal. An edge does so once a server has. Five seconds is now only the limit. | `TestLookupsLeaveASealedLogAloneOnceItsFinalHeadIsRecorded` |

No check of a phone's has changed. It takes the seal only with the record, and otherwise searches for the tombstone, so a server that is too early costs it only time.

| Code | Script | Servers' cores | Missed, of 70,000 |
| --- | --- | --- | --- |
| 78147ef2 | The case | 0.63 | 0, though the servers refused 235 |
| 78147ef2 | A copy that samples twice a second, and starts from a saved cluster | 0.55 | 2,267 |
| Both fixes | That copy | 0.53; 0.52 | 0; 0 |
| aa52fee3 | The case | 0.72; 0.80; 0.71 | 0; 0; 0. The last run replaced the void one below. |
| aa52fee3 | The case | 0.69 | **No verdict.** It missed 1,455 before the seal, which voids a run, and 8,403 around it. |

The case gauges the servers' share afresh in each run, and the machine's other cores were busy. Since the old code also passed once, the copy's runs are the better evidence. We did not run either fix alone, or on separate machines.

**Cost.** Each server of a sealed log makes ten small calls a second to the next, for at most five seconds. Lookups still queue while the sleepers prove the seal, with a mean wait of up to 172 ms.
