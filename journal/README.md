# The journal

Each entry is one decision: the problem, the options with their figures, and what we guessed wrongly.
The figures are those of their day, many from a busy machine. [Performance](../docs/performance.md) has
the current ones. Start with [the main job](main-job.md), [the move protocol](move-protocol.md) and
[the bugs](bugs.md).

| On | Entry | The question |
| --- | --- | --- |
| Aims | [The main job](main-job.md) | Which one job ranks the designs? |
| | [The baseline](baseline.md) | Against which commit and figures is speed compared? |
| The protocol | [One walk, two roles](one-walk.md) | How do the prover and the verifier share each algorithm? |
| | [The draft's gaps](draft-gaps.md) | Where can the draft be read in two ways? |
| | [A cheaper VRF](vrf.md) | What can be saved without field arithmetic of our own? |
| One log | [Sign only what is committed](sign-after-commit.md) | Why can a deposed leader not fork the log? |
| | [Restart and recovery](restart-recovery.md) | What if a sequencer's disk has gone back? |
| | [Storage layout](storage-layout.md) | How does the prefix tree of every entry fit in 500 bytes a version? |
| | [Labels' fronts, and the upgrade](label-fronts.md) | How do records get smaller, without losing the data of 0.1.0? |
| | [The page cache](page-cache.md) | Why did lookups wait for the disk when their pages would have fitted? |
| | [Topology](topology.md) | Whole copies on big machines, or cells of small ones? |
| | [The two transports](transports.md) | What does a request cost, and how is overload refused? |
| | [A lookup across machines](lookups-across-machines.md) | How few packets and bytes can a lookup take? |
| | [One core](one-core.md) | Where does a lookup's time go? |
| The move | [The move protocol](move-protocol.md) | How does a label change logs while its owner writes? |
| | [Fence pacing](fence-pacing.md) | How is the move fast, with no label frozen for long? |
| | [A move in twenty minutes](faster-move.md) | Why did the first full-size move take 28, and what made its successors collapse? |
| | [Why closing is sound](closing.md) | How does monitoring end in a log that has stopped? |
| | [The registrar](registrar.md) | How does one small node count 110 million devices? |
| The client | [Catching up](catching-up.md) | How few round trips does a sleeping phone need? |
| | [Recaps](recap.md) | When need an owner not be shown where a version was added? |
| | [Concurrency](client-concurrency.md) | How do lookups overlap and fail over safely? |
| Testing | [Bugs](bugs.md) | What was wrong, and what found it? |
| | [The fleet](fleet.md) | How does a load generator know a right answer? |
| | [Building the past](building-the-past.md) | How is a history of 18 months made offline? |
| | [The independent check](independent-check.md) | Do the promises hold from outside, and can the tests fail? |
| | [A second look at forks and stalls](review-of-safety.md) | What did reading find that seeds had not? |
| | [The first deployment](first-deployment.md) | Is the manual enough? |
| Scale | [The wave](wave.md) | What does a returning phone cost the servers? |
| | [Scaling out](scaling-out.md) | What grew with the number of cells? |
| | [Full size](full-size.md) | What happened with 40 million accounts? |
| | [Full size, again](full-size-again.md) | What did it take to carry the whole load, and why not on 128 cores? |
| | [Past the test](past-the-test.md) | What would break first at 2 billion? |
