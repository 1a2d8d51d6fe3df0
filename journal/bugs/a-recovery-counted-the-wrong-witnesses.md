# A recovery counted the wrong witnesses

V3 and V7, class 1. Found by the tester of restores, a model: restore/17. The manual had a caveat for it.

**How it showed.** Release 0.6.1 had cut a log's witnesses from five to three, and the nodes never got that revision. The recovery closed two of the three, waited, and recorded its notice. The old log signed on
with the other three of its five, and gave a phone a replaced key.

**Cause.** The folder's list of former witnesses was taken to be whole, but 0.6.1 never wrote it.

**Fix.** Each witness asks every sequencer for the list that it counts, at its start and then once a minute, and returns the answers when it is closed. The wait counts only if the closed witnesses have an
answer from every sequencer, and are a majority of each list. Otherwise the command asks for `--is-off`. The time of a closure has a new file, so one that 0.7.0 judged does not count.

**The argument.** A sequencer signs only with a majority of its own list. That list is the one that it last reported, or one that it has taken up since. Releases from 0.7.0 record each of those in the folder.
The gap is a revision of 0.6.1 that is superseded in the folder, and that first reaches a sequencer in the minute before it is cut off from the closed witnesses, or afterwards. The change only adds conditions.

**What we rejected.** The report proposed to put the list in each reservation. That shows only the leader's, and a follower with an older revision may be elected. We also meant to give the file a new
format, but a file in another format is an error there, and would have blocked the recovery.

**Tests.** `TestNoWaitEndsALogThatSignsWithItsFormerWitnesses`, whose second story failed without the fix, and `TestAClosureMustHoldAtMostWitnessesThatEachSequencerCounts`.

**Cost.** One small call a minute from each witness to each sequencer. A log whose witnesses or sequencers run 0.7.0, or that has had a sequencer down since its witnesses started, needs `--is-off`.
