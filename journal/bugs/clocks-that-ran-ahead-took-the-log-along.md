# Clocks that ran ahead took the log along for good

N32, class 2, known from the documents' caveats. A timestamp was the median of the sequencers' clocks, and never falls. If two of three were wrong for one second, phones refused the log until the true time had caught up.

## The fix

Each sequencer notes the uptime at which it applied the last epoch, so a leader knows what time its uptime gives, across elections and outages too. If the median is ahead of that by more than a quarter of `max_ahead`:

- The log follows any sequencer's clock that has kept step. One that is wrong in some other way has no say.
- If none has, it goes by its uptime for a minute, and then follows the median.

Our first version applied this only to a leader that had itself seen an epoch end. The test restarted the leader, which was elected again at once, and leapt. Now it applies whenever most sequencers are warm.
It also went by the last epoch alone. One that was dated before an outage and committed after it then kept the log behind for a minute, so we go by the last two.

We rejected a cap on the rate. At 1% a log whose machines were frozen for a day would take months to catch up, and at 10% wrong clocks would still do their harm within the hour.

## What remains, and why

Clocks that all jump ahead look, from inside, just like a log whose machines were all frozen, and that must catch up or phones refuse it as stale. So the log follows them after a minute. A cold start has no uptime to go by, and takes the median.
The other ambiguous state is two clocks that are set right while the third stays wrong with the log. We stay behind then, since setting the third right, or stopping it, mends that.

## Tests and cost

`TestARunningLogDoesNotFollowMostClocksAhead`, `TestALogThatIsBehindTheTrueTimeCatchesUp` and `TestAfterALongOutageTheFirstEpochHasTheTrueTime`. A log that is truly behind by over 75 s takes a minute longer to catch up.
