# One walk, two roles

## The problem

A `CombinedTreeProof` has no labels. Its timestamps and prefix proofs mean something only in the order
that an algorithm asks for them, so a prover and a verifier written apart must agree on every branch
of seven algorithms. Appendix C of the draft suggests writing each once. We had two more needs. A
replica's paths are on other machines, 2 to 3 ms away, so it cannot read one whenever the algorithm
asks. And a load generator must check many answers at once against one view.

## What we built

The algorithms (`kt/walk*.go`, 370 lines) run over a `transcript` with five methods. The prover's
`recorder` notes what is asked. The verifier's `consumer` hands out the response's parts.

- **The prover plans without the prefix tree.** Whether version v is in entry p follows from the
  label's record, which has the entry of each version. So the walk runs to its end first, and one
  `ReadPaths` call fetches everything. Afterwards each path must agree with the plan. That check costs
  one comparison, and it catches a replica that has lost a record.
- **Failure is sticky.** After its first failure a transcript answers with zeros. The algorithms have
  no error paths, and read like the draft's numbered steps.
- **Client state is immutable.** The verifier returns a new `View`, `Contact` or `Owner`. "A failed check
  changes no state" needs no rollback, and the items of a batch share one starting view.

We did not build a prover that reads as it goes. A search for a label of one version has about ten
prefix proofs, and ten round trips would use the whole 25 ms that a lookup has.

## What it costs

`go test ./kt -run XXX -bench .`, P-256, 47,300,097 entries, a frontier of 12, paths 28 deep and
already in memory. Medians of five short runs on a shared machine with a load average over 70 on 32
cores, so an idle one is faster. The prover allocates nothing, and a test holds it to that.

| Versions | Bytes | Prove | Verify | Verify, with memo |
| --- | --- | --- | --- | --- |
| absent | 8,529 | 2.8 µs | 173 µs | 50 µs |
| 1 | 9,463 | 3.2 µs | 302 µs | 59 µs |
| 16 | 41,847 | 12.6 µs | 1,543 µs | 256 µs |
| 1,000 | 49,983 | 16.8 µs | 2,924 µs | 309 µs |

Those are for a user that has the latest head. A user with no view adds 5.9 kB of log proof, and about
8.5 µs of proving, of which more than half is the benchmark's own map of subtree heads. Our goal of
10 µs is met for small labels and missed at 16 versions: every step above the greatest version is
looked up again in each frontier entry, and the ladder for version 15 has five such steps.

## What sharing code cannot catch

When both roles share a mistake, they agree. We found two such mistakes in the update algorithm.

1. We remembered omitted lookups by their index in the ladder, reasoning that the old and new ladders
   start alike. They part, though: index 3 is version 2 in the ladder for 2, and version 7 in the ladder
   for 3. Found by reading, before any test ran. Planted again, it fails the seeded stories at once.
2. We omitted only the lookups of entries that step 2.1 skips. The outside vector
   `single-version-previous-frontier-inspected` has one result where we would have sent two. Our own
   tests passed either way. Fixed in dbe0c58.

So the tests also lean on things that share nothing with the walk: the outside vectors, and a second
parser, written from the draft's grammar, that makes 36,844 forgeries. Of those, 62 are accepted, and
the test requires each to be harmless (see [the draft's gaps](draft-gaps.md)).

We then removed nine checks, one at a time. Three removals passed every test: the order of timestamps,
the rule that an updated head is later, and the ladder in the last entry. Tampering never reaches
those, because a signature fails first. They need a log that signs its lie, and `kt/lies_test.go` now
has one for each.
