# A load in which each phone has its own state

## The problem

The generator of 0.2.0 spared the servers work that real phones cause. Nineteen of its twenty phones shared one memory of
tombstones, so after the first lookup of a moved label hardly any asked the old log again. And its phones asked every ten seconds, so
every head that they held was recent. We knew both from reading it: no run could have shown them.

It had two more faults. An account counted as busy only once its update had started, so a generator that lagged could queue
dozens of updates on one label. That very likely explains [the p99 of 71 s](full-size-again.md) that we could not, though we have not run that case again.
And a shard began its final check as soon as its own part was over, which changed the load on the shards that were still being measured.

## Where the heads come from

A shard cannot keep a day's worth of phones: it would need a day to age them. It keeps states instead, and each lookup is made by a clone that is thrown away.

| Option | Why, or why not |
| --- | --- |
| Keep the state that each lookup ends with, by its second | Not built. It gives nothing older than the run. |
| Run a phone at all 86,400 heads of the last day | Not built. At the pace below it would take about a minute before every run. |
| Run one at 4,096 drawn heads, and then at one head a second | Chosen. A log with a head a second gave 2,085 distinct heads, in 1.6 s. |

Each shard draws its own heads, so the servers meet more than any one shard holds. That is still fewer than all, and a server that cached by the
phone's head would gain a little from it.

"Seconds to a day" names no distribution. We made every order of magnitude equally likely, from 2 s to a day. A uniform age would have had
almost no phone that is seconds behind.

## The successor

We had not foreseen that a phone with an old head does not know the new log either. When the move itself published the successor,
nearly half of the lookups of moved labels would first have fetched that record. But an operator must publish it a monitoring window before the
seal, and phones learn of it as they monitor. So the generated past has the record eight days before its end. An operator who starts
a move without such notice has a heavier load than the one we measure.

## What a remembered tombstone costs

A phone searches again for a remembered tombstone when it monitors, about once a day. In a move of twenty minutes almost none of those
searches would fall due, so we charge more than that: a phone that knows the tombstone asks the old log with the chance that a day's search
fell due while it was offline. That is 9.4% of them. With every label moved, 66% of lookups asked both logs in a run of 18 s, where the
shares alone give 55%. The rest were for labels whose tombstone the generator had not met yet, which errs on the heavy side.

## 0.2.0 on this load

Commit a41c292 is release 0.2.0 with this load and no other change to the servers. Each row is one run of
`drill move --scale 0.002 --heads 4000000 --lookups 4000 --updates 60 --calm 5s --move-rate 3000 --compact --seed 7`, with no lookup servers.
The machine had 32 cores and much other work, so the waits say nothing, and the cores are rough.

| Servers | Load | Server cores | Bytes a lookup | Missed |
| --- | --- | ---: | ---: | ---: |
| 0.2.0 | 0.2.0's | 4.76 | 2,376 | 0 |
| 0.2.0 | This one | 5.68 | 2,279 | 0 |
| 8c9a985 | This one | 4.67 | 7,467 | 0 |

In the last row 28% of lookups asked both logs, over the whole move. Its bytes are higher because answers are no longer packed against what a connection has carried.

## Holding the load

Shards share no memory and no port. A fixed length for the run would waste scarce machine time or cut a wave short, so each shard keeps saving "busy until"
under a label of its own in the directory under test, and ends its load when no such time lies ahead. Two shards that were told to
run for 5 s and 15 s ran for 16.05 and 16.01.

## The generator's own cost

We expected to win a good part back from allocation, timers and locks. A profile at 10,000 lookups a second, with 64% of the labels moved, said otherwise.

| Of 377 µs a lookup | Share |
| --- | ---: |
| VRF proofs that the memo had not seen | 37% |
| SHA-256, mostly of prefix paths | 17% |
| Go's scheduler | 7% |
| Allocation | 6% |
| System calls | 6% |
| Judging and recording the answer | under 3% |

We made the workers last in, first out, so that their stacks stay in the cache, and stopped allocating a closure for each. Run side by side against one cluster,
the generators before and after took 515 and 500 µs a lookup, and then 379 and 380. That is no gain that we can measure.

What is left is cryptography, so the memo matters most. It held 8 million checks, and by our estimate a shard at full size meets about 11 million. It is now sized by the
shard's accounts, up to 256 MB a core. We have not measured that at full size. It has a price: a generator with a memo of 2 GB was ready about ten seconds late,
which we put down to touching its pages.
