# A majority for each timestamp

## The problem

A timestamp cannot be taken back, so the leader never let one rest on its own clocks alone. But one peer was enough to second it. Of five sequencers with one away, a leader whose wall clock and uptime
had both gained an hour, and one follower with a fast wall clock, dated the log an hour ahead. Phones would refuse it until the true time caught up. `TestTwoFastSequencersOfFiveDateNoHeadAhead` showed that.

## The change

`limitToOthers` now takes the time that enough peers have reached to make a majority with the leader, both for wall clocks and for confirmed times. Failing that, half of the voters and witnesses must have reached it, as before.
With three sequencers one peer is a majority, so nothing changes there. We tried no other design.

## The argument, and the cost

A timestamp is now at most a reading of each of a majority of sequencers, or of half the voters and witnesses. So it is ahead only if that many are. While clocks disagree, the leader of five polls
the others more often than it did. With sound clocks it makes no further call. The sequencers' other tests of clocks pass unchanged.
