# A token that may look up nothing can count any label's versions

**Class 1, open.** Case `argued/14` (N16). [The design's entry](../limited-tokens.md) foresaw it, and the tester of argued bugs, a model, showed it.

**How it shows.** With `lookup_labels: []`, contact monitoring is answered for a version that exists and refused for one that does not. Polling shows when anyone changes keys. No value leaks.

**Cause.** Monitoring is open to every token on purpose: if the list limited it, a log could show a false key and then take the label off its victim's list. And a server does not know who looked up what.

**What we worked through.** Neither was built.

| Design | Why not yet |
| --- | --- |
| Answer alike for a version that does not exist, with a decoy proof | A proof's upper hashes are the real tree's, and a version's ladder shares steps with the versions below it, at entries where they are present or absent. So decoys would have to be a consistent false history for every label, on every server. One slip tells them apart. |
| Ask for something that only an earlier search gives, such as version 0's search key | Sound, and the way on. The draft's request has no place for it, so it needs a header, a field on pipelines, in batches and between servers. The search for a tombstone, which shows its version too, needs the same. And it closes the hole only once servers refuse requests without it. Every released app would then fail `Monitor` for good as soon as a contact left its list, which is the very silence that the design rules out. |

So the second needs two releases: one in which phones send the key, and a later one in which servers ask for it.

**Test.** `TestALimitedTokenCannotCountAnotherLabelsVersions` is expected to fail.
