# Hot ranges in lookup cells

## The problem

On 100 machines of one core, with five lookup cells of eight, 5% of lookups were missed. The four replicas of one range caused most of that. [An earlier entry](lookup-cells.md) had left the same thing unexplained.

We guessed at a popular label, uneven partitions, or trails that each update outdated. It was none of those. The range's fifth holder lost 52% of its time to its host, and three things then multiplied its load.

1. Its lookups went to four holders that were 85% busy, and whose trails were cold for them.
2. Once those were slow too, edges spilled the range's lookups to other replicas. That suits lookup servers, which borrow the record. A replica could only pass the search back.
3. There it queued outside the edge's window, for longer than its caller waited.

In six goroutine profiles of those replicas, 128 to 426 of the waiting searches had been passed on, and about 30 to 60 had come from edges. Two later ones had 179 and 48. It is the chain of [a tenth too little](a-tenth-too-little.md).

## What each change gains

These are simulations and models. None of them prices a packet.

| Change | Test | Before | After |
| --- | --- | ---: | ---: |
| Lookups do not spill past their holders | Calls to replicas that could only pass them on, for 3,000 lookups with one of two ranges slow | 1,484 | 0 |
| The most popular labels are spread | The busiest range's load over the mean, in seven cells of 64 | 1.87 | 1.15 |
| A hedge that will miss its trails counts as four calls | Hedges for 30,000 lookups, of which an eighth take up to 800 ms | 2,067 | 1,337 |
| A slow keeper is probed once a second | Of 1,500 misses, those that waited for a keeper which stalls on a third of its calls | 44 | 15 |
| | That keeper's calls, where a sound one has 280 | 225 | 60 |
| Each replica turns to another of its counterparts | Their calls | 175, 0, 0 | 89, 80, 81 |
| No heartbeat for a call under 125 ms old | Heartbeats for each lookup of 30 ms on a quiet connection (calculated) | 0.12 | 0 |

## The most popular label

At full size it has 1.5% of all lookups, or 430 a second for each of its seven holders, beside their 446. The next adds 56% to its holders, and the tenth 16%.

| Option | Verdict |
| --- | --- |
| The edge answers it, or merges its lookups | No. Only a server's lease can call a value current, and each of 387 edges sees just eight such lookups a second. |
| More holders for it | No. Every store and feed is cut by partition. |
| Any replica answers it with a borrowed ladder | Kept. A replica has the top and can cache any trail, so only the record was missing. |
| All servers answer every popular label | No. A label of 300 lookups a second would be borrowed for nearly each of them. So a label gets servers in proportion to its share: 215 for the first, and none beyond about the fourteenth. |

The request has no flag. A replica borrows for a label that was among the last few hundred which it did not hold. So an older edge or replica needs nothing, and a phone with no edge gains too.

**Why the answer is the holder's.** The lender reads the record as of the very size that is proved, by the code that its own proof would use. We trust it no more than when we relay its whole answer, and the phone checks the same.
Unlike a lookup server, the borrower does not check the record against leaves. A wrong ladder therefore gives a proof that fails at the phone.
The borrower's own lease decides whether the value is current. Its epochs lack the label's partition, so `MayWrite` takes any that it is still applying to move the label. Whether the label has left is read from a loan at the size that `Decide` names.
The lender must have the borrower's latest head, and the borrower drops all loans at its next, before it confirms an erasure. A sealed log's erasures have no head, so such a log lends no value, and its replicas do not ask.

Real processes ran alternately on an idle AMD EPYC of 32 cores, with the edge's spreading off and on. No server was full, so this shows only that loans do no harm in a move. No run had a violation or a miss.

    keyferry-fleet drill move --scale 0.0005 --move-rate 1200 --move-to 60 --lookups 8000 --updates 60 --monitors 2 --syncs 0.2 --check-share 0.03 \
        --calm 10s --warm 5s --replicas 1 --cores 1 --lookup-servers 24 --lookup-cells 3 --unshared --seed 105000502

| | Off | On |
| --- | --- | --- |
| Lookups' p99, ms | 13.3, 10.9, 14.1 | 10.8, 10.2, 10.6 |
| Servers' cores | 4.74, 4.42, 4.85 | 4.49, 4.37, 4.48 |

Three runs on shared cores had no violation either, but their times say nothing. Fresh seeds 105000000 to 105000035 of `TestLookupCellSeeds` and `TestLookupCellReshardSeeds` passed, and 105000100 to 105000119 of the first.

## The packets of a replica at full size

We counted these from the code and from one replica's sockets and metrics, with full caches assumed. A call on a quiet connection takes three packets: the request, the answer, and a bare acknowledgement.
A replica both makes and answers each kind of call to its peers, so it handles six. In cells of 64, hardly any two lookups share a call.

| Work | Packets a second, in and out | Grows with |
| --- | ---: | --- |
| 446 lookups. The window's grant rides on the answer, and there are no probes of a sound server. | 1,340 | Nothing more. Each already travels alone. |
| Following the top | 420 | The cell's width: 46 in cells of eight |
| Fetching outdated trails after each head | up to 420 | The same |
| Proofs for updates, whose head the top still lacks | 350 | |
| Heartbeats | 170, now about 60 | Quiet connections |
| Syncs of 500 labels | 150 | The width |
| Each lookup that misses its whole ladder | 48 in place of 3 | |

## Open

- No change here has been timed by itself on separate machines. A second run on 100, at a2299afe, had them all and filled caches too. The old lookup cells then took 17 cores at rest in place of 28.
- A slow or dead holder's lookups still go to its six counterparts, whose trails are cold for them. That is a sixth more lookups, and far more work.
- An overloaded replica still queues a lookup for up to 500 ms, and fetches trails for one that its edge has since had answered elsewhere. Refusing misses first should protect the hits. We did not build it.
- The top's feed takes a call to every peer for each head. Gathering it in groups of eight would take 14 in place of 63, but would add a machine that can be late.
- A replica wakes four times a second for each edge's idle connection.
- After each head, a popular label's lookups wait for a lender that has that head.
