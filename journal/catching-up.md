# Catching a phone up in one call

## The problem

A phone may wake before, during or after a move, or after two. It has to learn what its other devices did,
monitor in each log, close the sealed ones and compare their final heads. It may die at any point, and
other calls run on the same client meanwhile. Done as the draft describes it, each missed update and each
page of monitoring is a round trip, for each of three labels in each log. On a mobile network a round
trip is 150 ms.

## The design

We did not write the catch-up as a procedure, because each point at which it could be interrupted would
have needed its own recovery. The client runs **rounds**. A round reads the state, asks for whatever is
missing in one batch, checks all the answers against one view, and commits them together or not at all. `Monitor` runs
rounds until nothing is missing. Recovery is then the same code as the first attempt, and lookups and updates
are rounds too. The crash tests fail every save in turn, and needed no change to the client.

A sleeper takes four round trips:

1. Old log: the seal, its own label, the versions that it missed, the successor, and monitoring as far as it can go.
2. Old log: the rest of monitoring, closing, and its contacts.
3. New log: ownership from entry 0, the copy, later versions, and the record of the final head.
4. New log: monitoring.

The second cannot join the first, because a monitoring request names the owner's greatest version. Rounds 2 and 3 could
overlap. We did not build that: it saves 150 ms in the background, and a crash could then leave
the new log ahead of an unproven tombstone.

## Asking before knowing

An update without values reveals one entry's versions. But the request names only a version number, so a
batch can ask what follows g, g+1, g+2 and g+3 before it knows that they exist. A wrong guess costs a
short refusal. The search in the same batch gives the true count, and the next round asks for up to 64.

`BenchmarkCatchUp`, nine months and one move, on in-memory logs of 4,000 labels and 71,000 entries.
The first column is the same code with `guessAhead` and `mostAhead` set to 1.

| Missed updates | One at a time | Asking ahead | Questions in those batches |
| --- | --- | --- | --- |
| 0 | 4 trips, 147 kB | 4 trips, 147 kB | 28 |
| 3 | 7 trips, 223 kB | 4 trips, 225 kB | 28 |
| 20 | 24 trips, 564 kB | 7 trips, 551 kB | 49 |
| 200 | 204 trips, 5,133 kB | 24 trips, 4,760 kB | 246 |

**The 500 kB target is missed for busy accounts.** Each missed update costs about 20 kB here: the proof of its entry, and
following it up to a distinguished one. The draft requires both for every version, and they are what shows that a forged
version did not come and go. In `drill wave --scale 0.0002 --lookups 20 --sleepers 200 --replicas 1` the median sleeper took
225 kB, 8 of 200 took over 500 kB, and the largest took 4.5 MB.

## Waits at a 150 ms round trip

From `TestWaitsAtAMobileRoundTrip`. The clock is simulated, so they leave out TLS handshakes, transfer time and computing.

| Call | Wait |
| --- | --- |
| Lookup | 150 ms |
| The first lookup that meets a tombstone, and so reads the successor | 450 ms |
| That label again | 150 ms |
| Another moved label, before the seal | 300 ms |
| A new device's first lookup after the seal | 450 ms |
| `Monitor` after nine months and a move | 600 ms |
| `Monitor` after a week | 150 ms |

## Smaller decisions

**The seal alone does not let a lookup skip the old log.** A lagging replica of the new log can truthfully prove a label absent
before its copy arrives. A tombstone names the size that rules this out, and the seal names none. So the
client keeps asking the sealed log until it has seen the final head recorded in the new one, which comes after every
copy. With the rule removed, `TestLaggingNewReplicaCannotDenyACopy` fails.

**`sealed` is searched for, and not owned.** Owning it would cost a proof in every distinguished entry. All that it could show is that another phone was
given another final head, and the record in the successor, which we do own from entry 0, shows that.

**A proven wrong is an alarm, and the state moves on.** A failed check must change nothing. But if a wrong copy
counted as one, the owner could never get past it to write the right value.

**Erasure would have stranded owners.** An owner must process every version, and erased ones have no opening. We considered a mode that
tracks the label by searches until the next distinguished entry. Sending the bare commitment in the update's response is a
few lines, and keeps every check but the value's.

## Bugs, and what found them

| Bug | Found by |
| --- | --- |
| A log could escape contact monitoring by calling the request invalid, which we passed on as an ordinary error. | The lying log |
| A seal and a successor read in one batch were each compared with the state, and not with each other. | Reading the code, while chasing the next one |
| A device that began to own a reserved label after its record was written never read the record. | The lying log |
| When the search for an announced seal met a lagging replica, an absence at the final head was returned as current. | The simulation, seed 1538 |
| An update was reported saved because the next version, written months before by another device, had the same value. | Replaying a trace |
| The reads inside an update had a lookup's 750 ms, so updates failed in bursts during a busy move. | `drill move` with aimed updates |

The fifth was a wrong belief, that an equal value means a retry. Now a version is ours only if the log says so or a
send was in doubt, and a device that has not confirmed its label for a minute catches up before it sends. That costs most real updates a
round trip, beside a wait of up to a second for the epoch.
