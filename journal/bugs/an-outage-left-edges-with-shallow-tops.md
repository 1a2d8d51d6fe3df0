# An outage left edges with shallow tops

Found in a study of a nearly full cluster, by a model, and narrowed down as comeback/02.

**How it showed.** Long after the lookup servers were back, an edge's answers were a quarter longer, or twice as long after a power cut.

**Cause.** A voter that stands in gives nine levels of a top. The edge took that for the top's limit until the top left the frontier, which can take months.

**Fix.** The limit lapses at a sweep, every 10 s. The case's own trial asked again only at depths where that is cheap, which leaves a top between 14 and 15 levels stuck. We ask at any depth, once the top has had an answer for each node of one reply.

**Test.** `TestATopThatVotersKeptShallowGrowsOnceLookupServersAreBack`, for a short top and a missing branch. Without the fix the top keeps 9 of 17 levels.

**Gain.** In three runs of the case on each commit, the edge that saw the outage had answers 25 to 27% longer than the other's on 0.7.0, and within 2% with the fix.

**Cost.** Where the tree really is that shallow, at most one round of fetches for each top in 10 s. The test allows 100 fetches in 720,000 answers.
