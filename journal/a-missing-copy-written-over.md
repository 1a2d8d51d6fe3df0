# A missing copy that the owner wrote over

## The problem

A run of [the search for dishonest logs](dishonest-search.md) on seeds 40,000 to 59,999 failed at 45,164, and so does the client of 9e9f646. The log seals without moving a label, so a contact is told that it is absent. The owner's next update meets that absence too,
and reports a conflict. The app tries again and saves version 0. The old log retires before the owner monitors.

`Monitor` then finds its own value as version 0, which could be the copy of a write that it never saw land. Had it run before the second update, it would have found the absence and raised `LieCopy`. So
the phone had verified proof of a lie, and dropped it. It did call the old log's history unverified, but went on doing only that when the log came back.

## Options

We weighed these on paper, and built the last.

| Option | Verdict |
| --- | --- |
| Search the old log for the tombstone when it comes back | It does nothing if the log stays away. |
| Require version 0 to come before the record of the final head | It also catches another device's write, which is reported as a change already. It needs the exact position of both, and so other requests. |
| Have the update raise the alarm | It changes the outcomes of updates, and after a recovery the absence is no lie. |
| **Have `Monitor` take the absence that the update met** | No new request, and nothing new is stored. |

## The argument

An update already stores each absence that it meets where it expected a copy, among its seams. When the ownership is about to read the label's first version in a log that only a seal led to, and has such a seam there, it
first takes the absence, by the same function as when its own search finds one.

That raises no alarm which a `Monitor` at the time of the update's search would not have raised. The update's search is verified, and waits for the same record of the final head, so its head has every copy. The alarm needs the device to
have verified a value in the log before, and an honest operator copies every such label. No check is dropped.

Our first version, and its review, missed one thing, and seed 105,674 accused an honest log. After a recovery the absence may be an admitted loss. That `Monitor` would have called it a caveat, because the device still had the value in doubt, but the doubt ends when
the owner saves the value again. So the absence is not taken if a recovery may have lost something that the device saw, and it has read nothing of the label in any log since. Only then can the last value that it verified be from before the recovery.

## A log that comes back

Seeds 57,701 and 58,031 then failed, also on 9e9f646. The tombstone says that there was nothing to copy, and a contact is told that the label is absent. The copy comes later, the log retires, and the owner takes the copy. When the log comes back, the owner reads
that tombstone and did not judge it.

It now does what it still can. No release writes a tombstone with nothing to copy except as a label's first version, so any other is `LieCopy`. And the tombstone is noted like any that an owner meets, so one that promised its copy for after the record of the
final head is an alarm too.

One case was left, until [later](#a-log-that-comes-back-with-no-tombstone). If the log that comes back has no tombstone at all, and the copy was late, the owner has forgotten too much to tell. It then calls that history unverified for good, as the manual says.

Seed 70,147 was no lie. One reply that had been held for a long time counted as the usual round trip, and a lookup waits for four of those, so it never seemed to end. A round trip now counts for 5 s at most.

## The review, and a simpler rule

Someone who wrote none of it read 8e0d08a, e0a0d55 and b12596c, and traced the four seeds of 0 to 169,999 that still failed.

**The absence was judged too late.** `Monitor` took it only on reading a version in that same log. So it was dropped if that log retired first, which is seed 138,111. And by then the device no longer knew whether a
recovery had left the value in doubt, so e0a0d55 had to guess. It guessed wrong for a value that was saved after a lossy recovery and not yet monitored: that missing copy raised nothing.

Both faults come from the delay, so it is gone, with the flag and the guess. Whenever an account is stored, an absence that an update has met in the log where the ownership awaits a copy is taken there and then, and before the account is
taken past a retired log. It is judged by the two functions that judge an absence which `Monitor` finds.

The argument is the one above, and is now literal. If the ownership is at that log, the absence is judged in the very state in which a `Monitor` would have met it, doubt included. So it is an alarm or a caveat exactly when that
would have been. If the ownership is behind, it is judged on arrival, against the last value of the logs before. An ownership cannot pass a log without arriving, except by a recovery, which the user is told of. The cost is the one that we had
declined: after a retired log, such an update returns the alarm and not a conflict. It already did so after a tombstone.

We also thought of having the update hand over to monitoring, as it does after a tombstone. But a log could then add the copy between the two searches, and nothing would be left of the absence.

**An honest log was accused,** by 9e9f646 too, which we found by reading. A recovery loses a sign-up, the recovered log retires, and the device passes it over. If that log then answers again, the owner finishes with it, and so
seemed to have read the label there. The absence in the next log was then an alarm, and not the loss that the operator had admitted. A log that came back after an account had left it now counts as unread. That turns an alarm into the caveat
that the value has gone back, and only while a lossy recovery leaves that very label in doubt. So the owner is still told, and of the same value.

**An erasure was never reported** (seed 165,304). An update saw it, and its log was gone before `Monitor` read it. The device leaves such a version to be reported when its copy turns up. But the lack of an erased label's copy is
no alarm, so nothing ever came. An erasure has no bytes to wait for, so it is now reported when its log is passed over, and its copy is then no news. That adds no alarm, and moves one report earlier.

**A wait used up the budget** (seeds 88,952 and 157,380). `Monitor` waits up to 30 s for the record of a recent seal, and the budget was 20 s. The trace's wall clock does stand still, so each call paused and invited another. A real clock
ends that, later if it is behind. But no other wait may take more than a third of a budget, and now this one may not. The call then says that the log is unfinished. No check changes, and nor did the search.

**8e0d08a holds.** Only a write to a label with no versions makes a tombstone with nothing to copy. It still cannot judge such a tombstone as version 0 of a middle log that comes back, since the device has forgotten
whether a copy was due there. That history stays unverified.

**b12596c holds.** A pass is kept only by checking a contact of an earlier pass, and success is never claimed sooner for it. A slow log that lets one such contact through in each call can put off the next pass of the others for as
many calls as it has contacts, all of which end in `ErrPaused`.

We also read e13becc. The edge hands the phone bytes that the verifier checks like any others, so a wrong landmark can only make a proof fail.

## Another 100,000 seeds

Seeds 500,000 to 599,999 then showed one fault in the client and two in the search's rules. All fail before the changes above too.

**A retired log came back and ran on** (seed 532,374). It had taken back its seal. `Monitor` asks a retired log for its head and ignored every failure, since anything may have taken over the address. So it dropped a head that the
log had signed past its final one, and the log escaped the owner's checks while it answered others. That one failure is now the alarm that it is in any sealed log. It needs the log's signature on a head that an honest log never signs, so
a stranger at the address still cannot raise it, and the other logs are checked all the same.

**The rule forgot what an owner had been told** (seed 548,091 and six more). An update's reply was held up while another device wrote and `Monitor` reported that. When the reply came, the rule expected only the saved value. It now also expects
the current one, if `Monitor` has reported that since the update began.

**The rule asked for the impossible** (seed 512,389). A recovery lost a device's value, and another device saved the very same one as version 0. Nothing tells that from the copy, so the first device rightly wrote over it as over its own.
The rule now allows just that: version 0, equal to the device's last value from before a recovery.

## A log that comes back with no tombstone

Seeds 701,062 and 706,525 are the case that we had left. The owner cannot tell any more whether its copy was late, but it need not: a seal over a value with no tombstone is a lie by itself, and an owner who had been awake would have
raised it. So if the owner has read a log that came back and met no tombstone, it searches for the label there, and a user's value at the final head is `LieNoTombstone`. The search is needed because an honest tombstone may be from before
the ownership began. The proof is the same as for a log that never went away, and an honest log seals only once every label has moved. It costs one search, in a log that has come back.

## A second review

Someone who wrote none of them read 14a7fe1, 8e4e24a and f144856, and gave this client states that the code of 9e9f646 had exported.

**14a7fe1 misread those states, both ways.** Its argument needs each absence to be judged when it is met, and an earlier client stored them unjudged. Say that a recovery lost a sign-up, the owner saved it again, and a lookup then ended
the doubt. The first update after the upgrade judged the old absence with no doubt left, and accused an honest log. And if `Monitor` came first, it read version 0 before anything was stored, so a copy that was really missing raised nothing.

Such an absence is now judged when the state is loaded. Whether its label was in doubt is no longer known, so there alone we make the guess of e0a0d55: after a lossy recovery, with no earlier log read, it is the caveat that the value went back.
Otherwise it is the alarm. The owner is told either way, once, and 9e9f646 told it nothing. `TestAnAbsenceThatAnEarlierClientLeftUnjudged` has both states, and failed on both before.

**8e4e24a holds.** Its mark is the log's and not the account's, so it also covers an owner who had read that log. That can only turn an alarm into the caveat, and only for a label that is still in doubt, which one whole `Monitor` ends.

**f144856 holds.** A shorter wait ends in a refusal or an unfinished log, and accepts nothing.

## A lost value that the app was never given

Seed 848,145 accused an honest log. A new device had read a value but not yet the current one, so a recovery that lost the value left no doubt about it. The device kept it as its last all the same, and wanted a copy once the recovered log had retired.
It now forgets that value at the recovery, as it already did the rule for its copy. The app was given nothing, so the device is then like any that first sees the label afterwards.

A reader who wrote none of them went through this change, the two alarms for a log that comes back (18e376d, 3c89cd2) and the two corrected rules (bd5a137), and found no fault. Each alarm rests on bytes that the log
signed. Each rule excuses only a value that the device had itself been shown or had saved. That was by reading alone.

## What the search still reports

In seed 781,693 a tombstone promises its copy in good time, the copy comes late, and the owner takes it while that log is retired. When the log comes back the owner has forgotten which entry held the copy, so it only calls the history unverified.
Seed 921,880 is its twin: there the log that should have had the copy retires before the owner reads it, and then comes back. Both need a log that publishes its archive, falls silent and returns.

Seed 953,809 fails the search for false alarms, by what we take to be a fault of its own: it ignores values that a paused `MonitorWithin` hands to the app. Counting those as told made the seed pass, but that
change has had no second reader, and is not made.
