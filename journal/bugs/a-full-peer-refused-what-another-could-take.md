# A full peer got a proof refused that another could take

The second half of K61, class 2. A model found it by reading, while it [reran the outside cases](../the-outside-cases-and-weakened-tests.md).

**How it showed.** A server that needed paths from a peer refused the proof as `overloaded` if too many proofs already waited for that peer, even if another held the same partitions and was idle.

**Cause.** The choice of peers knew their speed and their fixed bound, but not the limit that follows timeouts. That was checked only after the choice.

**Fix.** `shareWithRoom` chooses again without each full peer. It still refuses if the only other choice has failed, since the retry would then return to the full peer and pass its limit.
It also refuses before a lookup server's last resort, or an overload of lookup servers would reach the voters.

**Test.** `TestAProofIsRefusedOnlyIfNoSoundPeerHasRoom` covers replicas and lookup servers. It fails if the first full peer ends the choice, as it used to.

**Cost.** One more choice for each full peer. An overloaded cell now borrows from the next until that is full too, as it already did from a slow peer.
