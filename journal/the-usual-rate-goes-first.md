# The usual rate goes first

## The problem

The gate shared a full server equally among tokens, and gave each class a place in every round. So a surge took what steady callers had been using.
[Four tests](overload-causes.md) showed it in simulated time, and the drill's `release` showed it on real processes.

## The rule

A steady flow and a flood look alike once both queue. Only the past tells them apart. So each class, and each token's lookups, has a *usual rate*: the most that passed in a second
while its line kept emptying. A flood's line stands, so it teaches the gate nothing. A flow that is getting less than its usual rate goes first. The server had time for all those rates, so they nearly fit together.

| Option | Verdict |
| --- | --- |
| Multiply a token's weight by its history | Tried earlier. It would also square the ratio of two tokens' rates, since the faster earns more history. |
| A fixed quarter for handshakes and updates | By calculation, the drill's usual new connections alone need a fifth, so a flood of lookups would get them refused. `TestTheUsualHandshakesGoOnBesideAFloodOfLookups` holds that case. |
| Absolute priority within the usual rate | A slowed machine cannot give anyone its usual rate, and would starve every new token. We give eight times the share. |
| A half-life of a minute | The drill's pause of a minute would halve it, and so would a real outage. It is five minutes. |

The price is that a new edge server which joins a full cluster gets a ninth beside one incumbent, and not half. A restarted server knows no habits, and shares equally.

## What each change gained

`release` before the move, seed 11, one run each on six cores of a busy machine. **The share that the drill gauged varied by a third, and that matters as much as any change,** so only the first step is beyond doubt.

| Changes so far | Share | Bystanders missed on pipelines | On new connections | Recovery, s |
| --- | ---: | ---: | ---: | ---: |
| None | 0.31 | 543 | 27 | 10.2 |
| Usual rates; a handshake's cost is carried over; an update costs three lookups | 0.29 | 0 | 63 | 12.6 |
| Updates may hold half of the memory | 0.30 | 0 | 75 | 14.0 |
| A closed handshake counts as a refusal for load | 0.30 | 0 | 29 | 11.2 |
| Monitoring is put off while short work is refused | 0.30 | 0 | 32 | 13.8 |
| Refused updates rest; searches with new tokens queue as updates; a patience of 4.5 s for closed handshakes | 0.37 | 0 | 0 | 11.8 |
| The same with the usual patience, and monitoring not put off | 0.27 | 412 | 35 | 17.6 |
| Monitoring is put off while short work queues, and bulk work gives way to handshakes | 0.35 | 0 | 2 | 11.2 |

We dropped the longer patience at first, and put handshakes before updates, which was not measured alone.
The patience of 4.5 s came back in 627269f4. So a later drill may count a lookup as answered that an earlier one would have missed.

## Wrong guesses

- We took the updates' memory for the limit on recovery, since the backlog drained at just the rate that it allowed. With twice the memory the processors filled instead, and recovery was no quicker.
- Putting monitoring off should have ended its anonymous connections too. But a phone opens that connection beside its first request, and not after it. Accepting and closing those took a tenth of the server.
- At first any refusal of short work put monitoring off. An existing test caught that: updates fill their memory whenever a log stalls, and monitoring would have shared their fate with the processors idle.

## Forged tokens

All pipelines' unverified requests shared one account, so one pipeline's forgeries shut out the others' new tokens. An account for each pipeline would let one token open many.
So they count as guests of the token that opened the pipeline, and one pipeline's may hold a sixteenth of the memory. Two pipelines of forgeries can still crowd out a third that was opened with the same token.
