# Clocks that ran ahead took the log along for good

N32, class 2, known from the documents' caveats. A timestamp was the median of the sequencers' clocks, and never falls. If two of three were wrong for one second, phones refused the log until the true time had caught up.

## The fix

Each sequencer notes the time and its uptime whenever its own clock and another agree with the log. So a leader knows what time its uptime gives, across elections and outages too. If the median is ahead of that by more than a quarter of `max_ahead`:

- The log follows any sequencer's clock that has kept step. One that is wrong in some other way has no say.
- If none has, it goes by its uptime for a minute, and then follows the median.

Our first version counted on from the last timestamps instead, and trusted them. A tester of outages, a model, showed that this was a new bug (outages/02, class 2). With only two clocks to go by after an outage, one slow clock can date an epoch.
It then passed for the clock that had kept step, and held the log back for good. One wrong clock must stop nothing, so the log now resists only from a time that two clocks have confirmed. That time also decides between two clocks that disagree.
`TestOneSlowClockCannotHoldTheLogBack` shows it. The same change mended outages/04, in which a restarted leader took the end of an outage for a leap, and kept the log behind for a minute. The price is that a leader which has restarted since the clocks leapt knows nothing, and takes the median. Our test had restarted the leader, and now pauses it.

We rejected a cap on the rate. At 1% a log whose machines were frozen for a day would take months to catch up, and at 10% wrong clocks would still do their harm within the hour.

## What remains, and why

Clocks that all jump ahead look, from inside, just like a log whose machines were all frozen, and that must catch up or phones refuse it as stale. So the log follows them after a minute. A leader that started after the leap has no uptime to go by, and cannot tell it from one slow clock.
`TestALeaderThatRestartedAfterMostClocksLeaptKeepsTheTrueTime` shows that, and is expected to fail. Sequencers could pass the confirmed time to each other. We did not build that, since a frozen one would pass on a stale time.
The other ambiguous state is two clocks that are set right while the third stays wrong with the log. We stay behind then, since setting the third right, or stopping it, mends that.

## Tests and cost

`TestARunningLogDoesNotFollowMostClocksAhead`, `TestALogThatIsBehindTheTrueTimeCatchesUp` and `TestAfterALongOutageTheFirstEpochHasTheTrueTime`. A log that is truly behind by over 75 s takes a minute longer to catch up.
