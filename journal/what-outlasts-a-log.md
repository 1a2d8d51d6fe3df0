# What a phone must keep when it forgets a log

## The problem

Release 0.3.0 promised that a recovery never hides a loss, and tests written against it found five ways in which one did.
Four had one cause. A recovery makes the phone forget its first logs, and facts that it still needed were kept only in them, or
were inferred from something else. Each change below makes the phone check more or warn more, with one exception that is argued in its place.
One design was built for each, and the other options were weighed on paper.

## That the device is no new install

A phone monitors a log's own records from the first entry if it was in use before that log took over, and otherwise from where it joined. It
read "in use before" from the earlier logs. With those forgotten, a sleeper joined the recovered log at its latest distinguished entry, so it
missed a successor that the log had shown to a contact and then dropped. It also called a log that it had missed whole `HistoryNone`.

An app that ships a later first log forgets logs in the same way, and had the same fault. So the fix is in the step that both share: the first log
that is kept inherits the fact. Starting from the first entry checks every distinguished entry that a later start does, so nothing is given up.

## A contact's last value

The digest of a contact's value was lost when a tombstone replaced it, and when its log was closed. Both can happen on the branch that a recovery abandons.
Now a tombstone leaves the digest alone, and a log that is closed or forgotten hands it to the next, unless the phone has verified a later value there.
A carried digest has no versions and no watch, so it asks nothing of any log and can accuse none. Its only effect is a caveat.

An app with no recovery keys keeps no digests, but can still be sent a notice in a new release. It carries a mark that matches no value, and so doubts the
label, as the manual says. That is one record for each contact that has not been looked up since the move.

## A later version

A contact took any version after the copy for the owner's answer to the loss. But a device that slept through the revocation can write the revoked
key again, alone or with more keys. A later version therefore proves nothing. The doubt now ends without a warning in two cases only:

- The current value is the one that the phone last verified.
- The copy is that value. The label then lost nothing that this phone saw, and later versions are ordinary updates.

The second needs a search for version 0. Warning without it is simpler, but would warn of every contact who changed keys after the recovery, and users would learn to
ignore that. The search is verified, and its version is watched like any other, so the log cannot show this phone a copy that the owner will not see. If the log refuses it, or has
retired, the phone warns, since no unsigned reply may excuse a log. If the log cannot be reached, the lookup fails and the doubt stays stored.

This is the one place where the phone warns less. It used to take version 0 of any later log for the copy, and so warned of a label that had lost nothing, was updated, and then moved.

## The record of the notice

The phone took "I monitor the record" to mean "I have compared it with my notice". `Record` makes the first true and not the second. The comparison is now
stored, in the same save as its alarm. A state from 0.3.0 lacks that field, and compares again.

## Time asleep

The hourly poll for a notice, and the reading of the list of addresses, counted uptime, which stops while a phone sleeps. They now take the greater of uptime and
the wall clock's movement. A wall clock that goes back counts too, which costs one early request. The other uses of uptime are deadlines and back-offs of seconds, where time
asleep should not count against a server.

Mending that showed a second hole: of several calls made on waking, only the first waited for the poll, and the rest went to the thief's log. They now all wait, within the same 2 s.

## Checks

`client/loss_test.go` has each case, and each of its six tests fails on 0.3.0. The search for dishonest logs passed on seeds 0 to 2999, both for lies and for false alarms. At that
time it had no recovery among its moves, so it shows only that carrying values did not disturb a move.
