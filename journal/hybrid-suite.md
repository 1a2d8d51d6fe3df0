# The hybrid suite

A customer moves logs partly to change its cryptography, and both of our suites were curves. `ed25519-mldsa44` (`0xF001`) signs each head
with Ed25519 and ML-DSA-44. A signature grows from 64 bytes to 2,484, which is more than the rest of a short answer.

The working group's editors have suites with ML-DSA alone, but their copy changed its tree and its suites three times in one week. A log's format is fixed for life, so we
kept draft -06 and took a private number. The price is that no outside auditor knows the suite.

## The signature, and the argument for it

Both halves sign `label || SHA-256(whole public key) || message`, and ML-DSA has the label as its context too. A verifier needs the exact length and both halves.

- A forgery of a new message is a forgery of each half, since the signed bytes determine the message.
- Neither half serves elsewhere. All else that a log's Ed25519 key signs begins with a suite's number, `keyferry endorsement` or `keyferry replay`, and never with the label.
  The hash of the key keeps a half from being paired with another key's. Plain concatenation would have done that for heads, whose message has the configuration, but not for endorsements and notices.
- The halves' seeds are derived apart, so a seed that was used in `ed25519` gives another Ed25519 key here.
- It is not strongly unforgeable: two signatures of one head could swap halves. Nothing compares heads by their signatures.

The Ed25519 half signs with plain Ed25519, so a key service that lacks ML-DSA can hold it (`kt.PostQuantumHalf`).
circl 1.7.0 gave the same ML-DSA key and signature for the specification's vector. That was checked once, by hand.

| µs, three runs on a busy machine | Sign | Verify |
| --- | ---: | ---: |
| P-256 | 61-79 | 114 |
| Ed25519 | 33-37 | 76-94 |
| Hybrid | 589-712 | 254-266 |

The ML-DSA key is expanded for each verification, so that parsing a configuration stays cheap. `kt.Memo` skips repeats, but now hashes 2.5 kB for each.

A lookup at a new head, in ms. Each figure is the median of 30, in a sealed move on loopback, and the suites alternated.

| | Ed25519 | Hybrid |
| --- | --- | --- |
| Go | 1.71, 1.78, 1.95 | 2.18, 2.24, 2.26 |
| JVM | 2.02, 2.01, 2.32 | 2.50, 2.98, 2.76 |
| Node | 11.6, 11.8, 12.1 | 14.3, 17.7, 14.3 |
| Chromium | 14.0, 13.4, 17.1 | 20.9, 19.3, 17.0 |

The npm tarball is 1.94 MB. My first table of signers was a map in a package variable, which makes the linker keep every signer in an app. It is now local to `NewSigningKey`.

## What assumed a small signature

Four length checks and two arrays in `kt`, the 1 KiB limit on a `report`, and the 256-byte limit in a seal's source. The report's limit would have kept every phone from halting a
rolled-back log. Both limits have a test that fails without the change.

To look for more, I patched a copy so that *both* classical suites signed with hybrid keys. I ran the short tests of the client, stores, sequencer, witness, auditor, registrar, archives, receipts, backups and edge on it, and four
seeds of every simulation. Only the tests that read earlier releases' files failed, as they must. So stored heads and a phone's state needed no change.

## Sending it once

Unaided, a 1,550-byte lookup would be 3,970 (calculated). There were three designs for a pipeline. The last was built first.

1. **The server remembers what each connection was sent.** That is exact, but replies must then be decoded in order, abandoned ones too, and a lost one spoils the rest.
   An edge with four connections to each of 60 servers would get 240 copies a second.
2. **The edge fetches each signature itself.** Once a second, every lookup in progress would wait for another round trip.
3. **Each request names the signatures that the edge holds,** as it names tops. The server has no state for a connection, and all connections share one table. The price is 72 bytes in a request,
   and a copy for each request that is in flight when a head appears. That share is the latency over the period.

Names are hashes. With a signature's first bytes as its name, one server's damaged copy would have gone into the others' answers, and phones would have accused an honest log.

| Replies' bytes for a lookup | Ed25519 | Hybrid |
| --- | --- | --- |
| `drill steady`, 2,000 a second, seeds 1 to 3 | 1,546, 1,595, 1,561 | 1,489, 1,455, 1,520 |
| The servers' processor seconds in those | 12.5, 12.5, 12.3 | 12.7, 12.3, 13.0 |
| `drill move` into that suite, one run | 1,768 | 1,735 |
| The same with an auditor, starved of processors (median wait over a second) | 2,119 | 2,466 |

The floor is no growth, and we are a little under it, since the Ed25519 half is left out too. With the request's 72 bytes, the growth is at most 2%. **With names alone, the 5% was missed when lookups queue:**
by calculation from about 55 ms of latency at a one-second period, or half of that with an auditor. The last row shows it.

So we added the first design on top, as notes before an answer. It knows nothing of replies: the server looks for the bytes of the few signatures that it has lately named, and the connection's reader puts them back
before any caller sees the answer. That settles the order of decoding, and an answer cannot be lost without its connection. In the test, 40 searches that wait across a head now take one copy, where they took 40.
The growth is then at most one signature for each head and connection, whatever the latency. That is 0.5% at full size, with 350 searches a second on a connection, and it passes 5% only below 32 a second (calculated).
Names stay, since without them every connection would get every signature.

A reviewer then repeated the starved move: `drill move --audited --scale 0.0002 --move-rate 300`, with all nodes on one core and the generator on another. The two suites ran side by side on a busy machine.

| Code | Lookups a second | Seed | Ed25519, bytes | Hybrid | Growth | The hybrid run's p50, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Names alone (6a3b3bcd) | 1,500 | 91200003 | 1,895 | 2,203 | 16.3% | 868 |
| With notes | 1,500 | 91200003 | 1,827 | 1,924 | 5.3% | 27 |
| | 2,400 | 91200004 | 1,876 | 1,948 | 3.8% | 102 |
| | 2,400 | 91200005 | 2,054 | 2,020 | -1.7% | 109 |

**The mean is 2.5%, but one pair of the three was over 5%.** Ed25519's own runs differ by more than that, so a private build counted the signatures in the last two hybrid runs.
Of about 100,000 searches, 6,321 and 5,160 signatures came that the request had not named. Only 376 and 345 of them were sent, which is **0.6% of the searches' bytes**. Names alone would have cost about 10%.
The machine was less busy after the first pair, so no run with notes had a median wait near a second. The number of copies follows heads and connections, and not the wait.

Our first attempt gave the generator and the nodes the same two cores. It showed 1.1% and 4.2% with notes, but 1.1% without them too. Its lookups waited in the generator, before they had named any signature, so it tested nothing.

A batch has each signature once, by the same cut. Snappy alone would leave about 120 bytes of copy instructions in each result. A monitoring device still gets one for each batch, so its bytes rose from 12 kB to 15-17 kB.
A phone that calls a server over HTTP gets the whole signature with each new head, as it must.

Between nodes, a question leaves the signature out, and the holder takes it from its latest two heads. For an older head it refuses, and is asked again with the signature. The answer to a part of a batch leaves it out too.
I first considered proving with a blank and filling it in afterwards, but blanks could then have reached the shared caches of results. The answer to a forwarded lone lookup still carries it. Those bytes pass between nodes, so none of the figures above has them.

## Recovery keys

A client of 0.6.1 refuses a whole notice that has anything but 96-byte approvals, and reads both the archive's file and the log's record. A hybrid approval in either would have stranded those phones in a recovery.
So both stay in version 1, perhaps with no approval, and `notice-hybrid` has them all. This also keeps the record under a value's 64 KiB. The cost is that a receipt which rests on such a notice
verifies only with a `public.json` from after that recovery. An app's keys are all of one kind, so it polls one file, and breaking Ed25519 cannot lower its threshold.

## Phones that are too old

I built a phone from the client of 0.6.1, and took it through a move. Before the move it worked. During it, `Monitor` and moved labels failed within 11 ms with `ErrUnsupported`, "the directory's next log needs a newer app", and
the other labels worked. After the seal every call failed so. There was no alarm, and today's client carried on from the same state.

No server can tell which apps are installed, so `migrate start` wants `--apps-updated`. A cluster that `up` made has no apps, so there it only prints the warning.
`recover` did not ask at first, so that nothing would block the way out of a disaster. [It does now](review-of-signers.md).

`drill faults --new-suite ed25519-mldsa44` passed on its first run: 44 faults, 147,865 lookups and no violation.
