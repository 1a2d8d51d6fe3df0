# The last round

Every bug of release 0.4.0, and every one that this round's testers found, with its state. Each has an entry in [bugs/](bugs/).
All testers, reviewers and authors were models. A name such as `storage/14` is a tester's case, and an N number a bug that was only argued.
The cases of `core`, `apps` and `tools` were found in 0.4.0 during this round, those of `ledger`, `devices` and `backups` in 94e73df, those of `tally`, `handsets` and `runbook` in 458bd2f, those of `census`, `wallets` and `nightshift` in bcf5a9de, and those of `bedrock`, `satchels` and `toolshed` in e771368d. Those of `disks`, `recuts`, `lastcopy`, `handover`, `phones`, `alarms`, `commands`, `outages`,
`heirs`, `gains`, `leases`, `seconds`, `proofs`, `trails`, `latecomers`, `room`, `pockets`, `office`, `stragglers`, `owners`, `echoes`, `lanes`, `guards`, `refusals`, `capstone`, `lastphones` and `lastrites` were found by testers of the fixes.

Class 1 loses or exposes data, gives a wrong answer or hides a forgery. Class 2 is a crash, a hang or an outage. Class 3 breaks another promise.

## Where it stands

**Sessions used: 4 of 4.** A first try at the third was cut off before it handed in, and does not count. Its work is here too.

108 of the 109 cases pass, on c2811d86. The one that does not is argued/12. Fresh testers have shown 77 more bugs, and testers of the fixes 106 in or beside those. The [README](../docs/known-issues.md) lists the 21 that are open,
each with a test that is expected to fail. Ten are class 1.

- **Three were found in the last hour, and no fix has been tried:** [a missing copy after two moves](bugs/a-missing-copy-went-unnoticed-after-two-moves.md), [an erasure in the middle of `Own`](bugs/a-thief-who-kept-writing-outran-the-owner.md#open), which came with a fix of ours,
  and [an erased value that a recovery revives if its trail is lost](bugs/a-recovery-ignored-the-old-logs-erasure.md).
- For seven, [the witness's](bugs/a-stale-witness-cleared-a-fork.md), [the auditor's](bugs/restored-auditor-signs-a-fork.md) and [the client's](bugs/what-no-client-can-tell.md) entries argue why they stay.
  Each has had a second reader, who found no safe fix. Two are choices and not impossibilities: equal bytes, and the unconfirmed seal.

The round ended while every tester was still finding bugs. In the core the last two found outages, and no loss. Whoever goes on should look here first:

- **A trail of erasures that comes late to a recovery, or never.** Each tester has found more holes. Its design is fragile, and the seeds reach few of these cases.
- **What an owner is told after a recovery.** Each tester finds one more lost or false warning, and several came with our own fixes.
- **The last three fixes,** 0823fecc, 83d1cf7f and a3844498. Each passes its finder's script. They came after the last session's first hour, had no new tester, and but for the third no second reader.
- **The search's rules.** Issue 30 wanted none loosened, and that was not kept. A model that had not written them went through each change. Four were real loosenings and have been undone, and the others had wanted more than the manual.
  [One more](bugs/two-rules-of-the-search-wanted-too-much.md) narrowed the manual, and was taken back. Of six bugs that this reader planted, two slip past the search, also under the stricter rules: `Outlast` doing nothing, which a unit test catches, and `SentAfter` accepting any sent value, which none does.

| Check | Done | Still owed |
| --- | --- | --- |
| The simulation | 46,000 plain seeds on c2811d86, 3,000 of recoveries on fd51bbd3, 20,000 of the disk faults on acfe4bf4, and 6,000 of each of seven kinds on 458bd2f. None failed. | 100,000 on the final code. On an idle core a plain seed takes 0.4 s, and one of all kinds about 6 s. |
| The search for dishonest logs | About 800,000 fresh seeds on earlier commits, whose failures are mended. **Of 200,000 on c2811d86, two fail:** 7096438 and 7181033, which are known issues. Each ended its batch of 500 early. | Their fixes, and then 200,000 that pass on one commit. Seeds below 7,200,000 are used. |
| The independent check | 89 runs by five testers, with 6 million calls, real partitions, disk faults, power cuts and wrong clocks. The last five were on c2811d86, with 382,872 calls and 698 faults. No update was lost, and no answer was wrong. | A run after the last three fixes |
| The drills | `drill faults` with seed 29017 showed a repeated conflict, and passes since its fix. Both drills pass with seed 5977 on c2811d86. Each cause of a recovery, followed by a second, on e4a0789b. [The runbook](bugs/the-runbook-with-every-command-killed.md) with every command killed. | The same |
| Upgrades | Both rolls are in CI. [Folders of all four releases](earlier-releases.md) open at every stage, in 84 stories on c2811d86. | The cause of one time-out in a roll, at a load of 110. It did not repeat in three rolls at loads up to 227. |
| Overload (N20, N21) | [Four runs of the scale model](bugs/overloads-that-fed-themselves.md), two since the gate's order changed, and neither repeated. Lookups are missed while a server with no time to spare collects, or after a late generator's burst. | A control on 0.4.0, and a run on an idle machine. `make model` as it stands failed, with 35 sleepers past its patience. It passed with 64 MiB more for each lookup server. |
| Cost | [Beside 0.4.0](one-machine-figures-of-0.4.0-and-0.5.0.md#one-machine), on c2811d86 | The cause of the longer waits in a move. Most single fixes were not timed. |
| The manual | [Every promise](promises.md) was gone through, with the 13 disagreements. Most were matched to a test by name. | A second pass after e771368d. Each later fix changed its own pages. |
| Interrupted commands | `init`, `rotate`, `notice trust`, `receipt record`, `retire`, `erase`, `recover` and `reseed` have a test at each write. | |
| `make test` on two cores | It passes on e771368d, in 23 minutes with some of the compiling. On 32 idle cores it takes under four. | |

Leads that nobody has followed:

- With a mover that lost large packets, one update of 86 had no outcome, once.
- With the trail lost, a sealed replica that stopped 2 s after an erasure served the value again after a recovery, once.
- A `Sync` of 500 values of 32 KiB failed on a replica of 64 MiB, once.
- A background `Monitor` can store an update's outcome before the app has recorded it, and a repeat after a crash then lacked `MaybeSaved`, once.

Some limits are only in their entries, with no test: a node whose whole disk goes back [remembers no revision](bugs/nodes-ran-on-old-or-damaged-files.md#what-remains), a copy of a first bundle [can start an empty log](bugs/an-earlier-cluster-file-restarted-a-retired-log.md),
and [the repairs differ from their plan](bugs/where-the-repairs-differ-from-their-plan.md).

The JavaScript package is within 0.2% of its test's limit of 2 MB.

### What the fixes cost together

[Another entry](one-machine-figures-of-0.4.0-and-0.5.0.md#one-machine) has the final figures. An earlier comparison, of 2abd369 with seed 9127, had the same extra core in the movers, and an update p99 in the move of 2.39 s against 1.88.
A later one, of a41faf04 with seed 77113, three runs each, missed no operation in the move or after it. In the move the machine used 10.2 cores (10.1–10.2) against 9.0 (8.9–10.2),
the lookup p99 was 16.3 ms (15.4–16.6) against 10.9 (10.1–13.3), and the update p99 2.29 s (2.16–2.52) against 1.87 (1.84–1.93). The wave closed in 7.5 s (7.3–7.5) against 7.1 (7.0–9.0).
One of 0a7410b, with seed 4417, had 7.6 server cores against 7.0, a lookup p99 in the move of 14.0 ms against 10.5, an update p99 of 2.43 s against 1.95, and a `Monitor` p99 in the wave of 1.9 s against 1.2. That last gap did not repeat in the manual's runs.
For phones of 0.4.0, [seconding a lease](bugs/wrong-clocks-stretched-a-lease.md) takes a lookup's median from 1 ms to 12.

## Replicas, copies and restores

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| storage/14, record/94 (N19), storage/07 | 1 | fixed | [replicas-deleted-the-last-copy](bugs/replicas-deleted-the-last-copy.md) |
| N18: two re-cuts in quick succession | 1 | fixed | [replicas-deleted-the-last-copy](bugs/replicas-deleted-the-last-copy.md) |
| storage/06 | 2 | fixed | [replicas-deleted-the-last-copy](bugs/replicas-deleted-the-last-copy.md) |
| record/90 (N4) | 1 | fixed; a window of a period and a half is left, which no rule can close | [a-stale-witness-cleared-a-fork](bugs/a-stale-witness-cleared-a-fork.md) |
| The same, with a wider window while timestamps stood still in a move (argued, then shown) | 1 | fixed | [a-stale-witness-cleared-a-fork](bugs/a-stale-witness-cleared-a-fork.md#timestamps-that-stood-still) |
| record/91 (N5) | 1 | fixed in this release's command; 0.3.0's own command is not covered | [rollback-outran-a-long-lease](bugs/rollback-outran-a-long-lease.md) |
| storage/11, core/01, lead "a follower cell with no feed" | 1 | fixed | [a-server-with-no-feed-stayed-current](bugs/a-server-with-no-feed-stayed-current.md) |
| argued/12 (N12) | 1 | **open**; shown that no rule in the auditor can mend it | [restored-auditor-signs-a-fork](bugs/restored-auditor-signs-a-fork.md) |
| N6 | 1 | fixed while either the phone's clock or one of the server's is right, and for a client that sends no time | [wrong-clocks-stretched-a-lease](bugs/wrong-clocks-stretched-a-lease.md) |
| N18: the leap of 1,000 terms | 1 | fixed (the fork was argued, and only its first step shown) | [a-leap-might-not-outrun-a-candidate](bugs/a-leap-might-not-outrun-a-candidate.md) |
| N18: a mover does not check the VRF proof | 1 | fixed, once the new log's replicas run 0.5.0 | [movers-did-not-check-the-key](bugs/movers-did-not-check-the-key.md) |
| N18: an empty or old peer counts | 1 | argued harmless, since every cold start also needs a recent witness or `vouch` | [restarted-replica-had-no-vote](bugs/restarted-replica-had-no-vote.md) |
| N18: an unmarked data folder | 1 | did not repeat; argued role by role | [unmarked-folder-passes-for-a-peer](bugs/unmarked-folder-passes-for-a-peer.md) |
| tally/01 (what was left of N6) | 1 | fixed | [a-fast-server-outran-the-phones-clock](bugs/a-fast-server-outran-the-phones-clock.md) |
| tally/04 | 3 | fixed | [a-server-with-no-feed-stayed-current](bugs/a-server-with-no-feed-stayed-current.md) |
| storage/01 | 2 | fixed | [sealed-replica-panicked-without-sequencers](bugs/sealed-replica-panicked-without-sequencers.md) |
| storage/03, storage/09, record/08 | 2 | fixed | [replicas-copied-a-stale-donor](bugs/replicas-copied-a-stale-donor.md) |
| storage/02, stress/10, stress/02 | 2 | fixed | [a-failing-copy-filled-its-donors](bugs/a-failing-copy-filled-its-donors.md) |
| record/01 | 2 | fixed | [restarted-replica-had-no-vote](bugs/restarted-replica-had-no-vote.md) |
| N17 | 3 | fixed where the later logs can be reached; otherwise `fsck` says what it did not check | [fsck-passed-lost-values](bugs/fsck-passed-lost-values.md) |
| core/03, lead "a slow copy beside erasures" | 2 | fixed | [a-slow-copy-started-again-for-ever](bugs/a-slow-copy-started-again-for-ever.md) |
| disks/06 (class 1), disks/01, 04, 05 | 1, 2 | fixed; they came with the first repair and were in no release | [a-recut-that-waited-was-no-store](bugs/a-recut-that-waited-was-no-store.md) |
| disks/02 | 2 | fixed | [init-removed-the-only-copy](bugs/init-removed-the-only-copy.md) |
| disks/03 | 2 | fixed | [a-stale-witness-cleared-a-fork](bugs/a-stale-witness-cleared-a-fork.md) |
| recuts/01 | 1 | fixed; it came with the re-cut in steps and was in no release | [a-replica-claimed-what-it-had-dropped](bugs/a-replica-claimed-what-it-had-dropped.md) |
| recuts/02 | 3 | fixed | [a-server-with-no-feed-stayed-current](bugs/a-server-with-no-feed-stayed-current.md) |
| recuts/03 | 3 | fixed at the second try; it came with the fix of N6 | [wrong-clocks-stretched-a-lease](bugs/wrong-clocks-stretched-a-lease.md) |
| recuts/04 | 3 | fixed, by refusing it in `init`; its script stops there | [full-replicas-cannot-change-places](bugs/full-replicas-cannot-change-places.md) |
| lastcopy/01 | 1 | fixed | [a-new-holder-vouched-for-unread-files](bugs/a-new-holder-vouched-for-unread-files.md) |
| N6 again, for a server frozen while the log had no leader | 1 | fixed by undoing the fix of recuts/03; in no release | [wrong-clocks-stretched-a-lease](bugs/wrong-clocks-stretched-a-lease.md) |
| lastcopy/02 | 3 | fixed | [a-server-with-no-feed-stayed-current](bugs/a-server-with-no-feed-stayed-current.md) |
| lastcopy/03 | 2 | fixed | [a-nearly-full-giver-died-in-its-step](bugs/a-nearly-full-giver-died-in-its-step.md) |
| handover/01 | 1 | fixed | [a-new-holder-vouched-for-unread-files](bugs/a-new-holder-vouched-for-unread-files.md) |
| handover/03 | 2 | fixed | [a-new-holder-vouched-for-unread-files](bugs/a-new-holder-vouched-for-unread-files.md) |
| handover/02 | 2 | fixed; its script waits for a lack of room that no longer comes | [a-nearly-full-giver-died-in-its-step](bugs/a-nearly-full-giver-died-in-its-step.md) |
| A new holder vouched though it could not have restarted (argued, then shown) | 1 | fixed | [the-hand-over-had-no-one-rule](bugs/the-hand-over-had-no-one-rule.md) |
| A repair took another epoch than it had voted on (argued, then shown) | 1 | fixed | [a-repair-took-the-wrong-epoch](bugs/a-repair-took-the-wrong-epoch.md) |
| ledger/01 | 2 | fixed | [the-auditors-head-was-not-copied](bugs/the-auditors-head-was-not-copied.md) |
| ledger/02 | 3 | fixed | [the-hand-over-had-no-one-rule](bugs/the-hand-over-had-no-one-rule.md) |
| Lead: a donor whose disk hangs | 2 | fixed | [a-hung-donor-was-chosen-for-ever](bugs/a-hung-donor-was-chosen-for-ever.md) |
| heirs/01 | 3 | fixed, by refusing it in `init`; its script stops there, as does that of heirs/04 | [full-replicas-cannot-change-places](bugs/full-replicas-cannot-change-places.md) |
| gains/01 | 3 | fixed | [a-nearly-full-giver-died-in-its-step](bugs/a-nearly-full-giver-died-in-its-step.md) |
| room/04 | 3 | fixed, by refusing it in `init`; the way back still needs disk that 0.4.0 did not | [a-nearly-full-giver-died-in-its-step](bugs/a-nearly-full-giver-died-in-its-step.md#taking-back-a-small-share) |
| Lead: a replica's or a witness's reset clock holds up a cold start | - | only while it is wrong, as the manual now says | [a-reset-clock-holds-a-cold-start-only-while-it-is-wrong](bugs/a-reset-clock-holds-a-cold-start-only-while-it-is-wrong.md) |
| nightshift/02 | 2 | **open**; a recovery is the way on, and loses nothing | [a-recut-of-the-only-cell-holds-up-a-reseed](bugs/a-recut-of-the-only-cell-holds-up-a-reseed.md) |
| Lead: `init` accepted a re-cut whose giver had 1.5 MB free | 3 | fixed, by refusing it in `init` | [init-asked-no-room-of-a-giver](bugs/init-asked-no-room-of-a-giver.md) |
| The repairs, read against their plan | - | nine differences, of which one is nightshift/02; the manual promised too much for three | [where-the-repairs-differ-from-their-plan](bugs/where-the-repairs-differ-from-their-plan.md) |
| bedrock/01 | 2 | fixed | [a-feed-needed-one-whole-cell](bugs/a-feed-needed-one-whole-cell.md) |
| capstone/01, 02 (from that fix) | 2 | fixed; the second has no test of its own | [a-feed-needed-one-whole-cell](bugs/a-feed-needed-one-whole-cell.md#what-its-tester-found) |
| Lead: a sequencer's damaged last frame | - | no bug: it is an old disk | [a-damaged-last-frame-passes-for-a-torn-one](bugs/a-damaged-last-frame-passes-for-a-torn-one.md) |
| room/03 | 3 | fixed; it came with the fix of gains/02 | [fsck-blamed-a-replica-that-was-catching-up](bugs/fsck-blamed-a-replica-that-was-catching-up.md) |
| gains/02 | 3 | fixed; 0.4.0 has it too | [fsck-blamed-a-replica-that-was-catching-up](bugs/fsck-blamed-a-replica-that-was-catching-up.md) |
| runbook/05 | 3 | fixed | [fsck-never-read-the-auditors-head](bugs/fsck-never-read-the-auditors-head.md) |
| heirs/04 | 2 | fixed; in no release | [full-replicas-cannot-change-places](bugs/full-replicas-cannot-change-places.md) |
| heirs/02, heirs/03, heirs/05 | 2, 3, 2 | fixed; they came with the drop that needs no room, and were in no release | [a-nearly-full-giver-died-in-its-step](bugs/a-nearly-full-giver-died-in-its-step.md) |
| Lead: a power cut while the auditor is too far behind | 3 | fixed; it came with the fix of record/90 | [a-witness-stood-still-with-the-auditor](bugs/a-witness-stood-still-with-the-auditor.md) |
| Seed 183 of the disk faults, in CI (made in this round) | 2 | fixed | [a-repair-took-the-wrong-epoch](bugs/a-repair-took-the-wrong-epoch.md) |

## Crashes and outages

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| move/01 | 2 | fixed | [one-lookup-ended-every-full-server](bugs/one-lookup-ended-every-full-server.md) |
| record/05 | 2 | fixed | [a-leader-out-of-the-cells-reach-kept-office](bugs/a-leader-out-of-the-cells-reach-kept-office.md) |
| core/02 | 2 | fixed | [a-leader-with-a-wrong-clock-refused-everyone](bugs/a-leader-with-a-wrong-clock-refused-everyone.md) |
| storage/04 | 2 | fixed | [an-honest-reseed-halted](bugs/an-honest-reseed-halted.md) |
| A reseeded leader's first leases missed a signed head (found beside storage/04) | 1 | fixed | [an-honest-reseed-halted](bugs/an-honest-reseed-halted.md) |
| record/02 | 2 | fixed | [a-dark-cell-refused-waking-phones](bugs/a-dark-cell-refused-waking-phones.md) |
| storage/10 | 2 | fixed | [a-crash-loop-kept-deposing-the-leader](bugs/a-crash-loop-kept-deposing-the-leader.md) |
| stress/09 | 2 | fixed | [a-slow-follower-bloated-the-leader](bugs/a-slow-follower-bloated-the-leader.md) |
| move/06 | 2 | fixed | [full-lookup-servers-refused-what-they-could-pass-on](bugs/full-lookup-servers-refused-what-they-could-pass-on.md) |
| stress/07 | 2 | fixed | [a-signal-or-a-stuck-log-ended-a-node](bugs/a-signal-or-a-stuck-log-ended-a-node.md) |
| N23 | 2 | fixed | [a-lookup-server-stayed-empty-or-useless](bugs/a-lookup-server-stayed-empty-or-useless.md) |
| N24 | 2 | fixed | [the-heaps-limit-passed-the-nodes-memory](bugs/the-heaps-limit-passed-the-nodes-memory.md) |
| A lookup server of 128 MiB outgrew that on a long log | 2 | fixed | [a-small-lookup-server-outgrew-its-memory](bugs/a-small-lookup-server-outgrew-its-memory.md) |
| lanes/01 | 2 | fixed; it came with that fix, and was in no release | [a-small-lookup-server-outgrew-its-memory](bugs/a-small-lookup-server-outgrew-its-memory.md) |
| lanes/02, lanes/03 | 3 | 02 came with the fix of census/01, and is fixed; 03 is 0.4.0's behaviour under a leader of 0.4.0 | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md) |
| N32 | 2 | fixed, through restarts too; no rule can tell all clocks ahead, or most at a cold start, from an outage | [clocks-that-ran-ahead-took-the-log-along](bugs/clocks-that-ran-ahead-took-the-log-along.md) |
| N33, the mover | 2 | fixed | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md) |
| census/01 (what was left of that) | 2 | fixed | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md) |
| N33, erasures read at each start | 2 | did not repeat (1 s to restart with 200,000 erased); kept by design | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md) |
| N34 | 2 | fixed | [a-caller-blamed-a-server-for-its-own-queue](bugs/a-caller-blamed-a-server-for-its-own-queue.md) |
| N39 | 3 | fixed | [a-stranger-used-up-the-pipelines-heads](bugs/a-stranger-used-up-the-pipelines-heads.md) |
| move/08 | 3 | fixed | [monitoring-outran-a-lookup-servers-heads](bugs/monitoring-outran-a-lookup-servers-heads.md) |
| storage/12 | 3 | fixed | [failed-starts-ate-the-freed-disk](bugs/failed-starts-ate-the-freed-disk.md) |
| Lead: a partition past its limit | 2 | fixed (shown by measurement at 2 million versions, not at the limit) | [a-full-partition-would-end-every-replica](bugs/a-full-partition-would-end-every-replica.md) |
| A full log said that it had not saved an update (made in this round) | 1 | fixed | [a-full-log-disowned-a-saved-update](bugs/a-full-log-disowned-a-saved-update.md) |
| Leads: a shorter lease makes a size due at once (made in this round); a restarted server gets a lease to catch up | 3 | the first is fixed, and the second cannot happen | [a-server-with-no-feed-stayed-current](bugs/a-server-with-no-feed-stayed-current.md) |
| A test of repeats failed on 5 seeds of 40 | test | fixed | [a-test-of-repeats-wanted-the-latest-head](bugs/a-test-of-repeats-wanted-the-latest-head.md) |
| ledger/03 | 2 | fixed | [a-leader-that-could-not-replicate-kept-office](bugs/a-leader-that-could-not-replicate-kept-office.md) |
| A leader on a slow link; a stuck one beside followers of 0.4.0 | 2 | fixed, in the simulation; **open** while every follower runs 0.4.0 | [a-leader-that-could-not-replicate-kept-office](bugs/a-leader-that-could-not-replicate-kept-office.md) |
| tally/05 | 2 | fixed for a clock that went back; **open** for one past its certificate's end | [a-leader-with-a-wrong-clock-refused-everyone](bugs/a-leader-with-a-wrong-clock-refused-everyone.md) |
| tally/06 (a regression of this round) | 3 | fixed | [clocks-that-ran-ahead-took-the-log-along](bugs/clocks-that-ran-ahead-took-the-log-along.md) |
| The eighth disagreement: updates went before lookups | 3 | fixed | [a-flood-of-updates-went-before-lookups](bugs/a-flood-of-updates-went-before-lookups.md) |
| Lead: one time-out in a roll | - | did not repeat in three rolls | [a-roll-timed-out-once](bugs/a-roll-timed-out-once.md) |
| office/02 (from that fix) | 3 | fixed | [a-flood-of-updates-went-before-lookups](bugs/a-flood-of-updates-went-before-lookups.md) |
| office/03 | 2 | fixed | [clocks-that-ran-ahead-took-the-log-along](bugs/clocks-that-ran-ahead-took-the-log-along.md) |
| leases/01, 02, 03, seconds/01 (regressions of this round) | 2, 3 | fixed; a lookup with no time still takes a round trip to the voters | [seconding-a-lease-refused-old-phones](bugs/seconding-a-lease-refused-old-phones.md) |
| Lead: `wal.Rewrite` drops a frame | 1 | fixed | [a-purge-dropped-a-damaged-frame](bugs/a-purge-dropped-a-damaged-frame.md) |
| Lead: no `recover` around a request | 2 | fixed for reads | [one-lookup-ended-every-full-server](bugs/one-lookup-ended-every-full-server.md) |
| Lead: blocked standard error | 2 | fixed | [a-signal-or-a-stuck-log-ended-a-node](bugs/a-signal-or-a-stuck-log-ended-a-node.md) |
| Lead: 24 KiB a connection | 3 | fixed | [a-stranger-used-up-the-pipelines-heads](bugs/a-stranger-used-up-the-pipelines-heads.md) |
| Lead: a sealed replica holds a turn | 3 | fixed | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md) |
| Leads: a restarted server of an audited log; a short period and `max_auditor_lag` | 3 | fixed for lookup servers; a replica is not ready in that time | [a-lookup-server-stayed-empty-or-useless](bugs/a-lookup-server-stayed-empty-or-useless.md) |
| Leads: a dead past is ready; a stale failure refuses a seal | 3 | fixed | [a-dead-past-passed-for-ready](bugs/a-dead-past-passed-for-ready.md) |
| Leads: an old head goes to the leader; `fetchValues` asks a lookup server | 3 | fixed | [full-lookup-servers-refused-what-they-could-pass-on](bugs/full-lookup-servers-refused-what-they-could-pass-on.md) |
| Leads: large values and losing updates fill an epoch | 3 | fixed | [large-values-could-fill-an-epoch](bugs/large-values-could-fill-an-epoch.md) |
| Lead: no CORS header on the refusal of long headers | 3 | left: the origin cannot be read | [a-stranger-used-up-the-pipelines-heads](bugs/a-stranger-used-up-the-pipelines-heads.md) |
| A test of closing failed on 9 seeds of 70 | test | fixed | [a-test-of-closing-hung-on-a-millisecond](bugs/a-test-of-closing-hung-on-a-millisecond.md) |
| record/93 (N22) | 2 | fixed, also with no leader for a whole lease | [an-election-refused-absent-labels](bugs/an-election-refused-absent-labels.md) |
| The cells stood in for a leader that had halted (from that fix) | 3 | fixed | [others-stood-in-for-a-halted-leader](bugs/others-stood-in-for-a-halted-leader.md) |
| Lead: no head with one sequencer down and the other two restarted | - | no bug: it is the manual's rule | [two-restarted-sequencers-wait-for-the-third](bugs/two-restarted-sequencers-wait-for-the-third.md) |
| N20, N21 | 2 | three mechanisms shown in simulated time and fixed; did not repeat in four runs of the scale model, two with one range slowed | [overloads-that-fed-themselves](bugs/overloads-that-fed-themselves.md) |
| Lead: no election while syncs take over half a second (in 0.4.0 too) | 2 | **open**: found too late for a change to voting | [slow-syncs-elect-no-leader](bugs/slow-syncs-elect-no-leader.md) |
| outages/01 (a regression of this round) | 2 | fixed | [an-honest-reseed-halted](bugs/an-honest-reseed-halted.md) |
| outages/02 (a regression of this round) | 2 | fixed | [clocks-that-ran-ahead-took-the-log-along](bugs/clocks-that-ran-ahead-took-the-log-along.md) |
| outages/03 | 2 | fixed | [a-leader-out-of-the-cells-reach-kept-office](bugs/a-leader-out-of-the-cells-reach-kept-office.md) |
| Two fixes of review-of-safety.md with no test | test | both have one | [review-of-safety](review-of-safety.md) |
| outages/04 (a regression of this round) | 2 | fixed | [clocks-that-ran-ahead-took-the-log-along](bugs/clocks-that-ran-ahead-took-the-log-along.md) |
| A leader with no confirmed time never handed over (a regression of this round) | 2 | fixed | [a-leader-with-a-wrong-clock-refused-everyone](bugs/a-leader-with-a-wrong-clock-refused-everyone.md) |

## Recovery and erasure

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| rescue/13 | 1 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| argued/02 (N9) | 1 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| rescue/10 | 2 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| argued/16 | 3 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| argued/17 | 3 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| lead: running replicas' folders are left out | 1 | fixed | [recover-passed-over-its-inputs](bugs/recover-passed-over-its-inputs.md) |
| rescue/02 | 1 | fixed | [second-recovery-forgot-the-first](bugs/second-recovery-forgot-the-first.md) |
| rescue/03 | 1 | fixed | [second-recovery-forgot-the-first](bugs/second-recovery-forgot-the-first.md) |
| rescue/04 | 1 | fixed | [second-recovery-forgot-the-first](bugs/second-recovery-forgot-the-first.md) |
| rescue/05 | 2 | fixed | [second-recovery-forgot-the-first](bugs/second-recovery-forgot-the-first.md) |
| lead: --stolen with --lost drops a sound fill | 1 | fixed | [second-recovery-forgot-the-first](bugs/second-recovery-forgot-the-first.md) |
| rescue/06 | 1 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| rescue/07 | 2 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| tools/02 | 1 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| nightshift/04 | 3 | fixed | [a-backup-could-not-end-a-recovery](bugs/a-backup-could-not-end-a-recovery.md) |
| guards/03, nightshift/03 | 3; 2 | fixed | [a-filled-log-was-sealed-into](bugs/a-filled-log-was-sealed-into.md) |
| commands/01 | 1 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| commands/02 | 1 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| commands/03 | 1 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| lead: a notice keeps a corrected URL | 3 | fixed | [filled-log-was-trusted-until-its-notice](bugs/filled-log-was-trusted-until-its-notice.md) |
| rescue/01 | 1 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| rescue/08 | 1 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| rescue/09 | 1 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| tools/04 | 1 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| lead: removing erasures.key makes recover refuse | 3 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| lead: a clock that ran ahead erases later sign-ups | 1 | fixed | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |
| argued: a value saved during an `erase` | 1 | fixed | [a-recovery-erased-what-an-erasure-had-spared](bugs/a-recovery-erased-what-an-erasure-had-spared.md) |
| operator/09 | 1 | fixed | [sealed-log-missed-erasures](bugs/sealed-log-missed-erasures.md) |
| argued/18 | 1 | fixed | [sealed-log-missed-erasures](bugs/sealed-log-missed-erasures.md) |
| argued/03 (erase's half) | 1 | fixed | [sealed-log-missed-erasures](bugs/sealed-log-missed-erasures.md) |
| backups/02, 04, 07 (class 1), backups/03 | 1, 3 | fixed | [a-log-that-had-left-came-back](bugs/a-log-that-had-left-came-back.md) |
| trails/03b | 1 | fixed, by a refusal; its script needs the way on | [a-recovery-applied-an-erasure-that-was-given-up](bugs/a-recovery-applied-an-erasure-that-was-given-up.md) |
| A trail that is brought after step 7; runbook/03 | 1 | fixed | [a-trail-that-came-after-the-notice](bugs/a-trail-that-came-after-the-notice.md) |
| runbook/02 (from our fix of commands/02) | 1 | fixed | [a-repeated-fill-erased-a-moved-label](bugs/a-repeated-fill-erased-a-moved-label.md) |
| runbook/04 | 1 | fixed | [a-trail-in-a-subfolder-was-skipped](bugs/a-trail-in-a-subfolder-was-skipped.md) |
| The review of that fix: a later copy, a lost log in a move, a power cut; leads: the dry run, an unknown `--erasure` | 1; 3 | fixed | [a-late-trail-was-counted-as-applied](bugs/a-late-trail-was-counted-as-applied.md) |
| guards/02; lead: a failed `erase` was blamed on the recovery | 3 | fixed | [a-failed-repeat-settled-a-late-erasure](bugs/a-failed-repeat-settled-a-late-erasure.md) |
| toolshed/01; the same in `recover` (found here) | 1 | fixed | [a-repeated-erasure-left-no-record](bugs/a-repeated-erasure-left-no-record.md) |
| toolshed/02 | 1 | fixed | [a-moved-replacement-warned-nobody](bugs/a-moved-replacement-warned-nobody.md) |
| toolshed/03 | 1 | fixed, by a refusal; its script needs the way on | [a-recovery-ignored-the-old-logs-erasure](bugs/a-recovery-ignored-the-old-logs-erasure.md) |
| toolshed/04 | 1 | fixed; the value is flagged, and not dropped | [a-thiefs-value-moved-unflagged](bugs/a-thiefs-value-moved-unflagged.md) |
| lastrites/01 | 1 | **open** | [a-recovery-ignored-the-old-logs-erasure](bugs/a-recovery-ignored-the-old-logs-erasure.md) |
| lastrites/02 | 3 | **open** | [a-thiefs-value-moved-unflagged](bugs/a-thiefs-value-moved-unflagged.md) |
| lastrites/03 | 3 | fixed | [a-recovery-ignored-the-old-logs-erasure](bugs/a-recovery-ignored-the-old-logs-erasure.md) |
| Lead: "ready to seal" though a recovery had filled the successor | 3 | fixed | [a-filled-log-was-sealed-into](bugs/a-filled-log-was-sealed-into.md#status-said-ready-to-seal) |
| stragglers/09 | 1 | fixed | [a-sealed-log-stopped-at-a-dead-one](bugs/a-sealed-log-stopped-at-a-dead-one.md) |
| stragglers/01 to 05, 07, 08; 06 | 1; 3 | fixed | [a-late-trail-was-counted-as-applied](bugs/a-late-trail-was-counted-as-applied.md#what-its-tester-found) |
| Lead: a colleague's folder gets a notice before its trees | - | shown; the caveat is true and passes, so not changed | [a-late-trail-was-counted-as-applied](bugs/a-late-trail-was-counted-as-applied.md) |
| Seed 840264 of the recoveries | 3 | fixed | [a-trail-that-came-after-the-notice](bugs/a-trail-that-came-after-the-notice.md) |
| latecomers/01, 01b, 02, 04; latecomers/03 (from our fix of a late trail) | 1 | fixed | [a-trail-that-came-after-the-notice](bugs/a-trail-that-came-after-the-notice.md) |
| Review: latecomers/03 again, on replicas of 0.4.0 | 1 | fixed, by a refusal | [an-earlier-replica-ignored-an-erasures-condition](bugs/an-earlier-replica-ignored-an-erasures-condition.md) |
| Leads: a drill's sign-up under load; a log put back beside a dead one; lost logs on real processes; a migration at every load | - | no fault | [the-recoverys-last-leads](bugs/the-recoverys-last-leads.md) |
| runbook/06; lead: a target that is too small | 2; 3 | fixed | [a-recovery-took-a-head-for-each-erasure](bugs/a-recovery-took-a-head-for-each-erasure.md) |
| `erase` and `recover`, killed at each write | 3 | one fault, fixed | [a-local-recovery-could-not-be-repeated](bugs/a-local-recovery-could-not-be-repeated.md) |
| backups/05 | 1 | fixed | [step-7-published-an-empty-log](bugs/step-7-published-an-empty-log.md) |
| backups/01 | 3 | fixed | [a-freeze-after-a-recovery-dropped-a-cohort](bugs/a-freeze-after-a-recovery-dropped-a-cohort.md) |
| `drill recovery`, seeds 31002, 31011, 31013 | test | fixed | [the-check-misread-a-repeat-after-a-recovery](bugs/the-check-misread-a-repeat-after-a-recovery.md) |
| lead: a head that only some replicas had | 1 | fixed | [a-recovery-dropped-a-head-that-one-replica-had](bugs/a-recovery-dropped-a-head-that-one-replica-had.md) |
| lead: an erasure that failed everywhere; trails/01, 02, 03, which came with its first fix | 1 | fixed, by a refusal; the scripts of 02 and 03 need its way on | [a-recovery-applied-an-erasure-that-was-given-up](bugs/a-recovery-applied-an-erasure-that-was-given-up.md) |
| lead: a sealed log that a recovery left has the registrar's records | 3 | fixed while that log answers | [a-freeze-after-a-recovery-dropped-a-cohort](bugs/a-freeze-after-a-recovery-dropped-a-cohort.md) |
| proofs/03 | 1 | fixed | [old-apps-trusted-a-dropped-authority](bugs/old-apps-trusted-a-dropped-authority.md) |
| proofs/04 | 2 | **open**; shown that no rule can tell a list of 0.4.0 from a thief's | [a-list-of-the-last-release-passes-for-a-thiefs](bugs/a-list-of-the-last-release-passes-for-a-thiefs.md) |
| N38 | 1 | fixed | [stopped-log-kept-erased-bytes](bugs/stopped-log-kept-erased-bytes.md) |
| tools/03 | 1 | fixed | [standard-input-was-rewound](bugs/standard-input-was-rewound.md) |
| client/08 | 1 | fixed | [owner-was-not-told-of-a-loss](bugs/owner-was-not-told-of-a-loss.md) |
| forks/10 | 1 | fixed | [owner-was-not-told-of-a-loss](bugs/owner-was-not-told-of-a-loss.md) |
| forks/09 | 3 | fixed | [owner-was-not-told-of-a-loss](bugs/owner-was-not-told-of-a-loss.md) |
| client/01 | 2 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md) |
| client/02 | 2 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md) |
| lead: an aborted call puts off the poll (apps/06) | 1 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md) |
| client/09 | 1 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| apps/05 | 1 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| apps/03 | 2 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| lead: the example acknowledges what it could not print | 1 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| argued/04 (N26) | 2 | fixed | [receipt-could-not-cross-a-recovery](bugs/receipt-could-not-cross-a-recovery.md) |
| lead: an erasure that loses to the fence | 3 | fixed | [erasure-kept-a-fenced-proposal](bugs/erasure-kept-a-fenced-proposal.md) |
| the seeded test of sequences | tests | fixed | [recoveries-were-tested-one-at-a-time](bugs/recoveries-were-tested-one-at-a-time.md) |
| N8 | 1 | fixed where a copy shows the loss, also through later moves; the rest cannot be known | [revived-key-reached-new-contacts](bugs/revived-key-reached-new-contacts.md) |
| alarms/01, alarms/02 | 1 | fixed | [revived-key-reached-new-contacts](bugs/revived-key-reached-new-contacts.md) |
| review: an earlier log's dropped heads flag a later value | 3 | fixed | [revived-key-reached-new-contacts](bugs/revived-key-reached-new-contacts.md) |
| alarms/03 | 1 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md) |
| alarms/08 | 1 | fixed, if the app ships the notice | [owner-was-not-told-of-a-loss](bugs/owner-was-not-told-of-a-loss.md) |
| alarms/04 | 3 | fixed | [owner-was-not-told-of-a-loss](bugs/owner-was-not-told-of-a-loss.md) |
| alarms/06 | 3 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| alarms/07 | 3 | fixed | [receipt-could-not-cross-a-recovery](bugs/receipt-could-not-cross-a-recovery.md) |
| review: a value saved while a long `erase` still runs is covered | read only | not changed: the two calls overlap | [trail-misjudged-what-was-erased](bugs/trail-misjudged-what-was-erased.md) |

## The client

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| record/95 (N1, N2), phones/01 | 1 | fixed | [a-repeated-update-undid-a-revocation](bugs/a-repeated-update-undid-a-revocation.md) |
| connectors/01, apps/01 | 1 | fixed | [a-saved-update-was-said-to-have-saved-nothing](bugs/a-saved-update-was-said-to-have-saved-nothing.md) |
| client/07 | 1 | fixed | [the-update-command-wrote-over-a-races-winner](bugs/the-update-command-wrote-over-a-races-winner.md) |
| apps/04, and the apps tester's leads on racing `Replace`, failed saves and `addKey` | 1 | fixed | [a-queued-update-took-a-later-base](bugs/a-queued-update-took-a-later-base.md) |
| Lead: `Disown` and `Own` during an update | 1 | fixed | [a-saved-update-was-said-to-have-saved-nothing](bugs/a-saved-update-was-said-to-have-saved-nothing.md) |
| forks/01; lead: a thief's successor and no seal | 1 | fixed | [a-pin-confirmed-a-false-end](bugs/a-pin-confirmed-a-false-end.md) |
| forks/02, forks/03; lead: `revive` drops a fork | 1 | fixed | [a-proven-fork-was-forgotten](bugs/a-proven-fork-was-forgotten.md) |
| forks/11, argued/05 (N15) | 1 | fixed | [the-monitor-command-hid-what-it-had-found](bugs/the-monitor-command-hid-what-it-had-found.md) |
| forks/04 | 1 | fixed | [a-new-device-took-a-missing-copy-for-no-account](bugs/a-new-device-took-a-missing-copy-for-no-account.md) |
| forks/05, phones/02 | 1 | fixed | [one-label-stopped-all-monitoring](bugs/one-label-stopped-all-monitoring.md) |
| forks/06, reports/01 | 1 | fixed | [a-device-called-its-own-version-foreign](bugs/a-device-called-its-own-version-foreign.md) |
| forks/07 (and N18's audited log) | 1 | fixed | [an-app-update-dropped-an-owed-fork-check](bugs/an-app-update-dropped-an-owed-fork-check.md) |
| forks/90 (N13) | 1 | fixed | [a-phone-on-the-shorter-branch-got-no-alarm](bugs/a-phone-on-the-shorter-branch-got-no-alarm.md) |
| N3 | 1 | fixed | [a-late-copy-was-no-alarm-after-a-retirement](bugs/a-late-copy-was-no-alarm-after-a-retirement.md) |
| argued/11 (N14) | 1 | fixed | [skipped-versions-were-never-reported](bugs/skipped-versions-were-never-reported.md) |
| argued/08 (N7), phones/03 | 1 | fixed | [a-gateway-made-a-phone-accuse-its-log](bugs/a-gateway-made-a-phone-accuse-its-log.md) |
| client/05 | 1 | fixed | [a-damaged-export-was-restored](bugs/a-damaged-export-was-restored.md) |
| N35: an erased slot; a first-format receipt; `Replace` across a seal that can be read | 1 | fixed | [what-a-device-cannot-know-of-its-writes](bugs/what-a-device-cannot-know-of-its-writes.md) |
| N35: `Replace` across a log that is gone; own finds: a write over a listed copy, and a conflict that ended an open attempt | 1 | fixed | [replace-trusted-a-log-that-was-gone](bugs/replace-trusted-a-log-that-was-gone.md) |
| N35: equal bytes; an older state file; `Update` across a log that is gone | 1 | **open**; no fix is possible for the last two, and one for equal bytes would break released clients or shorten the opening | [what-no-client-can-tell](bugs/what-no-client-can-tell.md) |
| N36: a record taken back before a phone came | 1 | fixed | [a-late-phone-missed-a-record-that-was-taken-back](bugs/a-late-phone-missed-a-record-that-was-taken-back.md) |
| N36: a stale value for `max_behind`; an unconfirmed seal | 1 | **open**; no fix is possible for the first. For the second, one exists only for directories yet to be made, and is not built | [what-no-client-can-tell](bugs/what-no-client-can-tell.md) |
| Own find: another value after a death just as a conflict was stored, and three more of its kind | 1 | fixed | [a-death-at-the-last-save-moved-the-base](bugs/a-death-at-the-last-save-moved-the-base.md) |
| devices/01, devices/04 | 1 | fixed | [an-owners-answer-misjudged-a-recovery](bugs/an-owners-answer-misjudged-a-recovery.md) |
| devices/08 | 1 | fixed | [revived-key-reached-new-contacts](bugs/revived-key-reached-new-contacts.md) |
| devices/03, devices/05 | 1 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| devices/02, apps/07 | 3 | fixed | [a-failed-command-misled-its-script](bugs/a-failed-command-misled-its-script.md) |
| devices/07: the wrappers could not store an outcome | 3 | fixed | [a-death-at-the-last-save-moved-the-base](bugs/a-death-at-the-last-save-moved-the-base.md) |
| client/03, connectors/03, connectors/04 | 2 | fixed | [monitor-never-ended-on-a-busy-server](bugs/monitor-never-ended-on-a-busy-server.md) |
| client/06 | 2 | fixed | [an-upgraded-phone-waited-for-a-seal](bugs/an-upgraded-phone-waited-for-a-seal.md) |
| client/04, operator/12 | 2 | fixed | [another-log-at-the-address-stranded-phones](bugs/another-log-at-the-address-stranded-phones.md) |
| argued/13 (N28) | 2 | fixed | [a-short-budget-never-finished](bugs/a-short-budget-never-finished.md) |
| forks/08 | 3 | fixed | [a-fork-in-a-retired-log-had-no-evidence](bugs/a-fork-in-a-retired-log-had-no-evidence.md) |
| connectors/12 | 3 | fixed | [a-large-sync-gave-up-half-way](bugs/a-large-sync-gave-up-half-way.md) |
| apps/08 (lead: `Monitor` while the new log is down) | 3 | fixed until a distinguished entry names that log; no fix is possible after | [monitor-needed-a-log-that-nobody-was-sent-to](bugs/monitor-needed-a-log-that-nobody-was-sent-to.md) |
| Lead: closing 700 versions | - | did not repeat | [the-clients-leads](bugs/the-clients-leads.md) |
| Lead: a batch's holder with no lease | - | did not repeat | [the-clients-leads](bugs/the-clients-leads.md) |
| Lead: hundreds of `LookupVersion` for a missing version are refused | - | repeats; the documented budget of retries | [the-clients-leads](bugs/the-clients-leads.md) |
| alarms/05 | 3 | fixed | [a-fork-in-a-retired-log-had-no-evidence](bugs/a-fork-in-a-retired-log-had-no-evidence.md) |
| Leads of the phones and alarms testers: a base taken during a save, the command's exit code, a second unlinked head | 1 | fixed | [a-queued-update-took-a-later-base](bugs/a-queued-update-took-a-later-base.md), [the-update-command-wrote-over-a-races-winner](bugs/the-update-command-wrote-over-a-races-winner.md), [a-phone-on-the-shorter-branch-got-no-alarm](bugs/a-phone-on-the-shorter-branch-got-no-alarm.md) |
| Own find: the anonymous request told of a seal | 1 | fixed | [an-anonymous-request-told-of-the-seal](bugs/an-anonymous-request-told-of-the-seal.md) |
| Own find: `Update` on top of a copy that a lookup had seen replaced | 1 | fixed | [an-update-built-on-a-key-that-it-knew-revoked](bugs/an-update-built-on-a-key-that-it-knew-revoked.md) |
| handsets/01; handsets/05 (caused by the fix of apps/06) | 2 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md) |
| handsets/02, handsets/06 | 3 | fixed | [a-short-budget-never-finished](bugs/a-short-budget-never-finished.md) |
| handsets/03, 08, 09 | 1 | fixed | [example-messenger-hid-warnings](bugs/example-messenger-hid-warnings.md) |
| handsets/04 (lead: an edge server scans its caveats) | 2 | fixed | [monitor-never-ended-on-a-busy-server](bugs/monitor-never-ended-on-a-busy-server.md) |
| handsets/07 | 3 | fixed | [a-phone-of-020-doubted-a-confirmed-seal](bugs/a-phone-of-020-doubted-a-confirmed-seal.md) |
| Lead: Node lingers after `close` | 3 | fixed | [node-lingered-after-close](bugs/node-lingered-after-close.md) |
| Seeds 4422884, 5013524: a revived key, or an edit of one, was not flagged to its owner | 1 | fixed | [an-owner-was-given-an-edit-of-a-revived-key](bugs/an-owner-was-given-an-edit-of-a-revived-key.md) |
| `drill faults`, seed 29017: a call that failed did not store the base | 3 | fixed | [a-death-at-the-last-save-moved-the-base](bugs/a-death-at-the-last-save-moved-the-base.md) |
| Leads of handsets: overlapping reports in JavaScript, a caveat given twice, the example's syncs | 3 | fixed | [the-clients-leads](bugs/the-clients-leads.md) |
| pockets/01 | 1 | fixed | [an-update-built-on-a-key-that-it-knew-revoked](bugs/an-update-built-on-a-key-that-it-knew-revoked.md) |
| pockets/02, pockets/03 (from our fixes) | 3 | fixed | [recovery-held-up-a-phones-calls](bugs/recovery-held-up-a-phones-calls.md), [an-owner-was-given-an-edit-of-a-revived-key](bugs/an-owner-was-given-an-edit-of-a-revived-key.md) |
| A call that failed used up the flag of a revived key; an excuse in the search hid it | 1 | fixed | [a-failed-call-used-up-the-flag](bugs/a-failed-call-used-up-the-flag.md) |
| Lead: a `Progress` callback that calls the client | 2 | fixed | [a-progress-callback-could-deadlock](bugs/a-progress-callback-could-deadlock.md) |
| Lead: lookups that are each cut within a second, and a retired log | 2 | fixed | [short-lookups-never-passed-a-retired-log](bugs/short-lookups-never-passed-a-retired-log.md) |
| Lead: limited tokens raise `loss-hidden` | - | no fault; the checkers wanted more than is promised | [the-clients-leads](bugs/the-clients-leads.md#limited-tokens-and-a-loss) |
| wallets/01, 02 | 1 | fixed | [a-repeat-still-blessed-a-revived-key](bugs/a-repeat-still-blessed-a-revived-key.md) |
| wallets/03 | 1 | fixed | [an-app-could-edit-its-warnings](bugs/an-app-could-edit-its-warnings.md) |
| wallets/04 | 3 | fixed | [a-revived-key-was-also-anothers-change](bugs/a-revived-key-was-also-anothers-change.md) |
| wallets/05 | 3 | fixed | [a-lost-sign-up-left-its-owner-unflagged](bugs/a-lost-sign-up-left-its-owner-unflagged.md) |
| wallets/06 | 3 | fixed | [a-full-disk-stopped-the-example-for-good](bugs/a-full-disk-stopped-the-example-for-good.md) |
| Seed 5317939: a repeat undid a revocation, after two values with no outcome and a log that is gone | 1 | fixed | [a-copy-passed-for-the-earlier-of-two-values](bugs/a-copy-passed-for-the-earlier-of-two-values.md) |
| Seed 5387845: `Monitor` succeeded once after a proof had failed | 3 | fixed | [a-monitor-forgot-the-proof-that-had-failed](bugs/a-monitor-forgot-the-proof-that-had-failed.md) |
| Seed 5428928: an owner's caveat came one `Monitor` late | 3 | fixed | [a-retirement-put-off-an-owners-caveat](bugs/a-retirement-put-off-an-owners-caveat.md) |
| owners/03, owners/04 (widened by our fixes) | 3 | fixed | [an-owners-own-value-passed-for-a-loss](bugs/an-owners-own-value-passed-for-a-loss.md) |
| owners/01; owners/02 | 1; 3 | fixed; what was left of a failed call that used up the flag | [a-failed-call-used-up-the-flag](bugs/a-failed-call-used-up-the-flag.md#a-call-that-dies) |
| lastphones/01 | 1 | fixed | [a-failed-call-used-up-the-flag](bugs/a-failed-call-used-up-the-flag.md#an-aborted-sync-in-javascript) |
| owners/05; owners/06 | 3 | fixed | [a-progress-callback-could-deadlock](bugs/a-progress-callback-could-deadlock.md), [short-lookups-never-passed-a-retired-log](bugs/short-lookups-never-passed-a-retired-log.md) |
| echoes/01 | 1 | fixed | [a-repeat-still-blessed-a-revived-key](bugs/a-repeat-still-blessed-a-revived-key.md#its-own-unanswered-revocation) |
| echoes/02 (from our fix of owners/03); echoes/03 | 3 | fixed | [an-owners-own-value-passed-for-a-loss](bugs/an-owners-own-value-passed-for-a-loss.md#what-its-tester-found) |
| satchels/01 | 2 | fixed | [another-log-at-the-address-stranded-phones](bugs/another-log-at-the-address-stranded-phones.md#a-gateway-that-lacks-the-path) |
| satchels/02 | 3 | fixed | [one-silence-cost-a-lookup-for-each-log](bugs/one-silence-cost-a-lookup-for-each-log.md) |
| satchels/04 | 2 | fixed | [a-thief-who-kept-writing-outran-the-owner](bugs/a-thief-who-kept-writing-outran-the-owner.md) |
| satchels/05 | 3 | fixed | [the-example-repeated-an-edit-that-could-not-fit](bugs/the-example-repeated-an-edit-that-could-not-fit.md) |
| satchels/03 | 1; 3 | fixed | [a-reused-options-object-redirected-saves](bugs/a-reused-options-object-redirected-saves.md) |
| Seed 6605008 of the search | 2 | fixed | [an-update-read-a-vanished-slot-for-ever](bugs/an-update-read-a-vanished-slot-for-ever.md) |
| Seeds 2058288, 2073140 | 1 | fixed | [two-lies-at-a-seal-went-unnoticed](bugs/two-lies-at-a-seal-went-unnoticed.md) |
| Seeds 6466148, 6587579 | test; 3 | the first was a wrong rule, and is mended; the second is **open** | [two-rules-of-the-search-wanted-too-much](bugs/two-rules-of-the-search-wanted-too-much.md) |
| Seed 7096438; lastphones/02 (from our fix of satchels/04) | 1; 3 | **open** | [a-thief-who-kept-writing-outran-the-owner](bugs/a-thief-who-kept-writing-outran-the-owner.md#open) |
| What is left of echoes/03, once the log retires | 3 | **open** | [an-owners-own-value-passed-for-a-loss](bugs/an-owners-own-value-passed-for-a-loss.md#what-its-tester-found) |
| Seed 7181033 | 1 | **open** | [a-missing-copy-went-unnoticed-after-two-moves](bugs/a-missing-copy-went-unnoticed-after-two-moves.md) |
| proofs/05 | 3 | fixed | [a-short-budget-never-finished](bugs/a-short-budget-never-finished.md) |
| proofs/01 (from our fix of devices/03), proofs/02 | 1 | fixed | [replace-trusted-a-log-that-was-gone](bugs/replace-trusted-a-log-that-was-gone.md) |
| Seeds 5003655, 5004991, 5005588 (from our fixes), 5003268 | 1; 3 | fixed | [fresh-seeds-after-the-clients-fixes](bugs/fresh-seeds-after-the-clients-fixes.md) |
| Issue 30's 200,000 fresh seeds | - | run on c2811d86; two fail | [fresh-seeds-after-the-clients-fixes](bugs/fresh-seeds-after-the-clients-fixes.md) |

## Tokens, connectors and CI

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| connectors/02 | 1 | fixed | [token-claims-ignored-case](bugs/token-claims-ignored-case.md) |
| argued/06 (N10) | 1 | fixed | [withdrawn-token-key-kept-writing](bugs/withdrawn-token-key-kept-writing.md) |
| connectors/05 | 1 | fixed | [js-took-wrong-types-for-empty](bugs/js-took-wrong-types-for-empty.md) |
| N37 | 1 | fixed | [one-server-could-pose-as-the-others](bugs/one-server-could-pose-as-the-others.md) |
| N11: a dropped authority | 1 | fixed | [old-apps-trusted-a-dropped-authority](bugs/old-apps-trusted-a-dropped-authority.md) |
| N11: the key that signs addresses | 1 | fixed: after a theft the list needs the recovered log's key too | [old-apps-trusted-a-dropped-authority](bugs/old-apps-trusted-a-dropped-authority.md) |
| argued/14 (N16) | 1 | fixed; old apps need an upgrade step | [limited-token-counts-versions](bugs/limited-token-counts-versions.md) |
| stress/03 | 2 | fixed | [token-cache-outgrew-memory](bugs/token-cache-outgrew-memory.md) |
| connectors/11 | 2 | fixed | [phone-call-outwaited-its-cancel](bugs/phone-call-outwaited-its-cancel.md) |
| apps/02 (new) | 2 | fixed | [slow-network-was-refused-for-ever](bugs/slow-network-was-refused-for-ever.md) |
| CI: the example nginx | 2 | fixed | [nginx-gave-up-on-busy-servers](bugs/nginx-gave-up-on-busy-servers.md) |
| Fields that were left out when empty (made in this round) | 2 | fixed | [added-fields-were-left-out-when-empty](bugs/added-fields-were-left-out-when-empty.md) |
| CI: a race in the scripts' proxy | test | fixed | [a-tests-proxy-was-changed-while-it-served](bugs/a-tests-proxy-was-changed-while-it-served.md) |
| CI: clusters' ports | 3 | fixed | [clusters-took-each-others-ports](bugs/clusters-took-each-others-ports.md) |
| connectors/06 | 3 | fixed | [browser-kept-dead-connections](bugs/browser-kept-dead-connections.md) |
| connectors/07 | 3 | fixed | [phone-state-in-use-looked-damaged](bugs/phone-state-in-use-looked-damaged.md) |
| connectors/09 | 3 | fixed | [reload-found-its-state-locked](bugs/reload-found-its-state-locked.md) |
| connectors/10 | 3 | fixed | [landmarks-ignored-memory](bugs/landmarks-ignored-memory.md) |
| apps/09 (new) | 3 | fixed | [closed-state-file-still-saved](bugs/closed-state-file-still-saved.md) |
| Lead: the pipeline's progress | 3 | fixed | [pipeline-hid-a-long-replys-progress](bugs/pipeline-hid-a-long-replys-progress.md) |

## The move, the seal and the operator's commands

| Case | Class | State | Entry |
| --- | --- | --- | --- |
| operator/10 | 1 | fixed | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| argued/07 | 1 | fixed, also for a whole disk that goes back | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| operator/05 | 1 | fixed | [interrupted-rotation-looked-done](bugs/interrupted-rotation-looked-done.md) |
| storage/08 | 1 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| argued/03, the folder's half | 1 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| N18, `init` from an old backup | 1 | fixed at the nodes: `init` still writes the keys, and nodes refuse them, at a start too | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| N18, an old registrar's folder of 0.2.0; a recovery beside a lost registrar's disk (found here) | 1 | fixed, by refusing the freeze until the operator has counted | [an-old-registrar-folder-loses-cohorts](bugs/an-old-registrar-folder-loses-cohorts.md) |
| tools/01 (new) | 1 | fixed | [interrupted-rotation-looked-done](bugs/interrupted-rotation-looked-done.md) |
| tools/06 (new) | 1 | fixed | [reseed-trusted-an-outdated-bundle](bugs/reseed-trusted-an-outdated-bundle.md) |
| argued/01 (N29) | 2 | fixed | [the-seal-depended-on-its-command](bugs/the-seal-depended-on-its-command.md) |
| record/92 (N30) | 2 | fixed | [the-seal-depended-on-its-command](bugs/the-seal-depended-on-its-command.md) |
| record/03 | 2 | fixed | [the-seal-depended-on-its-command](bugs/the-seal-depended-on-its-command.md) |
| move/04 | 2 | fixed | [sign-ups-starved-while-a-seal-padded](bugs/sign-ups-starved-while-a-seal-padded.md) |
| operator/01 | 2 | fixed | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| move/07 | 2 | fixed | [the-seal-depended-on-its-command](bugs/the-seal-depended-on-its-command.md) |
| argued/10 (N31) | 2 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| operator/06 | 2 | fixed | [the-registrar-misled](bugs/the-registrar-misled.md) |
| argued/09 (N27) | 2 | fixed | [the-registrar-misled](bugs/the-registrar-misled.md) |
| record/04, operator/02 | 3 | fixed | [a-pause-ended-by-itself](bugs/a-pause-ended-by-itself.md) |
| stress/04 | 3 | fixed | [the-seal-depended-on-its-command](bugs/the-seal-depended-on-its-command.md) |
| stress/05 | 3 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| record/06, operator/07 | 3 | fixed | [the-registrar-misled](bugs/the-registrar-misled.md) |
| operator/11; the same under a strict umask (new) | 3 | fixed | [archive-was-private](bugs/archive-was-private.md) |
| storage/13, argued/15 | 3 | fixed | [fsck-wrote-and-kept-quiet](bugs/fsck-wrote-and-kept-quiet.md) |
| Going back to 0.4.0's `init` (made in this round), and trails/04 | 2 | fixed | [an-earlier-init-looked-like-a-fork](bugs/an-earlier-init-looked-like-a-fork.md) |
| tools/05 (new) | 3 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| tools/07 (new) | 3 | fixed | [recording-again-spoiled-the-evidence](bugs/recording-again-spoiled-the-evidence.md) |
| Lead: a `period` of 10 s or more | 3 | fixed, by refusing it | [commands-accepted-what-could-not-work](bugs/commands-accepted-what-could-not-work.md) |
| Lead: a mover with an outdated `config/` | 3 | fixed | [commands-accepted-what-could-not-work](bugs/commands-accepted-what-could-not-work.md) |
| Lead: `status` from an outdated `viewer/` | 3 | fixed | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md) |
| Lead: `--rate 200000`; `start --rate` while the new log is down | 3 | fixed | [a-pause-ended-by-itself](bugs/a-pause-ended-by-itself.md) |
| Lead: the memory forecast; an empty label in `import` | 3 | fixed | [commands-accepted-what-could-not-work](bugs/commands-accepted-what-could-not-work.md) |
| Lead: `cohort check` after a recovery | 3 | fixed | [the-registrar-misled](bugs/the-registrar-misled.md) |
| Lead: a second move checks `max_behind` against the middle log | 3 | fixed | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| The runbook through two moves, each command killed |  | passed | [the-runbook-with-every-command-killed](bugs/the-runbook-with-every-command-killed.md) |
| commands/04 (new; caused by the fix of operator/10) | 2 | fixed with `init --lost`; its script needs that flag, and a replacement passes | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| commands/05 (new; caused by the fix of operator/01) | 2 | fixed | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| commands/06, and three smaller flaws (new) | 3 | fixed; one flaw needed only a line in the manual | [init-let-go-of-a-live-log](bugs/init-let-go-of-a-live-log.md) |
| `recover --copy` of a read-only mount (found here) | 3 | fixed | [fsck-wrote-and-kept-quiet](bugs/fsck-wrote-and-kept-quiet.md) |
| Review of the movers' test of health: a crash loop passed `status`; a full successor froze labels | 3; 2 | fixed | [three-tests-of-a-logs-health](bugs/three-tests-of-a-logs-health.md) |
| Review of `init`: a restored folder brought back recovery keys, and asked no node (made in this round) | 1; 3 | fixed | [restored-secrets-passed-for-an-interrupted-run](bugs/restored-secrets-passed-for-an-interrupted-run.md) |
| `cohort key` could not be repeated after a kill | 3 | fixed | [restored-secrets-passed-for-an-interrupted-run](bugs/restored-secrets-passed-for-an-interrupted-run.md#killed-at-each-write) |
| backups/06 | 2 | fixed | [rival-secrets-gave-a-log-other-keys](bugs/rival-secrets-gave-a-log-other-keys.md) |
| devices/06, proofs/06 (caused by the fix of argued/14) | 2 | fixed | [limited-token-counts-versions](bugs/limited-token-counts-versions.md) |
| A short budget beside hundreds of forbidden contacts (caused by the fix of argued/14) | 3 | fixed | [limited-token-counts-versions](bugs/limited-token-counts-versions.md) |
| The registrar's two untested precautions |  | tested | [registrar](registrar.md) |
| A lost log's roster was waited for; a folder with only `config/` got no way on (new) | 3 | fixed | [the-registrar-misled](bugs/the-registrar-misled.md), [a-colleagues-archive-took-the-published-one-back](bugs/a-colleagues-archive-took-the-published-one-back.md) |
| A leap of voting cells was refused with no way on (new) | 3 | the refusal names it; a restart still takes the leap, as it must | [nodes-ran-on-old-or-damaged-files](bugs/nodes-ran-on-old-or-damaged-files.md#what-remains) |
| Lead: two runs of `receipt record` at once | 3 | fixed | [two-exports-removed-each-others-drafts](bugs/two-exports-removed-each-others-drafts.md) |
| `reseed`, `notice keygen` and `up`, stopped at each write (found here) | 3 | fixed | [an-interrupted-reseed-could-not-be-repeated](bugs/an-interrupted-reseed-could-not-be-repeated.md) |
| runbook/01, room/01, room/02, office/01 (new) | 2 | fixed | [a-colleagues-archive-took-the-published-one-back](bugs/a-colleagues-archive-took-the-published-one-back.md) |
| Lead: a successor that barely fits | 2 | fixed with a margin; **open** where users' writes use that up | [a-successor-that-barely-fit-filled](bugs/a-successor-that-barely-fit-filled.md) |
| nightshift/01 (new) | 1 | fixed | [an-earlier-cluster-file-restarted-a-retired-log](bugs/an-earlier-cluster-file-restarted-a-retired-log.md) |
| guards/01, refusals/01 (new) | 1 | fixed | [an-earlier-cluster-file-restarted-a-retired-log](bugs/an-earlier-cluster-file-restarted-a-retired-log.md#an-abandoned-log-that-still-has-its-data) |
| A first bundle that is started by hand after its log has left (what nightshift/01 left) | 1 | fixed for the bundles in the operator's folder | [an-earlier-cluster-file-restarted-a-retired-log](bugs/an-earlier-cluster-file-restarted-a-retired-log.md#a-first-bundle-that-is-started-by-hand) |
| Lead: three movers with two partitions | 3 | fixed, by refusing it in `init`; a log that has them keeps them | [a-cut-off-mover-held-the-move](bugs/a-cut-off-mover-held-the-move.md#more-movers-than-partitions) |
| `lookup --log --version` on a device that meets a notice (found here) | 3 | fixed | [a-version-was-asked-of-the-wrong-log](bugs/a-version-was-asked-of-the-wrong-log.md) |
| `up` quoted a stopped node's log too early (found here) | 3 | fixed | [a-nodes-last-words-came-too-late](bugs/a-nodes-last-words-came-too-late.md) |
| Lead: `migrate start` beside a late trail | 1 | fixed | [a-move-copied-a-value-whose-erasure-came-late](bugs/a-move-copied-a-value-whose-erasure-came-late.md) |
| A receipt of 0.2.0 whose log has gone (found here) | 3 | fixed | [an-old-receipt-could-not-be-recorded-again](bugs/an-old-receipt-could-not-be-recorded-again.md) |
| Lead: a fresh import said that records were already there | 3 | nothing is lost or doubled; the message now says that it counts repeated batches | [an-import-counted-its-own-records-as-old](bugs/an-import-counted-its-own-records-as-old.md) |
| Lead: `erase` beside an `init` in its folder | 3 | fixed; only the advice was wrong | [an-init-that-finished-was-called-cut-short](bugs/an-init-that-finished-was-called-cut-short.md) |
