# A reply that stalled after its hedge was dropped failed the call

Class 3. **Found** by reading, in [the review of the transports](../review-of-the-transports.md).

**Cause.** Only the reply that has got furthest counts as progress. A later reply was credited with the leading one's steps only once that had failed, and one that stalls does not fail in time.

**Fix.** A reply gets the credit if the leading one has made no step since it was asked for, which covers both. We first let the later reply's steps only prolong the wait. Its own copies were then never dropped, and the link carried 111 steps in place of at most 82.

**Test.** `TestADroppedAddressIsAskedAgainIfTheOtherReplyStalls`.
