# The short form of a search

## The problem

0.2.0 [packed](lookups-across-machines.md#fewer-bytes) each answer against what its connection had carried. So a length
showed what others had looked up, and we removed it (bbf0aad). That left Snappy, and 9 to 19 kB a lookup at full size.
Between the test machines a byte costs about 3.5 ns of processor, and a lookup server has about 100 µs for a whole search.
We needed something shorter than Snappy, cheaper than Snappy, and blind to other people's labels.

## How we measured

`BenchmarkSearchForms` in `kt` runs the real prover and expander on a model: 240 million leaves, 64 sizes near 47.3 million
entries, 36,000 leaves in each of the last 600 entries and 1,200 in the others, and phones' heads from a second to a day old.
A sibling changes with the probability that a new leaf falls under it. Paths are at hand, so the times leave out reading them.
They are medians of three runs on a busy shared machine, and single runs were up to 70% higher. Nothing here was run on a real tree of that size.

| Form | Absent: bytes | Server µs | Client µs | Six versions: bytes | Server µs | Client µs |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The draft's | 11,760 | 4.3 | | 24,856 | 8.7 | |
| Snappy | 8,992 | 6.9 | 10 | 19,245 | 25.6 | 19 |
| Changed siblings only | 8,905 | 5.1 | 18 | 19,123 | 8.6 | 36 |
| And tops of 8 levels | 5,500 | 4.4 | 12 | 13,351 | 9.4 | 25 |
| And tops of 12 | 4,033 | 5.8 | 11 | 10,071 | 7.8 | 18 |
| And tops of 16 | 2,769 | 4.1 | 12 | 7,149 | 7.9 | 22 |

Each row with tops also holds the log's last 2^(levels + 1) leaves. The client's time includes allocating the result.

**We were wrong that sending only changed siblings would save bytes.** Snappy already finds those repeats. What it saves is time:
the server pays no more than for the plain bytes. All the gain in bytes is from the tops, so a phone's single lookup is no shorter than before.

**We first planned on 10 to 12 levels.** That is right for the newest entry, which lasts a second. But an entry of level k stays
on the frontier for 2^k heads, and for most of the frontier 16 levels repay their 2 MB within seconds.

## Who keeps the tops

| Option | Verdict |
| --- | --- |
| The server sends each top once on each connection | Not built. An edge would get every top from nine servers, and each would have to track what is in flight. A forwarded search would need that state too. |
| The edge learns nodes from the answers that it gets | Not built. That is the leak again. |
| The edge fetches tops by name, and lists them in each search | Chosen (07bc9d8). The server keeps nothing for a connection. It costs 10 bytes of request and 8 of answer for each frontier entry. |

A top is named by the head of the entry's full subtree in the log, and not by its prefix root. One name then covers the log's
leaves too, which are 1 to 2 kB of an answer. The edge computes the name from the hashes, so one faulty server cannot spoil the answers of the others.

The edge need not guess how long an entry will last. It fetches when the uses so far would have paid for the next depth, and a quiet one never does.
Only the number of searches decides that, and a test checks that lengths are equal after different labels.

A server reads a top through `ReadPaths`, one path for two nodes, so every kind of store gives tops with no code of its own.
Copying the levels that a store keeps would be cheaper, but stops at 8 or 12.

**Tops are not free.** In `drill steady` with a million leaves and one generator, 25 s from a cold start:

| Lookups a second | Bytes a lookup | Tops' bytes, against the searches' | Reading tops, of one lookup server's core |
| ---: | ---: | ---: | ---: |
| 6,000 | 2,058 | 16% | not measured |
| 12,000 | 1,960 | 10% | 3.4% |

The fleet's bytes for a lookup leave them out. `keyferry_http_sent_bytes_total{op="top"}` has them.

## A sync

A batch carries tops of its own, of about as many nodes as it has searches. Snappy over the whole then removes the head and
the log's proof, which every item repeats. `BenchmarkSyncForms`, with 450 absent labels and 50 of six versions:

| Form | No move, MB | Mid-move, MB |
| --- | ---: | ---: |
| The draft's | 6.50 | 6.50 |
| Snappy | 3.97 | 4.35 |
| Changed siblings, and Snappy | 3.94 | 4.35 |
| With tops of 8 | 2.53 | 2.95 |
| With tops of 9, as chosen | 2.43 | 2.85 |
| With tops of 10 | 2.41 | 2.83 |

**The target of 1 MB is missed at full size.** On a real tree of a million leaves a sync took 0.86 MB. At full size an absent label
still needs about 4 kB of hashes that differ from all others in the answer: its path below the shared levels, in each of about ten
entries. No encoding removes those. Only a proof from fewer entries would, and that is not sound.

## Left undone

- **Leaving out the VRF proofs that a phone has verified.** A step is 81 bytes, so by arithmetic they are 3% of an absent label's answer
  and 6% of one with six versions. Half of all lookups have none to leave out. That did not pay for state in the client, so we did not build it.
- Monitoring and updates still use Snappy.
