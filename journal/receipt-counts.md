# A receipt that counts who did finish

## The problem

A cohort was all or nothing. Among 110 million devices every cohort has one that never returns, so every
cohort was excepted, and an excepted cohort held no statement. A receipt for a log that 99% of phones had
closed looked just like one for a log that none had. Smaller cohorts could not help, since a receipt had to
fit in one 64 KiB value, which allowed 128.

## What an exception commits to

| Option | Why, or why not |
| --- | --- |
| A count that the operator signs | Nobody can check it. Not built. |
| One tree over the roster, with an empty leaf for each absent device | It would prove absence as well. But the tree is as large as the roster however few closed, and needs a second file format. Not built. |
| A count, and a tree over only the statements that arrived | Chosen. It is a finished cohort's tree and file with fewer rows, and a verifier merges it with the roster in one pass. |

So "you are not counted" has no proof. That is the worst answer that a phone can get, and the published
folder settles it. The operator's signature does not cover the count: each statement proves itself, and the
exception is signed months before the count is known.

## Naming the set again

A finished cohort cannot change, but an excepted one goes on taking statements after its receipt. The registrar
must still rebuild exactly the counted set, from an empty disk too, and its draft commits it to nothing.

Storing a bitmap of the set would take 14 MB more in the logs. It is not needed. The journal already takes
statements in the order of the logs' series, so the set is always the first `closed` distinct ones, and the
receipt has that number. The root is compared before any proof is served.

One case breaks the order: a damaged record is fetched again and lands at the journal's end, behind later
statements. The registrar then says that it should be started on an empty folder.

## Past 128 cohorts

Spreading a receipt over several public labels would have made every phone download all of it, and a seal
copy an unknown number of records. Instead the log records two roots, and the registrar proves a phone's own
cohort against them. The whole receipt, 1.7 MB at most, goes into a series first, because an empty registrar
needs it after the retiring log has gone.

A receipt that the first format can express still uses it, so those of 0.2.0 keep their bytes. The price of the new one is
that `Standing` in an app of 0.2.0 calls it malformed. A second record beside one in the old format would have avoided
that up to 128 cohorts, but two records are two chances to crash in between, and code that exists only for old programs.

A statement names no cohort, and looking in one roster took 11 µs, so 4,096 would take 45 ms. Each roster now has
a Bloom filter of 16 bits a key. With one roster of 110 million, a miss took 0.7 µs, making up the key included. The limit of
4,096 is a judgement: each cohort keeps three files open, and each enrolment waits for two heads and rewrites
the manifest. The most that we ran is 260, in the simulator.

## The wave

The aim is 2 million statements in 120 s, and the [last run](registrar-in-the-log.md#waiting-for-a-head) took 135 s. A connection
gets at most one answer for each head. A process could open 20,000 files, so with 19,000 connections nothing can beat 105 s, and
every statement that misses a head adds to that.

Our first guess was the batcher. It had one write under way, so whoever missed that waited a whole period more.
Letting writes overlap changed almost nothing. The metrics then showed that every refusal came from the admission gate,
and none from the registrar. A head answers thousands at once, their next requests arrive together, and a
statement had only a lookup's 500 ms to get through. It now has an update's 2 s. Only then did the overlap pay.

| Patience at the gate | Writes | 2 million took | Refused and repeated | p99 wait | Load average at start and end |
| --- | --- | ---: | ---: | ---: | --- |
| 500 ms | one at a time, as in `229a804` | 169 s | 167,317 | 4.2 s | 38, 54 |
| 500 ms | overlapping, `9c7da8f` | 166 s | 418,251 | 5.9 s | 39, 45 |
| 2 s | overlapping | 130 s | 0 | 2.1 s | 39, 28 |
| 2 s | one at a time | 154 s | 0 | 2.8 s | 28, about 66 |
| 2 s | overlapping, chosen | 131 s | 0 | 2.3 s | 28, 66 |

Each row is one run of `BenchmarkWave` on a shared 32-core AMD EPYC. Only the last two ran side by side, so only they
compare fairly. The 135 s came from another sender on another day, and the first row is that registrar's batcher and gate today.

Overlapping writes guess their numbers in the series, and count only if every earlier write landed. Otherwise a
statement could be acknowledged beyond a gap, where no reader looks. A test has them overtake each other, fail and meet a seal.

[retirement.md](figures-from-the-readmes.md#the-registrar) has the figures for 110 million devices.
