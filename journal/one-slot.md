# An update is a compare-and-set on one slot

## The problem

Release 0.3.0 recognised a device's own write by its value. It kept that knowledge in `pending`, `landed`, `untold`, a list of leaps and eight
flags, and had two write paths: one through the ownership, and a [leap](review-of-leaps.md) for a device that was far behind. After
[three fixes](repeated-update.md), reviews still found seven wrong results there. In the worst, an unknown outcome wrapped a conflict, so the repeat
that the manual advises brought back a revoked key. Others lost something at a restart, a retirement or a recovery.

We first mended each directly (866c520). That took one more stored field and five more special cases, and nobody could say that the list was complete.
Its tests stayed, and its code lasted until 4e9f04c.

## The design

`client/internal/update` is a pure state machine. The device knows a latest version, and the place after it is the *slot*. Before it sends a value it stores
the digest, and only a verified look at the slot says what became of it. A version is the device's own only if it is in the slot and has a digest that was sent for it.

There is one write path, which is the old leap: search, write, search. The ownership is not consulted, and catches up in `Monitor`.

The server that the phone called answers the write with the second search. We wanted that to need no negotiation during a rolling upgrade:

- A new header of ours would fail the CORS preflight of a 0.3.0 server, so the phone asks with `Accept`, which needs none.
- A new field or call between nodes would be refused by a 0.3.0 voter, so the request reuses a flag that means nothing on a write.
- A new voter answers with a bare head, and an old one with the draft's answer, which begins with the same bytes. Whoever gets either, lookup server
  or phone, reads the size and searches at it. So no search backs off, and there is one fallback and no detection.

## Why the phone still checks all that it did

An update used to verify an `UpdateResponse`, which shows the value in a new entry, and the version absent just before. It now verifies two searches, and leaves the rest to monitoring.

**P1.** The call returns a save only if a search *in that call* showed the value at that version, under a head that the device has stored. No answer to the
write, and no claim that monitoring has been given, counts. That is stricter than before, when an answer that named a distinguished entry proved nothing until later.

**The log cannot take the version back.** A search proves the version in the entry at which it ended. If that entry is distinguished, the owner checks it anyway.
If not, the device stores a contact's watch on it, and climbs to a distinguished entry with the commitment that the search showed. It also stores the version, digest and
commitment as a *duty*. Monitoring must meet that version in its place. Other bytes there, an earlier tombstone, or a later search without it, is an alarm. A duty is known by its commitment
once its bytes are erased, and then gives the content to compare a copy with.

**Nothing that a contact is shown escapes the owner.** The ownership stays where it was, so `Monitor` reads every version and checks every distinguished entry, as it does
for versions that another device wrote. For a new device the first search stores the start, which is the last distinguished entry of that head, just as `owner-init` had it. `owner-init` is
asked later, about that same entry. Only versions up to the one joined at are not news. If that search met a tombstone in a log that is not sealed, the ownership starts in the
old log, and in the new one from before its first entry, which checks more than 0.3.0 did.

**A move.** The write path follows a tombstone as a lookup does: it holds the successor to its name and to `copied_by`, and a seal sends it on only once the final head is recorded. It compares
the copy with the version before the tombstone. If they differ it sends nothing, and has monitoring catch up and raise the alarm, so that alarm is raised in one place and can be acknowledged.
The tombstone becomes a duty and a watch, and monitoring checks the copy's position.

**What is later than before.** A device that updates and never monitors used to read its missed versions at each update, and so noticed a hidden one. Now it only notices that it has a conflict. If the
log retires first, the versions that it skipped are never read, as after a leap: the history is reported unverified, and the copy is news unless it is the device's own last value.

**What cannot be known.** If the slot's log is gone, version 0 of the next decides by its value. Suppose that a reply was lost, and another device then put back exactly the value before. The copy
looks untouched, and a repeat saves the value again. Refusing would instead give every sleeper a conflict at each retirement.

The search for dishonest logs passed seeds 0 to 2,999 on the new path, with an honest operator and a dishonest one. Before that it found one false report, at seed 186: past two retired
logs, a copy that an update had seen was taken for another device's version. A duty now records who wrote its version.

## What it costs

`drill steady` with 200 updates a second for 30 s, owners sent to the 3 lookup servers, and 6 voters of one core. The machine was shared and busy. A run with one update a second
cost the voters 2.7 to 3.0 s and the lookup servers 1.2 s, and that is taken off.

| Phones | Servers | Voters, an update | Lookup servers | p99 |
| --- | --- | ---: | ---: | ---: |
| 0.3.0 | 0.3.0 | 2.2 and 2.6 ms | 1.6 and 1.7 ms | 1.6 s |
| new | new | 0.9 and 1.0 ms | 1.2 and 1.3 ms | 1.5 and 1.6 s |
| new | 0.3.0 | 0.9 ms | 1.3 ms | 1.6 s |
| 0.3.0 | new | 2.5 ms | 1.7 ms | 1.6 s |

These leave out the monitoring that is put off. We expected the bare head to show, but at this size the draft's one proof is lost in the noise: nearly all the gain is from the
reads that the phone no longer asks for. An update within a minute of `Own` took one round trip, and now takes two. A new device's first `Monitor` takes one more, for `owner-init`.
In a small `drill move` with updates aimed at the moving labels, the p99 was 1.9 s, and 2.0 s for those that met the move.

## A hundred thousand seeds

At f685e88, nine of the simulation's seeds 20270000 to 20369999 failed, all with a value saved twice. We traced eight, and each was the same story. An update was saved
but heard nothing, another device wrote over it, and a `Monitor` beside the call returned that version. The app then repeated its call, and the value was saved again.

That is the rule that we chose: the base follows what the app has been given, since the user may be revoking the later key. The oracle did not know what `Monitor` had
returned. It now accepts a second version only directly after the very one that `Monitor` gave that phone, and a second reader checked the change. The nine then pass.

The price of the rule is real. An app that repeats by itself, beside a `Monitor`, can put back a key that another device has just revoked, and the manual now says to ask first.
A client that writes over a version which the app was never given fails only about one seed in 3,200, so it is [the walk](every-interleaving.md) that guards that.
