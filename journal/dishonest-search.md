# Searching for a dishonest log

## The problem

Release 0.2.0 passed its tests of single lies, and yet had seven kinds of lie that lasted for weeks with no alarm.
Each combined a few steps that are sound alone. Fixing those seven would say nothing of an eighth, so we built a
search, which [the manual](../internal/testing/README.md#the-search-for-dishonest-logs) describes. It plays the real client
against logs in memory that answer with the real prover, because the faults lay in what the client stops checking, and
a model of the client would have had our own blind spots.

## The rule was harder than the search

"Someone has an alarm or an explicit unverified" excuses 0.2.0, which said "unverified" of any archived log and
"unfinished" of any seal without a final record. So an excuse has limits. "Unverified" covers only answers from before it was
said, in a log that has a receipt. "Unfinished" is no warning. A fork that lasts can only be shown by comparing heads,
so the search lets phones compare then, and only then: otherwise comparing would also excuse a fork that heals.

A phone that first meets a log after it has taken back a seal is treated as being on a fork. It could read every distinguished
entry since the log began, but that gains nothing: whoever has the key can show it a real fork from before the move.

## Drawing traces

We did not build uniform draws or a coverage-guided search. By estimate a lie of five ordered steps is one uniform trace in
100,000 or more, and feedback would make a seed mean something else after each change to the client. A seed is instead an honest
operator's steps with a few departures. About half of the traces end in an alarm, and 14% deceive a phone.

The odds decide everything, and our guesses at them were mostly wrong:

| What we tried | What happened |
| --- | --- |
| Lies with no cover-ups | In 140,000 traces on 0.2.0 it reported neither a late copy nor a healed fork. |
| A lie is often followed by its cover, and a phone acts just before that | It found the late copy, at seed 513. |
| A rejoined phone gets all of the fork's archives | That gives the fork away in the next log. It must be able to get the first log's alone. |
| Shrinking to any failure | A rare fault shrank into a common one, and was reported as that. Shrinking now keeps the same fault. |
| Trusting the first seed that shows a planted bug | Three showed within 2,100 seeds, and after a small change none of them did in 30,000. Count the failures, not the first. |
| The odds of bac3fde | Three planted bugs did not show in 40,000 seeds. It seldom took back a hurried seal or omitted a receipt. |

A third of a trace's time went to building tables for VRF keys that were only validated, so those are now built on first use.
A trace takes about 7 ms of one core.

## What it finds

The table gives an early seed that shows each fault. The first column is 0.2.0's client, where 299 of the first 20,000 traces fail. There the honest
operator waited 16 days before a seal, since it could not yet pad. The others are today's client with one check taken out.

| Fault | Seed on 0.2.0 | Seed with the planted bug | Failures in 20,000 |
| --- | ---: | ---: | ---: |
| A missing copy, after retirement | 4 | 123 | 106 |
| A seal taken back | 318 | 318 | 3 |
| An archive with no receipt | 1,116 | 1,116 | 5 |
| A frozen list that shrinks | 1,565 | 2,716 | 12 |
| A remembered tombstone | 2,675 | 2,675 | 6 |
| A successor that waives freshness | 3,362 | 3,362 | 2 |
| A fork that heals | 9,905 | 506 | 5 |
| A late copy | 10,947 | 10,947 | 2 |
| An archived log that is never tried again | not looked for | 3,093 | 4 |

It also found five faults in the fixes themselves, none of which we had thought of:

- With an archive and no final record, `Monitor` said "unfinished" for ever. The owner never reached the next log, where contacts read a forgery.
- A log could take back its seal after its successor had been retired, and a sleeper went on using it.
- An owner who had passed through two moves was told of a version after its tombstone as an ordinary change. Its repair reached nobody.
- A log that came back after its archive was called closed, though the owner could no longer tell whether its copy had been late.
  Checking that would need the copy's exact entry, which the owner has by then forgotten, so the history stays unverified.
- A fork still healed if no later log copied the final head, and the contact had nothing left to monitor. That was one trace in 200,000.

With those fixed, at 179de79, seeds 0 to 399,999 found nothing: 55,652 traces deceived a phone, and each was noticed.
Seeds 0 to 19,999 with an honest operator raised no alarm.

## What it cannot find

The last of those faults shows that a clean run is weak evidence against a lie of more than about six steps. The odds were also tuned
on the known faults, so they favour lies like those. A caveat or a lasting refusal excuses the whole trace, so a second lie behind one
is not seen.

Some things are outside the model: altered bytes and unsigned flags, a log that answers one phone from records that it has disowned to
another, a third branch, several labels in one `Sync`, an owner's second device, pins, wrong clocks, lost state, and an auditor.

Accidents, unsigned lies, a second device and recoveries [came later](search-with-accidents.md).
