# Owners in a running log take one descent

## The problem

In a running log an owner asked one question for each version that it had missed. Each proved the frontier before that version's entry, and the owner
then climbed from that entry with a whole monitoring ladder in each ancestor. The overload drill's veterans, who have missed over 2,000 versions, did not
finish in 90 s. At full size the daily devices of busy accounts fell further behind as a run went on. [Closing](owner-close.md) already needed only about
three paths for a version, but only in a sealed log.

## Options

We weighed these on paper, and built the last.

| Option | Outcome |
| --- | --- |
| Closing as far as the last distinguished entry, and updates after it | A window is a week, and phones monitor daily. So it would miss nearly every version of a daily device. |
| Closing from the last distinguished entry to the head, again at each call | Sound, but each call repeats the week so far, and the owner must keep every commitment. |
| Closing from the last head to the next | **Unsound.** The greatest version gains ancestors as the log grows. The log can forge it in one, cover it with a later version, and put it back. Counts then differ by one, and the descent never looks there. |
| **The same, and the greatest version is climbed** | One map entry for a page, where the draft has one for a version. |

The request is `owner-close` with a trailer, and not a new operation. A server of 0.5.0 refuses a whole batch that has an unknown operation, but only the item if a body is
malformed. The phone keeps the rest of that round, and goes on in the draft's way for that call. That costs it one round trip. Gateways that list operations need no change.

## The argument

[The manual](../docs/specification.md#descents) has the steps. A page starts at `read`, where the owner knows the count, and opens the versions up to u, the greatest in its last rise q. The claim is about
one page: if a contact accepts a value for a version v that the page opened, at any head, and finishes monitoring, then that is the owner's value or one of the two rejects a proof. It needs only
that the owner later climbs its map and checks every distinguished entry, by either kind of question. So pages, updates and recaps can follow each other in any order. Let the contact's search end at t.

1. **t is after `read`.** Otherwise step 1 of closing's argument gives a count over v at an entry that an earlier page or update found to have v or less.
2. **t lies under an entry that the page inspected.** Closing's four steps hold, with two repairs to its step 2, which says that the contact saw every inclusion that the owner omits.
   - Closing starts at a distinguished entry, which is an ancestor to the left of all that follows it in its window. `read` is not: a search can reach one of its right ancestors having seen nothing of it.
     If that ancestor lacked an old step, the search would pass it as "below", while the owner counted it as having v. So those ancestors omit no inclusion.
   - The contact's head may be later, and its search may start at an entry that was only on the frontier for the owner. The owner checks that entry again when it becomes distinguished, with nothing
     omitted, and requires the same count. Only frontier entries can become distinguished, which is why the owner keeps their counts.
3. **Any other t is after q.** The search then passes q or a right ancestor g, or starts at a distinguished entry after q. There the owner has seen the monitoring ladder of u, or of a later version. Two ladders
   share their steps until they part, so the search finds "above" and turns left, or v is u and it ends at g with the owner's commitment. A climb stops early at an entry that a later page has put in
   the map. That entry is an ancestor of the later page's `read`, so it omitted no inclusion.

Earlier rises need no map entry, since the next ancestor of each is on q's climb, with a greater version. If q is at or before the last distinguished entry, the page has inspected all of q's climb itself.

A device that saves a version still watches it from the entry where its search ended, so [a saved version that is left out](closing-climbs-the-map.md) is caught as before. A promised copy and an
expected value still go by updates, since their positions matter. So do the logs' own records, whose answers all phones share.

## What we got wrong on the way

- **An update could not follow a page.** Section 9.1 omits the ladder of the very entry that added the version before. The log knows that entry, and the owner knew only the ancestor q. They disagree exactly when q is
  on the previous frontier and did not add the version. An unproven position in the reply would let one damaged byte spoil the stored state. Trying both readings would bind every second client. So the page proves that one bit, by one lookup in q − 1.
- **`Own` chased a thief for ever.** Each page went past the search, which then had to be repeated. The request now names the version that the search showed.
- **A page would have ended the call's monitoring while the log put off the climb beside it.** The draft has both in one answer. The phone now counts the climbs that are unanswered.
- **A sealed log would have taken the old way.** After a descent the owner lacks commitments that closing needs. So the descent takes the closing flag too.

## Evidence

`TestDescentsCatchEveryLaunderedValueAtAnyHeads` plays closing's placings of a forgery, with an owner for every choice of heads and of pages' ends. In 440 cases a contact and an owner
are both content until the window ends, and the owner then objects in all.

The search for dishonest logs has a new story for every second seed. Versions come in bursts, the owner monitors in between, and the servers roll between the two releases. The log forges a new version or one
that the owner has read, covers it, and swaps it away. In one seed of four, all other traces begin with servers that know no descents.

| Planted bug | First seed that shows it |
| --- | ---: |
| A page adds nothing to the map, which is the third option above | 395 |
| The map is not climbed beside a page | 395 |
| A page goes no deeper than the distinguished entries and the frontier | 69 |
| A page skips distinguished entries | 25 |

The search cannot leave out an old version and keep a later one, so only `TestAPageShowsTheEarlierStepsAgainInEachAncestorOfItsStart` covers the first repair of step 2.

## What it saved

Real processes on three cores, with 80,000 accounts, 4.7 million heads, one replica and two lookup servers for each log. The figures are the processor time of replicas and lookup servers above idle, in three groups
of devices one after the other. Each column is one run, on a machine with a load average of about 50.

| One `Monitor` | 0.5.0, ms | With descents, ms | kB sent, before and after |
| --- | ---: | ---: | ---: |
| Missed 962 versions in half a year | 7,234; 6,799; 6,785 | 1,872; 94; 219 | 12,800; 2,150 |
| Missed 3 to 8 versions in 2 to 8 weeks | 7.2; 7.1; 8.0 | 2.6; 2.4; 2.3 | 84; 60 |
| A daily device | 1.35; 0.97; 1.17 | 1.01; 0.87; 0.86 | 15; 15 |

The columns also differ in the lookup servers' store. The first four veterans paid for joining the tops of half a year's entries, which a server does once, and the twelve shared four accounts. So a veteran
costs 0.26 of what it did on a cold server, and 0.01 to 0.03 on a warm one. Its proofs shrank from 70 MB to 3 MB before compression.
