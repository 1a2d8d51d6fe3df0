# A phone expects what its account service writes

## The problem

When a messenger's servers publish the keys, we tried the owner's side as a new user would, and met three faults. The phone
reported its own new key as it would a forgery, which teaches users to ignore the report. A key that was never published went
unnoticed, so a revocation could be dropped. And `Own` takes the first value that it finds on trust, which at a sign-up is the one that matters.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What is excused | Let the app filter `Report.Changes` by value | Not built. A revoked key that returns has the same value. |
| | Name the slot, by passing an earlier answer as `Replace` does | Not built. Two changes in a row have no answer between them, and the publisher may skip the first. |
| | The first version with the value, if only expected ones came before it | Built. |
| When it is missing | By the phone's clock | Not built. An outage or a stale replica would accuse an honest log. |
| | By the time of the head that `Monitor` is shown | Not enough. A log can hold the key back for weeks, and write it when the owner's request arrives. It is the planted bug `late-value-is-in-time`. |
| | Also by the time of the entry before each version | Built. The draft's answer to an update already proves that time, so servers need no change. |
| An unchanged value | Count it as met at the call | Not built. The phone may not know of another device's key, whose removal gives the earlier value again. |
| | Count it as met if it is current at the deadline | Built. |
| A new account | `Own` before the sign-up | Works already, but the phone has no token until the account exists. |
| | Store an ownership that has seen the label absent | Built, as `OwnNew`. It is the state of an absent label that has just come from an earlier log, so it needs no new check. |

## Why it is safe

**Nothing is read less.** The ownership reads and proves every version as before. An expectation only decides whether one is
reported. Claims are judged once they are proven, and the expectation's end, the alarm and the ownership's progress are one save.

**An excuse hides only what the app asked for.** A version is excused only if it has the digest of an expectation that is still
awaited, and it ends that expectation and all earlier ones. So each excuses one version, in the order of the calls. Any other
version is reported, and takes the excuse from every expectation that was made before the device knew of it, since it may be a revocation. So does
a log that is gone unread, unless its copy is the very write that the device knew last. A call with the same deadline is a
repeat and changes nothing. One with a new deadline gets no excuse if the value is among the last 16 expectations and has been used or overtaken, or if it
is among the last 64 values that the device saw replaced. A thief can flush the second list, by 64 reported versions, but not the first.
A wrong copy is still an alarm, since a version 0 that should be a copy is never excused.

**The alarm accuses only by signed bytes.** It needs an entry whose timestamp is after the deadline, and in which the label's greatest
version is one that the ownership has read, with none of the expected value since the call. That is either the head of the owner's
search, or the last entry before a version that the answer covers. If that entry is distinguished, the lack rests on the position that
the answer names, as it does for a late copy. An unsigned claim of erasure does not end the duty.

**A log cannot avoid it.** Contacts accept no head older than `max_behind`. So to show one the old key later than that after the deadline,
the log must sign an entry after the deadline without the new key. Timestamps never go back, so the entry before the key's is past the deadline too.
While a value is awaited the owner takes no recap and no page of closing, which would name only a later entry.

## What remains

- If both the version's entry and the one before it are distinguished, or that one holds the previous version, the answer may cover only an earlier entry.
- A device cannot know of a revocation that the log never showed it. The device that asked for that one raises the alarm.
- A value that came late in a log which retired unread is reported as a change, with no alarm. That history is unverified.
- A version that the device had yet to read at the call can meet the expectation. Whatever has replaced that version is reported.
- A service that skips a value for another device's later one causes an alarm. The phone cannot tell that from a dropped revocation.

## Evidence, and what failed

`TestExpectations` has about 75 stories, with a restart after every step. One seed in three of the search for dishonest logs has a trace with an
account service, and five bugs are planted for it.

We first never called a version 0 late if the log before had gone unread, since it might be a copy. The search's 176th trace
broke that: after a recovery that the phone had yet to hear of, a sign-up was published 20 days late with no alarm. The notice says where the copies
end, so a version after that is now judged like any other.

Seed 11276443 found a second gap. The phone expected two keys, a recovery lost the later one unread, and the service then wrote the earlier one, which was excused.
A recovery now leaves an excuse only to the newest expectation. That one may also have been written, revoked by another device and lost. We let it stand, and the search
allows it, since an operator who writes it again gains no more than by never writing the revocation.

Seeds 11502992 and 11513105 made two rules stricter. Every reported version now takes the excuses away, even one that was expected. And an absence after a log that
retired unread vouches for nothing, since that log may have dropped the label.

A review found two more faults. A retry with a later deadline left a second expectation, which raised a false alarm once another device had written. One version now meets both.
And we had taken a log that the device never saw for one that ended before the sign-up, although `OwnNew` makes no request. The account now keeps the time of that call, to compare with the seal's.

With these fixes, seeds 11282000 to 11283999 pass whole. So do the account service's traces of seeds 0 to 11999, and 6,000 more that we drew alone from seeds 11530000 to 11532999.
The machine was crowded, so that is thin: one of the gaps above showed only after 13,000 such traces.

In a test log of a year and 1,100 entries, `OwnNew` and the first `Monitor` took 5 round trips and 29 kB, against 6 and 17 kB with `Own`. It checks every distinguished entry, so that grows with the log's age.
