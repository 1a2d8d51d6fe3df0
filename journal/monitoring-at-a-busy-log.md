# Monitoring at a busy log

## The problem

From about half of the move, in a run at full size, the eleven lookup servers were 87% busy. Of 1,270 daily monitors a second almost none finished, and 200,000 came to wait.
One server's metrics, ten seconds apart, showed two requests in three refused, and 1,300 proofs a second answered all the same. We guessed that each request is a lottery,
that a call needs many wins, and that the app's next call throws them away.

**That guess was wrong for the fleet's phones, and the backlog is not fixed.** It does hold for calls with a time limit, which the fleet's daily phones do not make.

## What refusals cost a phone

`client/postponed_test.go` refuses two in three, with a `RetryAfter` of 2 to 15 s. The phone owns a label that has moved, watches eight contacts, and repeats `Monitor` until that succeeds.
The figures are the questions answered, as means of 20 seeds, from an earlier form of that test. The client's own jitter is not seeded, and moved one mean by a quarter.

| What is refused | Deadline | A daily phone in the move | A sleeper after the seal |
| --- | --- | ---: | ---: |
| Nothing | | 30 | 22 |
| Whole requests | None | 31, in 1.25 calls and 88 s | 22, in 1.05 calls and 49 s |
| The parts about users' labels | None | 38 | 34 |
| Any part, the seal's too | None | 90 | 56 |
| Whole requests | 60 s | 42 and 44 | 24 and 25 |
| The parts about users' labels | 60 s | 108 and 141 | 72 and 74 |
| The same | 30 s | 231 | 104 |
| Any part, the seal's too | 60 s | 2,900, and most were stopped at 300 calls | 533 |

A call with no deadline already keeps its answers, and waits for two minutes at each round trip. It needs only three or four requests. It is slow, since those go in turn.

## What the server's metrics say

We have one server and one sample, so this is inference.

- **The sample was not typical.** The server answered 1,290 batches and other requests of monitoring a second. Its share of the arrivals needs about 400. It used 5.3 of its 8 cores.
- **Little was refused in part** by that server: its scheduler refused monitoring 25,840 times, and 25,410 of those were whole requests.
- **Earlier, monitoring waited for turns that never came.** In the sample, the waits for turns (12,748 s) match the answered requests' times, so the refusals were immediate.
  Since the start they exceed those by 459,000 s. That is about 300,000 requests, of 443,000 refused, that each waited the whole 1.5 s.
- **Other bulk work had starved too.** Syncs go before monitoring. 9,104 had been refused, and none was in the sample.

While lookups wait at the gate, all bulk work keeps a quarter of one core, however many the server has. While they are in arrears it keeps a 32nd.
Daily monitoring needs about 0.17 of a core, at 0.44 ms a request, and the classes before it took 0.5 in the sample. So a server whose gate seldom clears cannot keep up, with no work wasted.
We have not reproduced that on a server of eight cores. The next run should sample `keyferry_admission_turn_seconds_total` on every server throughout the move.

## Options

| Option | Verdict |
| --- | --- |
| A limited call waits out postponements until it ends, and not for a third of its time | Built, committed and taken back. With parts refused and 30 s, it took 131 answers against 231, and with 60 s, 86 against 108. But a sleeper's anonymous request waits for the log's other monitoring, so a log could keep it from being sent (`journal/a-crowd-of-owners.md`). |
| Bulk work keeps a quarter of each core | Not built. It has overloaded lookups before (`journal/lookups-beside-a-wave.md`). |
| Monitoring keeps its usual rate, as short work does at the gate | Not built, and what we would try first. The scheduler remembers the time that monitoring took each second with no standing queue, and `Turn.Yield` and `dispatch` keep that much for it. A crowd still gets only today's part. It would cost lookups about 2% of this server, so it needs a measurement of their p99. |
| Cheaper lookups in a move, or more servers | The servers were past the 70% for which the overload drill sizes them. |
| A paused pass stores which owned labels and records it has monitored, as it does contacts | Not built. It is the fix for limited calls: the next would repeat only the searches that make `Report.Owned` current. It changes when a phone checks, so it needs a review and the search for dishonest logs. |

The last has since been built, [in memory only](bugs/short-calls-repeated-a-busy-logs-work.md).
