# Clocks that ran ahead took the log along for good

N32, class 2, known from the documents' caveats. A timestamp was the median of the sequencers' clocks, and never falls. If two of three were wrong for one second, phones refused the log until the true time had caught up.

## The fix

Each sequencer notes the time and its uptime whenever its own clock and another agree with the log. So a leader knows what time its uptime gives, across elections and outages too. If the median is ahead of that by more than a quarter of `max_ahead`:

- The log follows any sequencer's clock that has kept step. One that is wrong in some other way has no say.
- If none has, it goes by its uptime for a minute, and then follows the median.

Our first version counted on from the last timestamps instead, and trusted them. A tester of outages, a model, showed that this was a new bug (outages/02, class 2). With only two clocks to go by after an outage, one slow clock can date an epoch.
It then passed for the clock that had kept step, and held the log back for good. One wrong clock must stop nothing, so the log now resists only from a time that two clocks have confirmed. That time also decides between two clocks that disagree.
`TestOneSlowClockCannotHoldTheLogBack` shows it. The same change mended outages/04, in which a restarted leader took the end of an outage for a leap, and kept the log behind for a minute.

That left a leader which had restarted since the leap knowing nothing, so it took the median. A sequencer with no confirmed time now asks the others for theirs, twice a second and before it leads, and takes one on which most of all the sequencers agree.
We had held back from that, since a frozen machine would pass on a time that stood still. So it does if one peer's word is enough, which `TestOneFrozenSequencerPassesItsTimeToNoOther` shows.

**The argument.** What a node inherits is, within the slack, what most sequencers would go by if they led. So the log reaches no state that an election could not have brought it to, and one wrong machine has no say. Delay can only make the inherited time earlier,
and an answer that spans a pause is dropped. Sequencers of earlier releases do not know the call, and count as having no time.

The tester of the promises, a model, found one more fault of that fix (tally/06, class 3, in no release). A sequencer confirmed its own clock if that was within the slack, and the confirmed time decides between two clocks. So a leader 70 s fast, with a follower
down, had two votes of three, and dated heads 69 s ahead. It now confirms the earlier of its own clock and the latest peer's that agrees. One of two clocks is right, so that is never ahead. With one sequencer down and another slow by under the slack,
an outage can now leave the log behind by as much, until the third returns. Nothing can tell that from the first case, and it can be made up for. The tester suggested the log's own time, but that stands still in an outage.
`TestALeaderThatIsALittleFastDatesNoHeadAheadWhileAFollowerIsDown` fails without it.

A tester, a model, showed that with a `max_behind` under the slack, phones then refused every head (office/03, class 2). Release 0.4.0 did so too. The two clocks must now also be within a quarter of `max_behind` of each other, or the sequencer keeps the time
that it had. That only withholds a confirmation, and never with the default settings. We did not shrink the slack itself, since the log would then resist small leaps for a minute. `TestASlowClockWithinTheSlackLeavesNoHeadTooOld` fails without it.
Its first version paused the leader, and passed either way, since no election followed.

A reviewer, a model that did not write that change, found that it holds, but that a restarted leader whose only peer is the slow one may now confirm no time. That is so. We simulated it on six seeds, before the change and after, with a `max_behind` of 45 s and one clock 70 s slow.
All three restarted, and the third died at once or 2 s later.

| Age of the heads | Before | After |
| --- | --- | --- |
| Two minutes on | Under 2 s | Under 2 s |
| After a further outage of 70 s | 70 s in 12 runs of 12 | 70 s in 10 of 12 |
| Five heads after the third is back | 0 | 0 |

So it is no worse, since the time that used to be confirmed there was the wrong one. Such a leader sees just what one that is 70 s fast would, and must not date heads ahead. It takes one sequencer down and another's clock wrong together, and ends when either is mended.

We rejected a cap on the rate. At 1% a log whose machines were frozen for a day would take months to catch up, and at 10% wrong clocks would still do their harm within the hour.

## Where no rule can help

Take two runs. In one, every clock jumps a day ahead. In the other, every machine is frozen for a day and its clock is then set right. Each node sees the same clocks, uptimes and messages in both. In the second the log must catch up, or phones refuse it as stale, so it does in the first too. We wait a minute, for clocks that are soon set right.

Likewise, sequencers that restart together with their clocks a day ahead see just what they would after a day's outage. If one peer still has a confirmed time, it looks like one machine that was frozen through that outage, and one wrong clock must stop nothing. So the log follows the median unless its leader has a confirmed time, or most sequencers can give it one.

The last ambiguous state is two clocks that are set right while the third stays wrong with a leader's confirmed time. We stay behind then, since setting the third right, or stopping it, mends that.

## Tests and cost

`TestARunningLogDoesNotFollowMostClocksAhead`, `TestALogThatIsBehindTheTrueTimeCatchesUp` and `TestAfterALongOutageTheFirstEpochHasTheTrueTime`. `TestALeaderThatRestartedAfterMostClocksLeaptKeepsTheTrueTime` and `TestASequencerThatLeadsStraightAfterARestartKeepsTheTrueTime` fail without the inheriting.
A new leader with no confirmed time waits up to 0.3 s for a silent peer. A log that is truly behind by over 75 s takes a minute longer to catch up.
