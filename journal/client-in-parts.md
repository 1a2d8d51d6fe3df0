# The client, in parts

## The problem

Release 0.3.0's client gave wrong results in over a dozen ways, and most were one fault: something that the phone had yet to check was
forgotten. `Client` had 157 methods. Any of them could take the lock, send a request, judge a proof and change the state, and `logState` mixed
what was proven, what was saved and what lasted until the process ended. Nothing showed which facts a restart would lose.

[Updates](one-slot.md) were rebuilt first. This entry is about the rest.

## What we did

| Part | Has |
| --- | --- |
| `state` | Each log as `Proven`, `Progress` and `Cache`. The first two are stored. The cache may hold only what can be learned again. |
| `monitor` | Tasks that read the state and plan a round. Checking a round touches no state, and committing it makes all its changes or none. |
| `fork`, `fetch`, `clock` | Evidence, delivery, and time. |
| `client` | The public calls, the lock, and the loop that runs a task. |

The largest types now have 32 methods. A test holds them to 40, and keeps locks, clocks and I/O out of the rules.

At first we moved the rules, and did not rewrite them. A question still carried a closure that checked its answer. Plain
data would be easier to walk exhaustively. But it would have changed what a phone checks while the write path was changing too, and a move can be checked
by the old tests. They passed, all but one, which caught an edit that we had failed to carry over. The search still found each of the 11 planted bugs.

The public types could have been aliases of internal ones, which would have saved the conversions. We kept them, since `go doc` shows no fields through an alias.
The price is that every alarm passes through `public`.

## It did not come out smaller

| After | Lines | Without comments, blank lines and imports |
| --- | ---: | ---: |
| 0.3.0 | 7,858 | 5,849 |
| The known faults were mended | 8,251 | 6,141 |
| One write path, with its migration (4e9f04c) | 8,588 | 6,358 |
| `fetch` and `fork` (272591a) | 8,895 | 6,502 |
| `state` and `monitor` | 9,180 | 6,569 |
| Questions as data (acf6bd0) | 9,671 | 241 more than just before |

We had expected the split to uncover much that was dead. Apart from the load generator's switches it found almost none. The split added 211 lines of code, and more of comments and imports.

## Questions as data

A second pass (5707b94, 0af74c0) took the closures out. Each kind of question is now a type that holds what the device knew when it asked, with one method
to verify a reply and another to judge it. Each change is a *finding*, also a type, and one that the state may contradict is a *claim*. So the methods named `apply` are all that
a commit can do. An update's three questions moved beside the others, and no other package can make one up. A task is still a function, which looks at whether its last round committed.

We hoped to end under 7,900 lines, and went the other way: this added 459 lines to 9,212, of which 241 are code. A type and its methods are longer than a closure. We looked again for dead or
doubled code and found only scraps, such as two copies of when an owner waits for the record of a seal. We saw no way to lose 1,300 lines but to drop a feature or an old format.

We thought of two other shapes, and built neither:

- **One struct for all questions, and a switch, as etcd's raft has.** Every question would carry the fields of some twenty kinds, and a rule would be far from its facts.
- **Verify the whole batch, and judge only at the commit.** That is purer, but a log could then follow a signed lie with garbage, and turn an alarm into a retry. So each answer is judged before the next is read.

For the same reason an owner's answers still change a copy of the account, in order. Its task now has a named goal, and a round a named reach. The facts that it has learned stay
as four booleans, since they are independent, and one list of states would be their product.

To see that no rule had changed, we ran seeds 0 to 999 of the search for dishonest logs three times on each side, and hashed each trace's requests (operation, length, least size and token),
saves (kind and length) and results. Of 3,903 traces, 3,894 had a hash in common. Eight of the rest differed between runs of the old code too, and the ninth matched on a fourth run. Both that we
read had two calls of one phone side by side. That comparison ran from a75cf26. The first commit had the same test on seeds 0 to 299, where 1,179 of 1,180 matched, and a review. The search still finds all 35 planted bugs.
A lookup with the generator's memo makes 49 allocations where it made 55. It took 52 to 56 µs against 53 to 61, on a busy machine.

## A failed save

It had a code that was no outage's, but no name, so each SDK wrapped its own storage to recognise it. And `Monitor` returned the first of its errors, so a log's refusal or `ErrPaused` hid it, and told the app to try again while
nothing was kept. `ErrNotSaved` now outranks those two. It does not outrank every error: a conflict that has moved the base must reach the app, or the next update would overwrite a version that it never heard of.

## Duties that were dropped

- **The entry of the final record.** A copy is late if it comes after that record. A search gives only an upper bound on its entry, and the log could
  refuse the exact one with an unsigned "not found". The phone then closed the log on the bound, and forgot the tombstones. Now it does not close until it has the entry.
- **A recovered copy** had no deadline, since renumbering the logs dropped the tombstone's. The notice's `FilledBy` is one. The search for dishonest logs
  found this. A late copy is a caveat and no alarm, because another device may honestly save a lost value again.
- **A loss that looked like a lie.** If the recovered log had retired before the owner woke, the missing value was first met in the next log, and was an alarm.
  It is a caveat if the owner read nothing in any log between. If it did read one, it has met the recovered value there, and a later loss is a lie.
- **A reply that outlived its log.** A log could hold back a forged answer, seal, let a concurrent `Monitor` close it, and then deliver. The lookup returned the value, and its duty had
  nowhere to go. A review of the rebuild found it, and 0.3.0 has it too. A round now changes nothing if its log has closed or retired since it was planned.
- **An app that ships a later log** dropped a fork check that was still owed. That is now a caveat. The old log's configuration is gone by then, so if the shipped log is audited, we assume that the old one was.
- **A notice's serial** began again after a restart, so acknowledging an old report could drop a change that nobody had seen. We found that by reading. The last serial is now stored.

## What is left of a pass

A paused `MonitorWithin` kept [a bookmark](monitor-budget.md), which skipped any contact that was added before it. Pulling the bookmark back would have been
five lines, but an app that looks contacts up between calls might then never finish. So each contact notes the pass that last checked it, and a lookup that adds to its duty clears that. This costs a
save for each tombstone in each pass, which is why we had rejected it before.

Our first version numbered a pass as it began. A failed check then changed the state, which a test forbids, so a pass is stored with its first result.

## A silent server

An archive that never answered used up every budget before any log was asked, and so would a silent old log. Each server now gets a third of a
call's time. That leaves a third if both are silent. We did not measure other shares.

## Connections

Hedging after 60 ms doubled the handshakes just when they were slow. We modelled three servers, 75% busy with new phones, that queue a handshake for up to 300 ms,
and gave them four times the load for 3 s. These are simulated medians.

| A request that is connecting | Before | From 2 s after the burst |
| --- | ---: | ---: |
| is hedged as any other | 8 ms | 318 to 338 ms |
| is left alone for 500 ms | 8 ms | 8 to 11 ms |

The price is that a phone with no connection waits 500 ms, and not 60, for a replica that hangs. We did not hedge on a new connection to the same address. It would save the first
lookup after a NAT has forgotten a phone, but it would also send a handshake with every slow request to an overloaded balancer. That lookup fails, and the next one reconnects.

## The load generator's switches

The fleet had told its clients to skip contacts, and to share a cache of tombstones. It now keeps that cache itself, and asks for a label in it through a client whose
app starts at the next log, which sends the same search. A sleeper takes its own head by `Testify`. In one small move, run side by side on a busy machine, the generator took 882 µs a
lookup against 889, and 26.8% of lookups asked both logs against 27.2%. A mindful phone's `Sync` now sends one batch more than a real phone's would.
