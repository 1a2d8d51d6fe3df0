# A re-cut of the only voting cell could never end

The replicas of a cell stop for a re-cut at whatever epoch each has reached. With another voting cell they copy from
that one. With none, only the sequencers' feed can bring them level. If every sequencer's disk was lost just then, the
cell stayed `copying`, and `reseed` refused because the replicas ended at different places.

Letting replicas in a re-cut feed each other would add a path to the code that deletes data, for a shape that has no
redundancy anyway. So `init` refuses the re-cut, and names four revisions that replace the cell. Each of them keeps a
whole copy in service, so updates no longer stop for the copy either. A sealed log without sequencers has no epochs to
differ on, and its only cell may still be re-cut.

`TestReseedingEndsTheReplacementOfTheOnlyCell` strikes each of the four revisions with the old test's fault.
`TestTheOnlyVotingCellIsReplacedAndNotRecut` shows that `init` takes them.

Nodes still carry out such a re-cut if an earlier `init` wrote it. This `init` refuses to take that one back, since that is a re-cut too.
