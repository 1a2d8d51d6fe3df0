# One core

## The problem

[The baseline](baseline.md) spent 98 µs on a lookup of one version, 2.6 times a bare TLS handler, and the
target is 2.5 times at 4 million labels. We set out to make that lookup cheaper, and did not. It had met
the target all along: on an idle machine the baseline takes 53 µs, or 1.4 times the handler. The 98 µs
was taken on a shared one. What the profiles did find was waste in other operations.

## Where a lookup's time goes

From a replica's profile during `bench lookup --labels 400000`, before any change, on a busy machine:

| Part | Share |
| --- | ---: |
| Paths in the partitions, about half of it reading records that miss the processor's cache | 31% |
| Writing and reading the socket | 27% |
| Finding the label's record | 8% |
| Paths above the partitions | 6% |
| Encrypting | 5% |
| Planning and writing the proof | 5% |

Allocation was not among the 110 dearest functions. An absent label and a sync spend 64% in the VRF, and
an import 89%. The bench's log uses P-256, where [we have nothing left to try](vrf.md) but our own field arithmetic.

## What we tried

| Lever | Result | Kept |
| --- | --- | --- |
| Spread the log tree's cache by every bit of the index (bb78ed7) | With the next row: consistency 365 to 106 µs, monitoring 5.0 to 3.4 ms | Yes |
| Remember the VRF for reserved labels (5f5c065) | It had been 36% of a consistency proof | Yes |
| Size a batch's answer and a mate's answer once, and build proofs in a pooled buffer (4ca3789) | A sync 124 to 112 ms at 400,000 labels. At 4 million, 98 to 93 ms, within the noise. | Yes |
| Keep the top's descent in local variables (40fb4b0) | 26.5 to 25.9 µs for a lookup's paths | Yes, as it is no longer |
| Walk all of a proof's keys together first, so that their cache misses overlap | 25.9 to 23.6 µs for two keys, 108 to 98 for ten, 18.0 to 18.6 for one | No |

The last two are medians from one replica that chose a variant at random for each request, at a million
labels. Separate runs on that machine differed by far more than these gains. Walking together saves 3 to 4%
of a lookup, for 80 lines that read mapped bytes without checking them. We did not commit it.

**The cache.** The log tree's cache had a row for each level, and took the index modulo 128. Its comment
said that the items which proofs share are consecutive. That holds for entries, and not for the heads beside them.
A frontier or distinguished entry ends in a long run of ones, so those heads agree in their low bits and
evicted each other. `bench lookup` hid this, since its phone holds a recent view and is sent few heads. We saw
it by profiling a replica under the fleet's load, where proving the log tree was 19%, nearly all of it cache misses.

That load, before (282ef59) and after (c2fa8fb), alternately, on 8 cores of a busy machine:

    keyferry-fleet drill steady --scale 0.002 --heads 1398080 --cells 1 --sequencers 1 --replicas 4 \
        --cores 1 --lookups 5000 --updates 30 --syncs 0.5 --compact --calm 20s --seed 41   # and 42, 43

| Server cores | Seed 41 | 42 | 43 |
| --- | ---: | ---: | ---: |
| Before | 2.46 | 2.52 | 2.70 |
| After | 2.38 | 2.33 | 2.43 |

That is 3 to 10%, and less than the profile promised. The figure covers every node of both logs.

**Reserved labels.** A consistency proof needs no VRF, yet a third of its profile was one. The client sends
it in a batch that also proves a reserved label absent, and that label is the same for every phone. We remember
nothing for users' labels, since a quicker answer would tell who has lately been looked for.

## Wrong guesses

- **Allocation.** A request's `Question` does escape, but it is one small object and never showed. We left it.
- **The clock.** A lease is checked with a real system call. That was 0.9% of a replica, and 1.8% in a cell
  of four. The clock must count a suspended machine's time, so we left it.
- **The top's cache misses.** We hoped for most of that 6%, and got a tenth of it.
- **Stack growth** showed on separate machines. In a cell of four on one machine it was 0.2%, so we had
  nothing to measure a cure by. Nor did we work on the page faults seen there: here every file is cached.

## Baseline against c2fa8fb

`keyferry-fleet bench all --labels N`, with a fresh seed each time, three runs of each commit in turn.
Each size had its own idle virtual machine of 32 AMD EPYC cores (family 25) and 125 GB. These are server
µs, with every run shown.

| | 400,000: baseline | After | 4 million: baseline | After |
| --- | --- | --- | --- | --- |
| Lookup, 1 version | 63, 63, 59 | 58, 59, 83 | 56, 50, 53 | 52, 55, 64 |
| Its ratio to the bare handler | 1.39, 1.27, 1.48 | 1.28, 1.21, 1.64 | 1.58, 1.32, 1.39 | 1.30, 1.41, 1.53 |
| 16 versions | 207, 202, 138 | 134, 152, 207 | 129, 126, 134 | 134, 139, 159 |
| 1,000 versions | 296, 273, 259 | 257, 183, 257 | 226, 202, 241 | 225, 216, 242 |
| Absent | 315, 249, 251 | 264, 238, 242 | 226, 230, 227 | 238, 221, 266 |
| Sync of 500, in ms | 124, 125, 118 | 114, 112, 112 | 98, 98, 108 | 93, 89, 101 |
| Monitoring | 6,439, 5,002, 5,339 | 3,280, 3,220, 4,011 | 5,020, 4,821, 5,172 | 3,330, 3,350, 3,554 |
| Consistency | 454, 448, 401 | 138, 126, 154 | 369, 365, 360 | 95, 106, 118 |
| Update | 731, 755, 628 | 688, 680, 734 | 564, 535, 575 | 527, 538, 578 |
| Import | 461, 442, 424 | 436, 461, 461 | 381, 363, 402 | 385, 368, 407 |

Only monitoring and consistency changed clearly at both sizes. The 16-version lookup came out 8% slower at
4 million and 25% faster at 400,000, and we take both for noise: the frontier changes every second.

The larger directory looks cheaper, but so do import and the client's checks, which do not depend on its
size. So that is the machines. On one busy machine (family 26), single runs of the one-version lookup took 73 µs at
400,000 labels and 82 µs at 4 million.

## What is left

- The VRF bounds absent labels, syncs and imports.
- Monitoring and owning a label still rebuild the tops of past entries from 256 roots, which was 38% of that
  profile. [wave.md](wave.md) has the remedy that we did not build.
- A label with one version takes about 600 bytes beyond its value here, against a target of 500 for a
  full-size log's five versions a label. It stores two VRF proofs, so that a lookup needs none.

## Release 0.4.0

dd8c410 and f685e88 ran alternately, three times each, at 400,000 labels. [Performance](one-machine-figures-of-0.4.0-and-0.5.0.md#one-core) has the table. Three cases got slower beyond their
ranges: a new connection by 24%, a new token by 13%, and an update by 20%. An update now includes two searches. We have not profiled the other two.
