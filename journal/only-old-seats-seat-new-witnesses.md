# Only the old seats, or the operator, seat new witnesses

## The problem

A change of the panel needed most old seats, or else a witness of every old name. The second rule let a log go on by itself after most witnesses had restarted.
But a restarted witness may have an empty or restored disk. A stale copy of the log, such as one restored with its memory, then seated witnesses that had
forgotten the other copy's heads, and signed a second root for the same size. `TestEmptiedWitnessesLetNoSecondCopyOfALogSign` showed it.

We built this fix [once before](bugs/what-no-guard-can-tell.md), and left it out so that an ordinary fault would need no operator. That weighed the two wrongly.
A wait ends with one command, and a fork never ends.

## The rule, and why it holds

A head needs a majority of the seats, and during a change also a majority of the outgoing seats. `Panel.Consents` is deleted, and `Panel.Quorum` is the only test.

A seat is one process, so it has forgotten nothing, and its reservations lie on one branch. Take two copies of a log, and the last panel that they shared.
Each copy's first head of its own needed a majority of that panel's seats, whether or not it had begun a change. The two majorities share a seat, which reserved only one of the branches.
No assumption about disks is left. The one exception is a vouched change, in which successors take their predecessors' places. That is the operator's word, as at a cold start.

## Options

| Option | Verdict |
| --- | --- |
| Ask only when a witness starts empty | A disk that was restored to the stale copy's own head looks like a plain restart, so the fork stays. |
| A witness that stops cleanly names its successor | It spares planned restarts of an only witness. But a snapshot between the stop and the seating forks as before, and a witness of 0.6.1 cannot do it, which is when it matters most. Not built. |
| Three witnesses by default in `keyferry up` | Four more processes in every trial. `up` already vouches when the witnesses' disks are the originals. Not done. |
| **Always a quorum of old seats, or the word** | Chosen. It only deletes. |

One use of the old rule stays. If one witness says that the log is closed for good, the others outvote it when they are a quorum, or when every witness says that the log is open.
Without the second case, a log whose faulty witness was emptied while another restarted could never open, since `vouch` does not overrule a closure. That case signs nothing by itself.

## Cost

Nothing on the path of a head. A log of three witnesses needs `vouch` if two restart within about two heads of each other. A log of one or two needs it at every restart of a witness,
a rolling upgrade included. Its leader asks for the word after 3 s.

## Every log reserves

A log from 0.5.0 signed without its witnesses until the operator ran `keyferry reserve`. That step existed so that nodes could go back to 0.5.0, and this release runs only beside 0.6.1.
So a leader now commits `StartReserving` as the last step before it serves. The same step covers a log that was reseeded beside emptied witnesses, which used to forget that it reserved.

We considered waiting until most witnesses answer, so that an upgrade could not stop updates. The log would then sign unwitnessed for exactly as long as its witnesses were cut off, which is the bug.
The command, its call, its survey of the nodes' releases, and the leader's branches for a log that does not reserve are all deleted. The flag stays in the stored state, since 0.6.1 reads it.

## A false word

A `vouch` for a log that was restored with everything in reach has no fix, and `docs/security.md` now states that as an assumption. Its test demanded a refusal that no code can give.
`TestAFalseWordIsExposedByThePhoneThatHoldsALostHead` replaces it with what we do promise: no answer before the word, none that the phone with the lost head accepts, and then a halt.

## What the change broke, and how we know it holds

We guessed that `keyferry up` would cover a trial's only witness as it was. On real processes it refused one that had lost its disk or been down for a minute, because it judged by the times of that witness's files.
It now vouches when most sequencers have kept running. The tests of the chart and of a rolling upgrade restarted an only witness with no operator at hand, and now have three.

With the fixes, 500 fresh seeds of `TestWitnessSeeds` (from 71000000) pass, with no change to their operator. So do 300 of `TestRecoverySeeds`. Two of those, 71000123 and 71000149, first failed
at a refusal about erasures, and pass since that test's operator was taught to keep a value that no log can date.
