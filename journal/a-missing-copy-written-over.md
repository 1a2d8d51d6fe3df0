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

One case is left. If the log that comes back has no tombstone at all, and the copy was late, the owner has forgotten too much to tell. It then calls that history unverified for good, as the manual says.
Seed 138,111 is of that kind: the absence that the update met was in a log that has retired too.

Seed 70,147 was no lie. One reply that had been held for a long time counted as the usual round trip, and a lookup waits for four of those, so it never seemed to end. A round trip now counts for 5 s at most.

## What the search still reports

Of seeds 0 to 169,999, most of them run once on one of the day's commits, four fail as they do on 9e9f646. One is 138,111. In 88,952 and 157,380 a background `Monitor` waits for a record that never comes, we think because the trace's
wall clock stands still and the seal stays recent. In 165,304 the owner is told of an erasure by a conflict, and a recovery then leaves the erased label out.
