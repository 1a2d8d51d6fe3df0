# The journal

The [manual](../README.md#manual) says how Keyferry works, and the journal says why. Each entry is one decision or one
investigation: the problem, the options with their figures, and what we guessed wrongly.

An entry describes the code and the figures of its day, and many figures are from a busy machine.
[Performance](../docs/performance.md) has the current ones. This page sorts the entries into [decisions that
stand](#decisions-that-stand), [decisions that were replaced](#decisions-that-were-replaced),
[measurements](#measurements), [reviews](#reviews-and-checks) and [bugs](#bugs).

## Start here

[The round of bugs](the-round-of-bugs.md) says what is done and what is open, and [the round of growth](the-round-of-growth.md) what came before. These entries then give the core of
today's design:

1. [The main job](main-job.md): the one workload by which designs are ranked.
2. [Sign only what is committed](sign-after-commit.md): why a change of leader cannot fork the log.
3. [Witnesses are asked first](reserving-heads.md): why a restore cannot either.
4. [The move protocol](move-protocol.md): how labels change logs while their owners write.
5. [One decision for P3](one-decision-for-p3.md): why a moved label's old value is never served.
6. [When a phone may stop watching](when-a-phone-stops-watching.md): why a move hides no forgery.
7. [Lookup servers](lookup-servers.md): why reads have servers of their own.
8. [Leaves in pages](leaves-in-pages.md): the store that replicas and lookup servers use.
9. [A way out of a dead log](recovery.md): what happens when a log cannot go on.

The entries use [the manual's terms](../docs/architecture.md#glossary), and a few more.
[Names and folders](names-and-folders.md) translates the oldest entries' words.

| Word | Meaning |
| --- | --- |
| Full size | 40 million accounts, with 200,000 lookups and 3,000 updates a second |
| Sleeper, wave | A phone that was offline through a move; the rush of such phones after the seal |
| The story | One run through the move, the seal and the wave, under load |
| The fleet, a drill | The load and fault tester `keyferry-fleet`; one of its scenarios |
| The present, the past | The data that a lookup reads; the earlier trees and versions that monitoring reads |
| The gate | A server's admission control, before workers replaced it. In the latest entries it is the bound on monitoring. |
| Re-cut, fill, trail | Resharding; a recovery's copying into the new log; the record of erasures. In later entries a trail is a key's cached path below the top of the tree. |

## Decisions that stand

Where a later entry changed part of a decision, the row says so.

### Aims and layout

| Entry | The question |
| --- | --- |
| [Faults at a quarter of the size](faults-at-a-quarter-of-the-size.md) | Why did a server's return cost more than its absence, and what do faults cost now? |
| [The main job](main-job.md) | Which one job ranks the designs? |
| [Topology](topology.md) | Whole copies on big machines, or cells of small ones? **Since then:** Cells still store the log, but [Lookup servers](lookup-servers.md) took over the reads. |
| [Names and folders](names-and-folders.md) | What did the private words become, and how are the packages grouped? |
| [Caches and files](caches-and-files.md) | Which caches and append-only files could be merged? **Since then:** [Leaves in pages](leaves-in-pages.md) replaced the stores that it discusses. |

### Proofs and cryptography

| Entry | The question |
| --- | --- |
| [One walk, two roles](one-walk.md) | How do the prover and the verifier share each algorithm? |
| [The draft's gaps](draft-gaps.md) | Where can the draft be read in two ways? |
| [A cheaper VRF](vrf.md) | What can be saved without field arithmetic of our own? |
| [Vector code, in Go](vector.md) | How are nodes hashed, and eight VRF inputs proved at once, with no assembly? |
| [Checking proofs in lanes](checking-proofs-in-lanes.md) | Why do eight proofs checked together get the portable code's verdicts? |
| [The short form](short-form.md) | Which of a search's bytes does the receiver already have? |
| [Deeper tops, and landmarks](deeper-tops.md) | How much of a tree should an edge server hold, and when should it fetch that? |
| [Reply lengths](reply-lengths.md) | Why were packed answers given up? |
| [An auditor that the log never waits for](auditor.md) | How do updates reach an outsider, and its heads the phones? |
| [The hybrid suite](hybrid-suite.md) | How does a head carry a post-quantum signature, at few bytes for each lookup? |

### Ordering writes, and never forking

| Entry | The question |
| --- | --- |
| [Sign only what is committed](sign-after-commit.md) | Why can a deposed leader not fork the log? |
| [Witnesses are asked first](reserving-heads.md) | How does a restored log sign no second head? |
| [Incarnations](incarnations.md) | How does only one process count under a node's name? |
| [Restart and recovery](restart-recovery.md) | What if a sequencer's disk has gone back? |
| [A cold start](cold-start.md) | How does a log rule out a later head than the one that it has? **Since then:** [Witnesses are asked first](reserving-heads.md) replaced its rule for witnesses. |
| [A voucher for the first start](a-voucher-for-the-first-start.md) | Why can no bundle start a log by itself? |
| [When a leader hands over](when-a-leader-hands-over.md) | Which slowness should change the leader, and how often? |
| [Spreading the feed](spreading-the-feed.md) | How does a leader keep its lead through a full-size move? |
| [Scaling out](scaling-out.md) | What grew with the number of cells? |
| [Only the old seats, or the operator, seat new witnesses](only-old-seats-seat-new-witnesses.md) | Who may seat witnesses that have lost their heads? |
| [A majority for each timestamp](a-majority-for-each-timestamp.md) | Whose clocks may date a head? |
| [Signing outside the process](signing-outside-the-process.md) | Why can a slow signer with random signatures not fork the log? |
| [A starved leader](a-starved-leader.md) | When should the lead move, and why did stalls cost lookups? |
| [Reseeding behind a signed head](reseeding-behind-a-signed-head.md) | How does a reseed keep a head that only a witness has? |

### Leases and freshness

| Entry | The question |
| --- | --- |
| [One decision for P3](one-decision-for-p3.md) | How is freshness decided by one pure function? |
| [The clock that leases need](the-clock-that-leases-need.md) | Can a lease do without any right clock, and at what price? |
| [Leases and readiness](leases-and-readiness.md) | When does a frozen machine's lease end, and what should a balancer be told? **Since then:** The phone's clock is now a third: see [The clock that leases need](the-clock-that-leases-need.md). |
| [An absence waits for no epoch](an-absence-waits-for-no-epoch.md) | Which head may answer that a label is absent? |
| [Leases carry token keys](leases-carry-token-keys.md) | How does a dropped key reach a server with old files? |
| [No token before a lease](no-token-before-a-lease.md) | How does a sealed server with old files refuse a dropped key? |
| [A horizon for the fence](a-horizon-for-the-fence.md) | How does P3 hold with no right clock? It replaces the timed waits of the entries above. |
| [Fewer rounds for the fence](fewer-rounds-for-the-fence.md) | How often, and whom, must a server ask in a move? |
| [A past value needs a round](past-values-need-a-round.md) | How does a thawed server show no erased value? |
| [What a share leaves out](what-a-share-leaves-out.md) | Where could a write that a server did not pull mislead it? |

### Storage

| Entry | The question |
| --- | --- |
| [Leaves in pages](leaves-in-pages.md) | Which store has a heap of fixed size, and what does it cost beside the other two? |
| [What a mirrored leaf costs](what-a-mirrored-leaf-costs.md) | Where does a lookup server's time for writes go, and could voters do that work for it? |
| [Voters keep pages](voters-keep-pages.md) | What do replicas gain and pay on the paged store? |
| [Converting the voters](converting-the-voters.md) | How are the replicas' files converted with no vote lost? |
| [Resharding in service](resharding-in-service.md) | How does a server gain and drop partitions while it serves? |
| [Votes on a moving partition](votes-on-a-moving-partition.md) | How does a cell keep its vote while it is resharded? |
| [No repair for being slow](no-repair-for-being-slow.md) | How far behind may a replica fall, and still catch up? |
| [A second folder that a replica cannot lose sight of](a-second-folder-that-cannot-be-lost.md) | How does a replica never overlook the values on its second volume? |
| [A disk's wait holds no processor](a-disks-wait-holds-no-processor.md) | How does a server that is short of cache go on answering? |
| [Asking the kernel less](asking-the-kernel-less.md) | What do cached pages still cost, and what is left of a search? |
| [The top of the whole tree](the-top-of-the-whole-tree.md) | How does a replica keep the upper levels of every partition fresh? |
| [Trails that check themselves](trails-that-check-themselves.md) | How does a replica cache the lower paths of its labels, and why is none wrong? |
| [Warming a cold cache](warming-a-cold-cache.md) | What does a restarted replica fetch first? |
| [Stripes](stripes.md) | How can the misses of a grown log come from memory? |

### Lookup servers and edges

| Entry | The question |
| --- | --- |
| [Lookup servers](lookup-servers.md) | Why does a lookup get servers of its own? **Since then:** [Lookup servers keep files](lookup-servers-keep-files.md) replaced the copy in memory. |
| [Lookup servers keep files](lookup-servers-keep-files.md) | How does a lookup server restart from its own files, and what do they cost? |
| [Lookup servers lack nothing](lookup-servers-lack-nothing.md) | How do earlier values and trees leave the voters? |
| [Shared lookup servers](shared-lookup-servers.md) | How does one process serve every log? |
| [A lookup server that fits](a-lookup-server-that-fits.md) | What does a lookup server hold at full size, and how fast is it with little memory? |
| [A wave on servers that gather](a-wave-on-servers-that-gather.md) | What does closing cost on lookup servers that hold only part of the history? |
| [Loading all at once](loading-all-at-once.md) | Why did lookup servers that restarted together not come back? **Since then:** A restart no longer reloads: see [Lookup servers keep files](lookup-servers-keep-files.md). |
| [The edge](edge.md) | Whose token does an edge use, and what may it keep? |
| [Both logs at once](both-logs-at-once.md) | How does a moved or an absent label take one round trip? |
| [Crossing a seal](crossing-a-seal.md) | How does a lookup then take one request to each log, and why is that sound? |
| [A lookup server's memory](a-lookup-servers-memory.md) | What must fit at the end of a move, and which layout has room? |
| [Why two of 32 edges were spared, and a name for each edge](edges-names.md) | How are edges that share a token kept equal? |
| [Any lookup server answers any search](any-lookup-server-answers-any-search.md) | Who answers while both of a label's holders are slow? **Since then:** Lookups no longer spill: see [One hop](one-hop.md). |
| [The edge's own cost, and the generator's](a-cheaper-edge.md) | Where does an edge's time go, and what did not pay? |
| [Lookup cells](lookup-cells.md) | How does a read tier work with no mirror? |
| [Filling the trails](filling-the-trails.md) | Why does a lookup cell fetch trails that nobody has asked for? |
| [A lost replica's lookups](a-lost-replicas-lookups.md) | Who takes them, and why are some lookup cells staggered? |
| [Hot ranges in lookup cells](hot-ranges-in-lookup-cells.md) | Why was one range hot, and how are the most popular labels spread? |

### Networks and regions

| Entry | The question |
| --- | --- |
| [The two transports](transports.md) | What does a request cost, and how is overload refused? |
| [A lookup across machines](lookups-across-machines.md) | How few packets and bytes can a lookup take? **Since then:** [The short form](short-form.md) replaced its packing of hashes. |
| [A pipeline's packets](pipeline-packets.md) | How are packets spaced, and when is one connection too few? **Since then:** [The reader answers](the-reader-answers.md) changed the spacing. |
| [One packet for a packet](one-packet-for-a-packet.md) | What does a request cost apart from its proof? |
| [The reader answers](the-reader-answers.md) | What does a search save with no hand-over? |
| [Resuming TLS](resuming-tls.md) | Who holds the ticket keys, and what does a session cost? |
| [Choosing a peer](choosing-a-peer.md) | How does a slow replica lose its share, and win it back? |
| [Regions](regions.md) | How does work stay in its region, and what still crosses? |
| [Distant regions, and lost ones](distance.md) | How do regions work 250 ms apart, and how is a lost one replaced? |
| [Idle connections, and redials that back off](idle-connections.md) | What does each peer cost an idle node? |
| [A phone's own hedges on a slow link](hedges-on-a-slow-link.md) | When should a phone drop a second copy of a reply? |
| [Methods share a connection](shared-connections.md) | How do all methods share two connections, with votes never behind bulk data? |
| [A thousand servers of one core](a-thousand-servers.md) | What grew with the number of nodes? |
| [Packets cost as much as searches](packets-cost-as-much-as-searches.md) | Where does a search's time go, and what stands in the way? |
| [The server sets the pace](the-server-sets-the-pace.md) | How far apart are an edge's packets, and why does an edge not keep to fewer servers? |

### Overload

| Entry | The question |
| --- | --- |
| [Bounded calls](bounded-calls.md) | What does one routing loop gain, with a bound for each peer and class? |
| [Classes that share no fate](classes-that-share-no-fate.md) | How does a backlog of one kind leave the others their memory? |
| [The tail of lookups](the-tail-of-lookups.md) | What did lookups and leases still wait behind? |
| [Lookups beside a wave](lookups-beside-a-wave.md) | How do they keep their turn through a wave, an epoch and a burst of connections? |
| [A backlog of monitoring](monitoring-backlog.md) | How did the gateway collapse once the voters no longer did? |
| [A crowd of owners](a-crowd-of-owners.md) | Why did returning phones get lookups refused, and which strikes still fail? |
| [Workers replace the gate](workers-replace-the-gate.md) | What does one fair queue on measured time gain, and which strikes still fail? |
| [Classes get a fixed order](classes-get-a-fixed-order.md) | How does a nearly full server keep its lookups beside backlogs? |
| [Windows stay](windows-stay.md) | What holds back the excess of 200 edges, and why did a level lose? |
| [Two floods that no order can mend](two-floods-that-no-order-can-mend.md) | Why do two tests of floods still fail? |
| [One hop](one-hop.md) | Who repeats a lookup, and when? |
| [Windows: an excess waits at its edge](windows.md) | How does a server tell an edge how much to send? |
| [Long requests keep their place](long-requests-keep-their-place.md) | Why did monitoring finish almost nothing? |
| [Monitoring passes a gate](monitoring-passes-a-gate.md) | Why did monitoring collapse in a grown log, and what does its bound cost? |

### The move and the seal

| Entry | The question |
| --- | --- |
| [The move protocol](move-protocol.md) | How does a label change logs while its owner writes? |
| [A move in twenty minutes](faster-move.md) | Why did the first full-size move take 28, and what made its successors collapse? |
| [Guarding a move](guarding-a-move.md) | Who stops the fence, and how long are the leases at rest? **Since then:** [A move beside a slow machine](a-move-beside-a-slow-machine.md) changed who may slow the fence. |
| [A cheaper mover](a-cheaper-mover.md) | What does a moved label cost? |
| [A ceiling for the fence](a-ceiling-for-the-fence.md) | How is a move held to the lookup servers' pace? |
| [A move beside a slow machine](a-move-beside-a-slow-machine.md) | Whose trouble may hold the fence? |
| [Large values in a move](large-values-in-a-move.md) | How is what is frozen bounded in bytes, and a mover that loses large packets found? |
| [Announcing the successor](announcing-the-successor.md) | Should a seal pad the log, or wait for a distinguished entry? **Since then:** [No key on an unconfirmed seal](no-key-on-an-unconfirmed-seal.md) removed the way to seal early. |
| [No key on an unconfirmed seal](no-key-on-an-unconfirmed-seal.md) | What does a phone need before it trusts a successor? |
| [Users' updates are not bulk, however many they are](updates-are-not-bulk.md) | Why did a move get updates refused, and starve its leader? |
| [A move that stays fast](a-move-that-stays-fast.md) | Why did the pace collapse, and what sets it? |
| [Updates beside a slow voter](updates-beside-a-slow-voter.md) | What do updates wait for in a move? |
| [The fence needs a live mover](the-fence-needs-a-live-mover.md) | Why does the fence stop when the movers do? |
| [A move waits for a straggler](a-move-waits-for-a-straggler.md) | Should a move slow down for one voter? **Since then:** That was taken out again. |

### Monitoring, closing and retirement

| Entry | The question |
| --- | --- |
| [When a phone may stop watching](when-a-phone-stops-watching.md) | What does it need before it leaves a log, and what does it say when it lacks that? **Since then:** [No key on an unconfirmed seal](no-key-on-an-unconfirmed-seal.md) and [Tombstones once a window](tombstones-once-a-window.md) each changed one rule. |
| [Why closing is sound](closing.md) | How does monitoring end in a log that has stopped? |
| [Closing as an owner](owner-close.md) | Must an owner be shown where each version was added? **Since then:** [Closing climbs the map](closing-climbs-the-map.md) corrected its argument. |
| [Closing climbs the map](closing-climbs-the-map.md) | Why can an owner not drop its own monitoring when it closes? |
| [Descents](descents.md) | How does an owner in a running log learn of many versions at once? |
| [Recaps](recap.md) | When need an owner not be shown where a version was added? **Since then:** Servers still give recaps, but owners now mostly use [Descents](descents.md). |
| [Catching up](catching-up.md) | How few round trips does a sleeping phone need? **Since then:** [Descents](descents.md) replaced its question for each version. |
| [A sleeper asks the new log once](one-request-of-the-new-log.md) | What does a sleeper still cost? |
| [Tombstones once a window](tombstones-once-a-window.md) | How seldom may a remembered tombstone be searched for? |
| [Closing on an auditor's word](closing-on-an-auditors-word.md) | What does a sleeper save by trusting one? |
| [A missing copy, written over](a-missing-copy-written-over.md) | Which lies did a retirement hide, and what is a log held to when it comes back? |
| [Forks, by default](forks-by-default.md) | How does a phone look for a fork with no other phone's help? |
| [Monitoring within a budget](monitor-budget.md) | How does a long list finish in a background task? **Since then:** [The client, in parts](client-in-parts.md) replaced its bookmark. |
| [The registrar](registrar.md) | How does one small node count 110 million devices? **Since then:** [The registrar's disk is only a copy](registrar-in-the-log.md) moved its records into the logs. |
| [The registrar's disk is only a copy](registrar-in-the-log.md) | How does one registrar lose its disk and forget nothing? |
| [A receipt that counts](receipt-counts.md) | What does an exception commit to, and how does a receipt pass 128 cohorts? |
| [A cheaper sleeper](a-cheaper-sleeper.md) | Which of its bytes and requests can a returning phone do without? |
| [Warming for the wave](warming-for-the-wave.md) | What should be in memory when the sleepers return? |
| [The limit of the wave](the-limit-of-the-wave.md) | What set the time of the wave? |
| [No step of a sleeper is done twice](no-step-twice.md) | How do generators share sleepers without repeating any? |
| [What held the wave](what-held-the-wave.md) | Why were servers idle while closings queued? |
| [A brake on retirement](a-brake-on-retirement.md) | What stops a hasty retirement, and where does an override go? |

### Recovery, backups and erasure

| Entry | The question |
| --- | --- |
| [A way out of a dead log](recovery.md) | Who may say where a log ends, when the log cannot? |
| [A closed log stops answering](a-closed-log-stops-answering.md) | How does a log learn that a recovery has left it? |
| [What outlasts a log](what-outlasts-a-log.md) | What must a phone keep when it forgets a log? |
| [One rule for a revived key](one-rule-for-a-revived-key.md) | What sets the `Reverted` flag, and what ends it? |
| [Backups of a running cluster](backups.md) | How is a running cluster backed up and checked, without keeping erased values? |
| [Erasure after the seal](erasure-after-the-seal.md) | Where does a log that takes no entry keep its erasures? **Since then:** [Erasures outlast the folder](erasures-outlast-the-folder.md) replaced its audit trail. |
| [Erasures outlast the folder](erasures-outlast-the-folder.md) | How does a recovery learn of erasures that are later than its backup? |
| [An abandoned log must be quiet before the new one takes over](an-abandoned-log-must-be-quiet.md) | When may the new log take updates after a recovery? |
| [A backup's head is the operator's choice](a-backups-head-is-the-operators-choice.md) | Who gives up the updates after a backup? |
| [Only a new root makes garbage](backups-at-a-quota.md) | What may a backup delete? |
| [A backup retains erased values for a week](retaining-erased-values.md) | How are a thief's erasures undone? |
| [Backups go over TLS, and a check leaves no values](backups-leave-no-stray-values.md) | Where could a backup leak values? |
| [Repeating an erasure](repeating-an-erasure.md) | Which values does a repeat destroy? |
| [One extent for an erasure](one-extent-for-an-erasure.md) | What may each attempt at an erasure destroy? |
| [A recovery accounts for every account](a-recovery-accounts-for-every-account.md) | How does an operator learn what a recovery gives up? |

### The client and its updates

| Entry | The question |
| --- | --- |
| [The client, in parts](client-in-parts.md) | How is it built so that no check is forgotten? |
| [One slot](one-slot.md) | How did two write paths and eight flags become one compare-and-set? **Since then:** The next two entries changed how an outcome ends, and how a write is recognised. |
| [The app acknowledges an outcome](the-app-acknowledges-an-outcome.md) | When is a repeated update a new one? |
| [The opening identifies a write](the-opening-identifies-a-write.md) | How does a device tell its own write from equal bytes? |
| [Saving first](saving-first.md) | How does a device that is far behind revoke a key? **Since then:** Since [One slot](one-slot.md), every update works this way. |
| [Two lost writes](repeated-update.md) | Is it a repeat or a revocation, and a cut file or a torn save? **Since then:** [One slot](one-slot.md) replaced its rule for repeats. Its state file stands. |
| [Expected values](expected-values.md) | How does a phone tell its own published key from a forgery? |
| [Whose answer is it?](whose-answer.md) | When is a failed proof the log's lie, and when a gateway's fault? |
| [Concurrency](client-concurrency.md) | How do lookups overlap and fail over safely? |
| [Slow links](slow-links.md) | How is a slow reply told from a dead one? |
| [One bundle](one-bundle.md) | How does `public.json` outlive the app's release? |
| [One client, wrapped twice](sdks.md) | How do apps in other languages link it, in under 2 MB? |
| [A sync that yields](a-sync-that-yields.md) | How does a long sync in JavaScript leave time for lookups? |
| [Every write names its base](every-write-names-its-base.md) | Why did `Update` go? |
| [A revived key is an error, and every seal is pinned](a-revived-key-is-an-error.md) | What does a lookup return after a lossy recovery? |
| [A version without its value is withheld, not erased](withheld-versions.md) | When may a phone believe that a value was erased? |
| [Distrusting a label](distrusting-a-label.md) | What ends the doubt about a key that a recovery took back? |
| [Two false alarms that no client can remove](two-false-alarms-that-stay.md) | Why do they stay? |

### Publishing and tokens

| Entry | The question |
| --- | --- |
| [Where a revision lives](where-a-revision-lives.md) | Why can a late published row never become current again? |
| [Keys from an identity provider](provider-keys.md) | When are they fetched, and what if that fails? |
| [One token, one rate](one-token-one-rate.md) | What makes two tokens the same? |
| [Limited tokens](limited-tokens.md) | How are lookups limited without limiting monitoring? |
| [Tokens for latest values](tokens-for-latest-values.md) | How is a token kept from reading a label's earlier values? |
| [A copy says why it is out of step](a-copy-says-why-it-is-out-of-step.md) | How does an erasure outlast a move? |
| [Safe defaults for tokens](safe-defaults-for-tokens.md) | What did a token allow unasked? |
| [Who wrote a version](who-wrote-a-version.md) | How is a writer known without a new stored format? |

### Operating

| Entry | The question |
| --- | --- |
| [One list of troubles](one-list-of-troubles.md) | How do `status` and its page reach the same conclusions? |
| [A log of slow requests](slow-requests.md) | How does an operator see where a slow request's time went? |
| [A careful move](careful-move.md) | What may a viewer see, and what can a dry run foretell? |
| [Whose folder](whose-folder.md) | How is a wrong folder told from a damaged one? |
| [URLs that can change](changing-urls.md) | How does a phone learn of a change when every address that it knows is dead? |
| [Rolling upgrades](rolling-upgrades.md) | What must this release tolerate, so that the next needs no outage? |
| [Kubernetes](kubernetes.md) | How does a new log get its first data exactly once, on a system that puts everything back? |
| [What we ship](what-we-ship.md) | Why are the example balancer, the alerts and `make test` as they are? |
| [A terminal changes nothing](a-terminal-changes-nothing.md) | Why does no command ask a question? |
| [Keys in a service](keys-in-a-service.md) | How are a log's keys born in Vault or an HSM, and kept off its disks? |
| [Trouble is timed from outside the servers](trouble-is-timed-from-outside.md) | Who can time a paused server? |
| [A chart that survives changes](a-chart-that-survives-changes.md) | Which rules of placement survive later changes? |
| [Sizing a cluster](sizing-a-cluster.md) | Where does each figure of `keyferry plan` come from? |

### Test tools

| Entry | The question |
| --- | --- |
| [Searching for a dishonest log](dishonest-search.md) | Is there a lie that no phone catches? |
| [A search with accidents](search-with-accidents.md) | Why did the search for dishonest logs miss twenty faults, and what does it find now? |
| [Every interleaving](every-interleaving.md) | Is there an order of events in which an update goes wrong? |
| [The tests' schedule](test-schedule.md) | Why do tests with real time-outs run alone? |
| [The fleet](fleet.md) | How does a load generator know a right answer? |
| [An honest load](honest-load.md) | What changes when each phone has its own state? |
| [A steady generator](a-steady-generator.md) | How does it keep its own delays out of the figures? |
| [A cheaper generator](a-cheaper-generator.md) | Which of the phones' work can the fleet save? |
| [Building the past](building-the-past.md) | How is a history of 18 months made offline? |
| [Building the grown log](building-the-grown-log.md) | How are two billion versions built on small machines? |
| [Making devices](making-devices.md) | How do a drill's millions of phones get their states? |
| [The overload drill](overload-drill.md) | How does one machine show a collapse? |
| [Overload in the simulation](overload-in-the-simulation.md) | What can simulated time show of the same triggers? |
| [The scale model](scale-model.md) | What can one machine show of a full-size cluster? |
| [A run that is hard to lose](a-run-that-is-hard-to-lose.md) | How does one script take many machines through a drill? |
| [CI runs from two queues](ci-schedule.md) | How do the same tests take half the time? |
| [A model that runs short of memory](a-model-that-runs-short-of-memory.md) | How does one machine show what the full size ran out of? |
| [A run that explains itself](a-run-that-explains-itself.md) | What must a run across machines report? |
| [Gauging the overload drill by saturation](gauging-by-saturation.md) | How does the overload drill find a server's capacity? |
| [A starved generator](a-starved-generator.md) | What should a generator do when its host takes its processors? |

### The manual

| Entry | The question |
| --- | --- |
| [Rewriting the concepts](rewriting-the-concepts.md) | What was cut from the concepts, the security page and the page for apps, and which words were chosen? |
| [The operators' manual](the-operators-manual.md) | How did nine pages become four? |
| [A specification and a generated reference](a-specification-and-a-reference.md) | How do both stay true as the code changes? |

## Decisions that were replaced

These entries are mainly about code that has gone. They remain as a record of what was tried, and what it cost.

| Entry | The question | Replaced by |
| --- | --- | --- |
| [Storage layout](storage-layout.md) | How does the prefix tree of every entry fit in 500 bytes a version? | [Leaves in pages](leaves-in-pages.md) |
| [Labels' fronts, and the upgrade](label-fronts.md) | How do records get smaller, without losing the data of 0.1.0? | [Voters keep pages](voters-keep-pages.md) |
| [The page cache](page-cache.md) | Why did lookups wait for the disk when their pages would have fitted? | [Voters keep pages](voters-keep-pages.md) |
| [Deltas](deltas.md) | How does a merge leave the base alone, and would Pebble do better? | [Voters keep pages](voters-keep-pages.md) |
| [A voter of one core](a-voter-of-one-core.md) | What does a moved label cost a replica, and what can it leave out? | [Voters keep pages](voters-keep-pages.md) |
| [The present in memory](present-in-memory.md) | How do 240 million leaves fit on a machine of 32 GiB? | [Lookup servers keep files](lookup-servers-keep-files.md) |
| [A full server](a-full-server.md) | What should a lookup server do when its log outgrows it? | [Lookup servers keep files](lookup-servers-keep-files.md) |
| [A cheaper search](cheaper-search.md) | Where could a search save time and bytes? | [Leaves in pages](leaves-in-pages.md) |
| [Half a search](half-a-search.md) | How does a search wait less for memory, and what can a nearly full server give up? | [Leaves in pages](leaves-in-pages.md) |
| [The wave on lookup servers](wave-on-lookup-servers.md) | How does a server that holds the present prove the past? | [Lookup servers lack nothing](lookup-servers-lack-nothing.md) |
| [The past on disk](past-on-lookup-servers.md) | How does a lookup server answer monitoring at any time? | [Lookup servers lack nothing](lookup-servers-lack-nothing.md) |
| [A cheaper past](a-cheaper-past.md) | What do phones really ask about earlier entries? | [Lookup servers lack nothing](lookup-servers-lack-nothing.md) |
| [Lookups in a sealed log](lookups-in-a-sealed-log.md) | Should the proof of the seal replace the search for a tombstone? | [Crossing a seal](crossing-a-seal.md) |
| [Fence pacing](fence-pacing.md) | How is the move fast, with no label frozen for long? | [A move in twenty minutes](faster-move.md) |
| [A review of saving first](review-of-leaps.md) | Does it hold against a dishonest log, and through a retirement? | [One slot](one-slot.md) |
| [Signing a run of padding on one vote](padding-in-runs.md) | Can a seal add 65,536 entries quickly across regions? | A vote on each entry, as in [Witnesses are asked first](reserving-heads.md), since one vote admitted a fork |
| [One admission scheduler](admission.md) | How does a server order work that waits where Go cannot see it? | [Workers replace the gate](workers-replace-the-gate.md) |
| [The order of work](order-of-work.md) | Who goes first when a crowd of phones does nothing wrong? | [Workers replace the gate](workers-replace-the-gate.md) |
| [The usual rate goes first](the-usual-rate-goes-first.md) | How does a full server tell steady callers from a surge? | [Workers replace the gate](workers-replace-the-gate.md) |
| [A floor for bulk work](a-floor-for-bulk-work.md) | Why did monitoring and tops starve, and what does a sure share cost lookups? | [Workers replace the gate](workers-replace-the-gate.md) |
| [A surge of every kind](a-surge-of-every-kind.md) | Why did the overload drill fail, and what does a whole run show? | [Workers replace the gate](workers-replace-the-gate.md) |

## Measurements

These are runs, and what they showed about the design of their day. The more recent come first.

| Entry | The question |
| --- | --- |
| [A clean run at full size](a-clean-run-at-full-size.md) | What kept three runs from being clean, and what does the fourth show? |
| [Release 0.6.1 at full size](0-6-1-at-full-size.md) | What gave way on 200 cores? |
| [A quarter of the story](a-quarter-of-the-story.md) | Does the story end by itself, through faults? |
| [Voters that are short of cache](voters-short-of-cache.md) | Why did small voters read so much? |
| [An eighth of the grown log](an-eighth-of-the-grown-log.md) | Can a small voter serve, vote and be replaced with its share of two billion versions? |
| [Monitoring at a busy log](monitoring-at-a-busy-log.md) | Do refusals waste a phone's monitoring, or is it starved? |
| [The story on 127 cores](the-story-on-127-cores.md) | What gave way first on the paged store, at full size? |
| [The new store at full size](the-new-store-at-full-size.md) | Why did twelve lookup servers delete their own files? |
| [Causes of overload](overload-causes.md) | Why did the overload drill fail at first, and which fixes were tried? |
| [0.4.0 and 0.5.0 on one machine](one-machine-figures-of-0.4.0-and-0.5.0.md) | What did those releases cost beside the one before? |
| [The figures of 0.4.0](figures-of-0.4.0.md) | What did release 0.4.0 measure at full size? |
| [On 128 cores](on-128-cores.md) | What did the full-size runs on 128 and 241 cores show? |
| [The whole story](the-whole-story.md) | What limits the move and the wave at full size? |
| [The figures of 0.3.0](figures-of-0.3.0.md) | What did release 0.3.0 measure? |
| [Voters at full size](voters-at-full-size.md) | What held up the voting replicas in a full-size move? |
| [The figures of 0.2.0](figures-of-0.2.0.md) | What did release 0.2.0 measure? |
| [Full size, again](full-size-again.md) | What did it take to carry the whole load, and why not on 128 cores? |
| [Full size](full-size.md) | What happened with 40 million accounts? |
| [Past the test](past-the-test.md) | What would break first at 2 billion? |
| [The wave](wave.md) | What does a returning phone cost the servers? |
| [One core](one-core.md) | Where does a lookup's time go? |
| [The baseline](baseline.md) | Against which commit and figures is speed compared? |
| [Where the time goes](where-the-time-goes.md) | At full size, do the machines compute, send or wait, and which are last? |
| [The story on 200 cores](the-story-on-200-cores.md) | Which layout fits, was it clean, and why was its wave slow? |
| [The figures of 0.7.0](figures-of-0.7.0.md) | What did the round gain, timed alternately? |
| [Timing the gains of 0.8.0](timing-the-gains-of-0.8.0.md) | Does each gain repeat by itself, against 0.7.0? |
| [New tokens and connections are no dearer](new-connections-are-no-dearer.md) | Were those regressions of 0.7.0 real? |
| [A run on a thousand machines](a-run-on-a-thousand-machines.md) | What did the 500 that could be had show? |
| [A hundred small machines](a-hundred-small-machines.md) | What does a lookup cost on one core behind a real network? |
| [The drill at the limit](the-drill-at-the-limit.md) | Can one machine show what a lost server and a power cut cost a nearly full cluster? |
| [The overload drill on the workers](the-drill-on-the-workers.md) | Which strikes fail, and what did not mend a lost server? |
| [Figures from the READMEs](figures-from-the-readmes.md) | What did single packages measure? |
| [The figures of 0.6.0](figures-of-0.6.0.md) | What did that release gain over 0.5.0, and how did regions do? |
| [An eighth of the grown log, with trails](an-eighth-with-trails.md) | What stops 25,000 lookups a second from a grown log? |
| [The mirror against trails, across machines](mirror-against-trails.md) | Which read tier is cheaper, and where does each win? |
| [What a moved label costs](what-a-moved-label-costs.md) | Where does a moved label's time go? |
| [Voters on 21 machines](voters-on-21-machines.md) | What makes a move cheaper for voters, and has it become slower? |
| [A tenth too little](a-tenth-too-little.md) | Why did one server in seven cost a third of the lookups? |

## Reviews and checks

All the reviewers and testers were models.

| Entry | The question |
| --- | --- |
| [The independent check](independent-check.md) | Do the promises hold from outside, and can the tests fail? |
| [Checking restores, erasure and retirement](checking-restores-and-erasure.md) | Do those promises hold under load, and would the check notice if not? |
| [An outside check of witnesses and the roll](an-outside-check-of-witnesses-and-the-roll.md) | Do the promises hold on real processes? |
| [An outside check of lookup servers](an-outside-check-of-lookup-servers.md) | Do their files keep the promises on real processes? |
| [Checking the new store from outside](checking-the-new-store-from-outside.md) | Do conversion, resharding, erasure and recovery hold on real processes? |
| [An outside check of backups and regions](an-outside-check-of-backups-and-regions.md) | What did phones see under faults, on the code of 0.6.0? |
| [The outside cases, and weakened tests](the-outside-cases-and-weakened-tests.md) | Did the redesigns bring back any old bug? |
| [The promises](promises.md) | Which promises held, and what showed it? |
| [Earlier releases](earlier-releases.md) | Does all that they stored still open, and can one go back? |
| [The first deployment](first-deployment.md) | Is the manual enough? |
| [A second look at forks and stalls](review-of-safety.md) | What did reading find that seeds had not? |
| [A review of the safety core](a-review-of-the-safety-core.md) | What did a second reader find in reservations, incarnations and leases? |
| [A review of what a phone checks](a-review-of-what-a-phone-checks.md) | What did a second reader find in the client, and which limits can no system lift? |
| [A review of the reviewers' fixes](a-review-of-the-last-fixes.md) | What did a second reader find in the reviewers' own fixes? |
| [Seeds after the voucher](seeds-after-the-voucher.md) | Which seeds and second readings has the safety code had? |
| [A review of publishing](review-of-publishing-and-expectations.md) | What did a second reader find in publishing, and in a phone's expectations? |
| [A review of the edge](edge-review.md) | Could one bad reply or one request harm other phones? |
| [A second reading of the new store](a-second-reading-of-the-new-store.md) | Which replaced tests are weaker than before? |
| [A second reading of the eased tests](a-second-reading-of-the-eased-tests.md) | Which tests were wrongly eased before 0.6.0, and which are back? |
| [Second readings](second-readings-of-pages-descents-and-lanes.md) | Which forgery does the draft's monitoring miss, and what do the reviews rest on? |
| [More second readings](second-readings-of-climbs-and-second-folders.md) | Is the forgery that the draft misses now caught, and is a replica's second folder safe? |
| [Reviewing the horizon](reviewing-the-horizon.md) | Does the fence hold when voters are replaced? |
| [A review of the fixes to witnesses, recovery and backups](review-of-witnesses-and-backups.md) | Do the fixes to seats, closures and backups hold? |
| [Review of repeats, withheld versions and the marks of publishing](review-of-repeats-and-withheld-versions.md) | Can a repeat still destroy a later key? |
| [A review of explicit bases, revived keys, past values and tokens](a-review-of-revived-keys-and-tokens.md) | Can a revived key still pass? |
| [A second review of the safety fixes](a-second-review-of-the-safety-fixes.md) | Do those reviews' repairs hold? |
| [A third review of the safety fixes](a-third-review-of-the-safety-fixes.md) | Do the second review's repairs hold? |
| [A review of the waits for pages, and of the forecast of memory](review-of-pages-and-memory.md) | What does a stalled disk do to the new waits? |
| [A review of idle connections, edges' names and slow links](review-of-the-transports.md) | Do back-offs, names and dropped hedges lose a call? |
| [The two seeds that 0.6.1 failed](the-two-seeds-of-0-6-1.md) | Was the system at fault, or the tests? |
| [The last checks of the safety fixes](the-last-checks-of-the-safety-fixes.md) | Do the repairs that were only read hold on real processes? |
| [A review of signers and the hybrid suite](review-of-signers.md) | Can an outside signer fork a log? |
| [A review of the read tier, and of the wave's changes](review-of-the-read-tier.md) | Can a cached trail, or a kept head, mislead a phone? |
| [A review of the workers, the shared connections and the feed's tree](reviewing-the-workers-and-shared-connections.md) | Can the new request path lose a core, or hang? |
| [A review of borrowed records, and two old failures](a-review-of-borrowed-records.md) | Can a borrowed record give an old value? |
| [Restoring the scheduler's tests](restoring-the-schedulers-tests.md) | Were the tests of the new scheduler as strict as those of the gate? |
| [A review of the fixes to borrowing](a-review-of-the-fixes-to-borrowing.md) | Do the repairs to borrowing hold? |
| [A review of the written mark and the bulk queue](a-review-of-the-written-mark-and-the-bulk-queue.md) | Does a revocation outlast recoveries, and is a move as fast? |
| [Trying the last fixes on real processes](trying-the-last-fixes-on-real-processes.md) | Do five fixes of safety hold outside the simulation? |
| [Reviewing handovers, hedges and shedding](reviewing-handovers-hedges-and-shedding.md) | Can handovers flap, or a hedged update be saved twice? |
| [The review of the fence and its writes](the-review-of-the-fence-and-its-writes.md) | Do the changes to the fence and to bulk writes hold? |
| [The last checks of 0.7.0](the-last-checks-of-0.7.0.md) | What ran on which commit, and which targets, promises and tests changed? |
| [The promises of 0.7.0](promises-of-0.7.0.md) | Does a record of real clients under faults break any promise? |
| [The outside cases on 0.7.0](the-outside-cases-on-0.7.0.md) | Do the testers' bugs stay fixed? |
| [A review of borrowed ladders](review-of-borrowed-ladders.md) | Can a replica that borrows a popular label give a wrong answer? |
| [A review of the servers' last changes](review-of-the-last-changes.md) | Are the spaced reads, the gate and the hedges safe? |
| [A review of the last changes before 0.7.0](a-review-of-the-last-changes.md) | Do `--is-off`, the filled trails and the adapted cases hold? |
| [A stranger follows the manual](a-stranger-follows-the-manual.md) | Can a newcomer deploy, move and recover from it? |
| [Reviewing reseeds, lookup cells and the brake](reviewing-reseeds-lookup-cells-and-the-brake.md) | Can a reseed fork a log, or an override be forged? |
| [A stranger reads the status page](a-stranger-reads-the-status-page.md) | Can a newcomer name each fault from the page? |
| [Reviewing the keepers and the first holder](reviewing-the-keepers-and-the-first-holder.md) | Can the cheaper misses give a wrong path? |
| [A review of the voters' stores, and a voter that never caught up](a-review-of-the-voters-stores.md) | Are the changes to the stores safe, and why did one voter stay behind? |
| [Reviewing the caches, the roll and the packets](reviewing-the-caches-the-roll-and-the-packets.md) | Do the caches change a verdict, or can a sleeper be lost? |
| [Restoring the eased tests of 0.7.0](restoring-the-eased-tests-of-0.7.0.md) | What had each lost, and does the product pass it again? |
| [A second reading of the tests at the limit](a-second-reading-of-the-tests-at-the-limit.md) | Which changed tests are weaker, and does that hide a regression? |
| [What we ran after the fixes to leases](leases-after-the-fixes.md) | Which seeds and cases cover those fixes? |

## Bugs

- [Bugs, and what found them](bugs.md) lists the bugs of the first releases, worst first.
- [The last round](last-round.md) lists those of release 0.4.0, and those found while making 0.5.0.
- [bugs/](bugs/) has one file for each bug from that round on, named for what went wrong.
