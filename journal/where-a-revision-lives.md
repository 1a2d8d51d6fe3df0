# Where a published revision lives

## The problem

A messenger's account service could not feed the directory. `import` writes only first versions, and an update needs a
token and a connection of its own. A trial feeder that used plain HTTP needed 3,500 connections for 3,300 updates a second,
and lost 3,337 of 17,762 changes in one move, because a dropped update and a saved one both got status 200.

An outbox delivers at least once and out of order. If a late row can become current, a revoked key comes back. So
something must remember each label's greatest revision, atomically with its value, for ever. The constraints:

- Phones of every release must verify the label, and see the plain value.
- Heads and digests of existing data must not change, and a cluster of 0.5.0 must roll to this code.
- The lookup servers' store was being replaced at the same time, and the voters' is next. A design should ask little of either.

## The options

None but the last was built, so these numbers are arithmetic and not measurements.

| Where | Asks of the stores | Why not |
| --- | --- | --- |
| In the publisher, or its database | Nothing | It is not atomic with the log. A call that has timed out can land after its successor. |
| In the value's envelope | Nothing | Every released phone refuses an unknown kind of envelope, or shows the revision as part of the key. An erasure destroys it. |
| Under a companion label | Nothing | Two leaves for each row double the lookup servers' growth and a move's length. The sequencers judge each write alone, so the two can part, and they would move at different times. |
| In the commitment's opening | Nothing | See below. |
| **In the label's summary, on the voters** | Three varints, 3 to 20 bytes, for a published label | Chosen. |

The opening was the first guess, and it looked free: it is committed with the value, movers and recoveries already copy it, and phones
treat it as random. It failed four ways.

1. A commitment cannot change, so an unchanged value with a greater revision needs a new version. The first full publish after
   an import would then double the log, and tell 40 million owners of a write that they did not make.
2. It has 128 bits. A phone chooses its own opening, so a revision needs a keyed check. At 3,000 updates a second a check
   of 32 bits is passed by accident every 17 days, which leaves a label stuck behind a random revision. With 63 bits of
   revision and 64 of check, no randomness is left, and whoever has the key can test guesses at an erased value.
3. That key would be shared by the logs, or each copy would need a new opening.
4. A move copies only the last version. If a phone wrote that, the revision is gone.

## The design

A write may carry a *publication*: one more than the greatest revision, and the number of versions that the label has
once the write is applied. Voters keep the latest in the label's summary, and their digest covers it. A write may carry a publication and no
version. Lookup servers keep nothing of it, and skip such a write: that is three lines in their store.

The count of versions is what keeps the other paths unchanged. A label is *in step* while its count equals the publication's. A
phone's update and an erasure each add a version, so they put the label out of step with no code that knows of publishing, and the
revision stays. A mover or a recovery carries the publication with the copy, in step or not as it was.

Anything with no publication keeps its bytes: writes, epochs' digests, facts of the partitions' digests, and files. A
partition's files take a new format only with its first publication.

## The argument

Claim: once a signed head shows revision R for a label, no later version of it comes from a row below R. And a version that no row
made is replaced only by a row that names it.

- **One log.** `judgeRow` decides at a signed head, and the write carries that head's size. The sequencers admit it only if the label
  has had no write since, and a write with no version counts as one. So the decision is atomic with the write, whatever crashes,
  repeats or races. No write lowers the revision.
- **Unsigned epochs.** A store applies an epoch before its head is signed, and a publication is not rewound. So it is stored with the size that
  first shows it, and the rule waits for that head.
- **A move.** A write with a publication is a `Value` write, so the fence stops it. The mover reads the publication at a
  head that has fenced the label, and the copy commits it with version 0. The new log takes a row only after the tombstone.
- **Naming.** A name is a log and a count of versions. Counts only grow, so a repeat of a row that named a version matches nothing after any later write.
- **A recovery that loses nothing** is a move. Most witnesses reserved each signed head. So if most have run since they last
  reserved, and hold nothing beyond the chosen end, then no signed head is lost.
- **Any other recovery** puts every copy out of step, and records `rows-lost` in the target before the first copy. That record puts
  absent labels out of step too, since a lost sign-up leaves no trace. Moves and recoveries carry the record on before any label.
  The target has a new name, so no earlier row names a version in it. A revision from after the chosen head is kept, unless a key was stolen:
  a thief could otherwise block a label for good.
- **Release 0.5.0.** The leader refuses publications until the log reserves, which needs every sequencer and voter upgraded
  and cannot be undone. Beyond that, each new form makes an old reader fail and not skip: a flag in the write's kind, a flag in a
  put's intent, and the files' format. A replica gives no published label to a mover that does not say that it carries publications.

## What it costs

- The revision is voted on, but is not in the signed tree. A publisher verifies `saved` and `unchanged` values, and takes `stale` on a replica's word.
- After a lossy recovery, every sign-up needs `replaces` for ever. Lateness has no bound, so nothing can lift that. A caller may keep the name, and then pays no extra call.
- Nothing lowers a revision, so one row with the greatest possible revision ends publishing for its label.
- The voters' next store must keep these bytes, and the fact in the digest.

## An erasure with nothing to erase

The first version left erasure alone, and a review found two holes. An erasure wrote nothing for a label that was absent or
already erased. So a first row, or a row that named the earlier mark, was saved after `erase` had succeeded.

Now each erasure adds a mark of its own. The operator draws the mark's opening, so a repeated call finds its mark and adds no
second. That puts the name of an absent label into the log. We first spared a directory that had never been sent a row, and
[that left a hole](bugs/an-erasure-before-the-first-row.md).

## What the planted bugs showed

A log that forgot the revision of an unchanged value passed 61 seeds of the simulation. The oracle had taken each label's greatest
revision from the log's own answer. It now takes it from the row that was sent, and seed 0 catches the bug.

## The HTTP status

Status 200 with an outcome for each row is the usual shape, and is exactly what lost the trial's changes. 207 also counts as
success in `fetch` and `curl --fail`. So the status is 200 only if every row is done.

## Speed

One run each, on three cores of a busy machine, which held both logs of `keyferry up --lookup-servers 1` and the publisher. Data was
on tmpfs, and each run had 100,000 rows with values of 64 bytes.

| Rows | Seconds | Rows a second |
| --- | --- | --- |
| New labels | 11.1 | 9,000 |
| Changed values | 10.1 | 9,900 |
| The same values, with a greater revision | 6.9 | 14,500 |
| The same file again | 5.1 | 19,500 |
| Stale | 0.7 | 139,000 |
| Changed values, while all those labels moved on the same cores | 22.5 | 4,500 |
| Changed values over HTTP, 5,000 a request on four connections | 10.5 | 9,600 |

The publisher takes about 105 µs of processor for each row that it verifies, against 7 µs for a stale one.

`diff` is the same route and the same check, with a call that only reads. A million equal rows took 54.3, 54.5 and 68.1 s on those three cores, which is
36 to 45 minutes for 40 million if the voters' files are in memory. That size was not run. Whole lookups would also prove that no later version exists, but a
trial put them at five hours. An operator who compares its own two databases does not need that proof, and owners' phones check it anyway.
