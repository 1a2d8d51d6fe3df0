# Seeds and second readings after the voucher

| Tests | Commit | Seeds from | Run | Failed |
| --- | --- | --- | ---: | ---: |
| Every kind of fault | 6cde6088 | 21000000 | 114 | 0 |
| Every kind of fault | 9e10a55c | 21001000 | 151 | 1 |
| `TestSeeds` | 616137cf | 21100000 | 3,973 | 0 |
| `TestCloneSeeds` and `TestWitnessSeeds` | 616137cf | 21200000 | 242 | 0 |

With the earlier runs, that is about 6,000 of the 20,000 plain seeds that we want, and about 765 of the 1,000 with every fault.

The failure was seed 21001131 of `TestErasureSeeds`, and the fault was the harness's. A witness left the layout while a sequencer was cut off from it, so that link was never mended.
The witness was later put back, and the log rightly waited for it. The seed passes on the same commit once the harness mends every link that it cut.

A model that had not written them read 57b82ff5 and 52b9899b, and found no fault. In the first, a leader that fails before it heeds an objection has halted or been deposed, and its copy of the operator's word goes with it.
The second only lifts a bound on pace, and values of up to 4 KiB still fit the bytes that the bound allowed.
