# Reviewing the caches, the roll and the packets

This is a second person's review of [the wave's changes](the-limit-of-the-wave.md), [the request path's](packets-cost-as-much-as-searches.md) and [the notes for hybrid signatures](hybrid-suite.md).
It found no wrong answer. It mended one fault in the drill and two gaps in tests.

## What a phone checks

We compiled the package `kt` of 6a3b3bcd beside today's, and required the same result or the same message, and an unchanged input. That harness was not kept, since it is a copy of the package.

| Check | Vector build | Portable build | Differences |
| --- | --- | --- | ---: |
| Whole answers to searches and to requests for distinguished heads, most of them damaged. Each went to verifiers with no `Memo`, one of 16 entries and one of 16,384, whose caches had just seen the honest answer. | 24,000, of which 4,768 passed | 25,200, of which 5,001 passed | 0 |
| Random prefix proofs, with shared ends, repeated keys and depths up to 255 | 300,000, of which 109,037 passed | The same | 0 |

Monitoring and closing use the same checkers, but were not compared whole. The search for dishonest logs covers them. It found no unnoticed lie in 4,085 traces, from the seeds 91,200,000 to 91,201,199, and no false alarm in 1,094, from the first 300 of them. Our time limit ended the rest of that second search.

## The roll of sleepers

**An outcome could go unjudged.** If the call that told another shard failed, its outcomes were dropped. The step was then lent again, and if it succeeded, nobody heard of the first attempt, even of its failure.
They are now repeated until a call succeeds (f8b6e1d5). A call that timed out after it had arrived is then counted in `steps_done_twice`, and its refusals twice. `TestAnOutcomeOutlastsAFailedCallToItsShard` fails without the change.

No sleeper can be lost, since a step stays on its roll until it is settled, and its own shard can always borrow it back. None is counted twice, since only the first outcome of the current step counts.
A rehearsal with `small.toml` closed 400 of 400 with no violation. Other shards closed 48, and 62 steps were done twice.

Sharing saves the servers no request, and a step that is done twice costs them more. Two things can still flatter a wave's length:

- A step that waits over 3 s at a slow server, with no refusal, may be finished by a second generator. No phone has that hedge. So quote `steps_done_twice` beside the length.
- Each shard's clock starts when it sees the seal, which differed by a second in the rehearsal. The others can now help a shard that started late.

## Two gaps in tests

| Damage that no test caught | The test that now does |
| --- | --- |
| The edge skips the notes on the answer to a call that it has given up. It could then put an older head's signature into an answer. | `TestASignatureIsKeptFromTheAnswerToACallThatWasGivenUp` |
| The edge fetches the first landmark that is due, in place of the most used. | `TestOfTheLandmarksThatAreDueTheMostUsedIsFetched` |

The landmarks' test of 640 answers is as strict as that of 639, since it runs longer and expects the same. Despite its name, it notices the loss of neither the gap nor the order. Other tests now check both.
The table in `pace_test.go` halves two inputs where the rule doubled, and keeps every expected value.

## What we only read

- **Buffers at the edge.** A room returns to its pool after the last copy from it, and never after a failure. A second attempt gets no room, and whatever the edge keeps is cloned.
- **Notes.** A pipeline's answers leave in the order in which they took their slots. Neither mark can start an older server's reply, and an edge of version 1 is sent no notes.
- **An answer that waited.** A caller with one call in flight never waits for a ride. One that sends several together and awaits them all can wait, until 8 ms after its packet arrived.
- **Raw socket calls.** Deadlines and closing still go through the runtime's poller, and no code needs a method that the wrapper hides. `internal/host` passes `go vet` for macOS, Android and 32-bit Linux, and the test of the phones' builds passes. Nothing ran there.
- **The fence's gap** changes only the rest between rounds. **A headless server's batch** still never gets a head below its least size.

`make test-upgrade` from a4ed8516 passed in 469 s, with 201,740 lookups. It ran just after 40a4e062.
