# A fast move outruns lookup servers

**Open.** It is K27, which a model found while it measured [the ceiling](../a-ceiling-for-the-fence.md).

We repeated that measurement: 200,000 labels at `--move-rate 40000`, with three shared lookup servers on one core, the rest on four, and 200 lookups a second.

| Seed | Lookups missed, of about 7,500; the move, s | With both logs' epochs added up |
| --- | --- | --- |
| 41 | 17; 29 | 4; 36 |
| 42 | 0; 35 | 2; 33 |
| 43 | 1; 30 | 0; 30 |

**The earlier guess was wrong, or is outdated.** In the worst run the misses came at the move's greatest pace, and none in its first ten seconds. In another, the last slow lookups had spent 310 to 340 ms neither at the gate nor on peers, which fits the wait for a head that their server lacked.

**Tried.** The ceiling allows each log three quarters of a period, although one process serves both. We had it add the two. That showed no clear gain, and would slow the move on servers with several cores, so we dropped it.

`migrate start --rate` bounds the pace. No test shows this, since it depends on the servers' speed.
