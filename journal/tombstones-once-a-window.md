# A remembered tombstone is searched for once a window

## The problem

Between a move and the seal, every call of `Monitor` searched again for every tombstone that the phone had followed. With 500 moved contacts that was over a megabyte a day.

[The search](when-a-phone-stops-watching.md#remembered-tombstones) catches one lie. The log writes a version after the tombstone, and a device that first owns the label afterwards stays in the old log, while contacts read the new one.

## The rule, and why it is enough

A tombstone is searched for at the first call after it was followed, whenever an entry that came after its last search is distinguished, and at the final head.

1. The last search, at size n, showed no later version in the last entry or the last distinguished one. So a version that keeps an owner at home was added at n or later.
2. That owner requires its version in every distinguished entry from then on, and in the final entry. If the log takes it out again, the owner raises the alarm.
3. A search starts at the last distinguished entry. So the first one after such an entry meets the later version, and the contact raises the alarm.

Once the log has run for a window past entry n − 1, some later entry is distinguished. So the lie is found within a window, where a daily call used to find it within a day. A forged value in one log already has that bound.
The tombstone itself is watched at every call, as before.

A call that is short of time asks about contacts in its first round, with the view of the call before. If it went by that view alone, a phone that monitors weekly would search only every second week. So a search is also due
whenever the phone's clock says that the view has missed a distinguished entry.

The size of the last search was stored already, so no format changes. A stored time would have spread phones' searches over the week. As it is, all phones search in the day after a distinguished entry, which is the load that every day used to have.

## Evidence

The search for dishonest logs drew this lie after a checked tombstone only at seed 11,644. It now has a story for it, and finds a client that searches only once at seed 10.

`BenchmarkMovedContacts` monitors daily for three weeks, with 500 contacts. Its bytes are neither shortened nor compressed.

| A day, at the mean | kB | Questions | Round trips |
| --- | ---: | ---: | ---: |
| Before | 3,557 | 702 | 9.3 |
| **Once for each distinguished entry** | 714 | 297 | 5.2 |
| And no question about a watched version that has nothing to climb | 712 | 183 | 4.1 |

We dropped the last row, which saves almost no bytes. It would spare a daily device most of its second request, so it may be worth taking up for the servers' sake. The tests of budgets count those questions, and would need new set-ups.

The gain depends on the distance between distinguished entries, which is between half a window and a whole one. At an entry a second and a window of a week it is just over six days, as in the benchmark.
