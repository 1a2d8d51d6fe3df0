# Giving the search accidents, and what it found in the rebuilt client

## The problem

Tests written against release 0.3.0 found some twenty wrong results in the client. The [search for dishonest logs](dishonest-search.md) had passed 400,000
seeds and shown none of them. There were two reasons. Its world lacked the moves: no message was lost, no refusal was false, nothing dropped was put back, and nothing was
recovered. And it had one rule, that a deceived phone is noticed, while half of the faults deceive no contact. They overwrite a version, or misreport a save.

## What changed

**A call runs on a task of its own.** The network can hold its request or its reply while the trace goes on. That one mechanism gives races between devices, a move or a recovery in the
middle of a call, and two calls of one phone at once.

**A write is judged as it reaches the log,** against what that device's app had been told. The rules know nothing of intents or slots, so they ran unchanged on the mended
form of 0.3.0's write path and on the rebuilt one. They go by values, so they excuse what the manual excuses: two devices that send the same bytes.

**An excuse has narrower limits.** Any caveat used to excuse a whole trace, so a recovery would have excused everything after it. Its caveat now covers only earlier answers.
`Compare` excuses no fork in which the operator cannot recognise the phone, since `Monitor` must find that alone.

**Some traces start from a story,** which fixes the order of a few moves. We wrote most stories from the known faults, so finding those faults again says that the rules can see them, and not
that chance would. Our first traces still missed five of them:

| Fault | Why the search missed it at first |
| --- | --- |
| Closing drops the owner's map | The new write path watches a saved version as a contact does, which hides the loss of the map. The map is the only guard once a reply is lost and `Own` meets the version. |
| A denied record hides a late copy | In a short log the record's entry is distinguished, and the denial is an alarm anyway. |
| Closing forgets a comparison | The bug as we planted it tripped another rule first. |
| Closing forgets a contact's value | Too many steps in order, with no story. |
| A recovery revives the device's own value | It needs a recovery that keeps every head and yet copies an older value, and a story. |

Each fault of 0.3.0 is now a planted bug that must show as the fault it names. Of the 35, the rarest first shows at seed 4,669. Running them all took 32 minutes of processor time, and 266 and 134 s in two runs on a
shared machine at a load of over 100. That would be about a minute on 32 idle cores, which we did not measure.

## The review

The client's first fixes and both rebuilt parts were reviewed by a model that had written none of them, by reading their arguments and code and by running the search.
All of these were real, and all but the last are mended.

| Found by | Fault | In |
| --- | --- | --- |
| The search | A new device that died after its first search of a sealed log could never open its state again. | The new write path |
| The search | A log called a saved value erased and moved the label with no copy, and the owner heard nothing. | The new write path |
| Reading, then the search | `Replace` wrote although a recovery had lost the version that it was given. | The new write path |
| The search, twice | A call whose slot had gone with its log said that it had saved nothing, and had. | The new write path |
| The search | A recovered log showed an absence for weeks, and then added the right value unnoticed. | Recovery |
| The search, twice | A lost sign-up became an alarm once the recovered log had moved on. | Recovery |
| Reading | A log held a forged answer back until a concurrent `Monitor` had closed it. The answer was used, and never watched. | Also 0.3.0 |
| Reading | An app that shipped a later log dropped a comparison that was owed, and a recovery's deadline. | The first fixes |
| A direct test | An old log that trickles its reply uses up every budget before the live log is reached. | The first fixes |

We left the last. Cutting a reply off at its share would keep a phone on a slow link from ever closing a log. The same operator could trickle the live log's replies instead, and either way
each call ends in `ErrPaused`, which an app must not count as a success.

The worst, the held answer, was found by asking of each place that drops a duty what happens to the answer that brought it. The search could already hold a lookup, but
did so only under an honest operator. It finds that fault now, with a story.

Reading [the argument for one write path](one-slot.md) and [the one for recoveries](what-outlasts-a-log.md) found no false step. The first left out that a duty met only by its commitment must still
give the copy something to be compared with, which is the second row. The second holds a copy to its value but not to its time, which is the fifth.

**Old states.** In a scratch copy we linked 0.3.0's client into the search, and upgraded each phone at a random move, over 5,000 honest seeds. Every state opened. Each failure that remained was one where 0.3.0 had
already acted or forgotten: it had dropped a contact's value on closing a log, taken its own value for another's, or learned of a version in a call that failed. No migration can restore those.

**Changed tests.** We read every test of the client that the rebuilding changed. One and a half were removed, with the load generator's switch that they tested. Two allow an update or a first `Monitor` the
round trip that the new path costs. The others were only re-aimed at the write, or renamed.

**Afterwards** monitoring's questions were rewritten as data (5707b94). Reading that change found no difference in the rules. Seeds 0 to 11,999 then passed with both kinds of operator,
which is 48,000 traces, and every planted bug showed.

At 240c08e, the fresh seeds 100,000 to 119,999 found no unnoticed lie in 40,000 traces, of which 8,842 deceived a phone. Three of 40,000 honest traces failed, in two ways, and both times the rule was
wrong. One took a new update for a repeat, after a recovery had revived a value that the app knew to be replaced. The other missed that a device had itself sent the same bytes as another. The manual
allows both. With those rules corrected the seeds pass, and the planted bugs of honest traces still show. The two walks of [every interleaving](every-interleaving.md) with 24 and 53 million worlds passed again at that commit.

## What it still cannot find

Bytes are never altered, clocks are true, and there is no auditor or pin. The rules on writes apply only under an honest operator, apart from the one that a saved value has reached some log.
Of the review's findings three came from reading or a direct test, so a clean run is no substitute for those.
