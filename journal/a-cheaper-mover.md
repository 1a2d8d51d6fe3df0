# A cheaper mover, and what then limits a move

## The problem

Forty million labels in twenty minutes is 33,400 a second, and release 0.5.0 made half that. The new log ends its epoch a quarter of a period before the old one. In that time it must sign, and a mover must fetch paths,
verify and submit tombstones. The check of the copies' VRF proofs lay inside that window, and needed about four cores. A pass that missed the window landed on top of the next, and the doubled epoch made its own head late.

The target for a moved label was 0.55 of that release's server time. **It is missed: the mover takes 0.38 of what it did, but all servers together take 1.04.**

## Method

    keyferry-fleet drill move --scale 0.0025 --heads 47304 --replicas 1 --lookup-servers 2 --cores 1 --move-rate 3000 \
      --lookups 20 --updates 20 --monitors 0 --syncs 0 --calm 1s --warm 0s --check-share 0.01 --json

That moves 100,000 labels, so `server_cpu_s` times ten is µs a label, with what an idle cluster uses included. Everything ran on three cores of a Zen 5 with a load of 50 to 80, under `perf`, and runs of one program
differed by a quarter. These are medians of three alternating pairs, against 45a5ab1d.

| µs a label | 0.5.0 | Now |
| --- | ---: | ---: |
| The mover | 124 | **47** |
| Three old voters | 194 | 200 |
| Three new voters | 156 | 172 |
| Six sequencers | 170 | 181 |
| Lookup servers | 154 | **223** |
| All, with the range | 816 (774–862) | 848 (792–875) |
| Update p99, s | 2.36 | 2.42 |
| Lookup p99, ms | 47 | 88 |

Lookup servers now keep files, and sweeping and saving those takes 75 µs, which is what the mover has saved. The commit before this work took 985 µs and had an update p99 of 3.2 s, in one run beside one of 848 µs and 2.2 s.

## What each change gains

| Change | By itself |
| --- | --- |
| [Check proofs in lanes](checking-proofs-in-lanes.md) | The mover's VRF fell from 105 to 23 µs a label. |
| Check them before the fence | No processor time. It takes those 23 µs out of the window, which at full size is 260 ms of one core for each of three movers, by calculation. |
| Spread a late pass | In a model, the largest epoch is 1.28 passes and not 2, and the excess is gone within six epochs. Our drills were too small and too noisy to show an effect. |
| Draw P-256 nonces with no allocation, and precompute 64 labels in a turn and not 16 | Together, the old voters' VRF fell from 68 to 59 µs. The nonce had been a fifth of it. |
| Keep no decoded copy of a sequencer's open epoch | 1.71 to 1.65 cores in `BenchmarkFullSize`, in one pair, which is within the noise. Applying commands fell by a tenth. |

`publish` and `diff` make the same check. In one pair of runs with 100,000 rows, publishing went from 8,800 to 12,100 rows a second, and `diff` from 18,600 to 35,000. During a move publishing went from 3,800 to 6,700,
but 61% of the labels moved in that shorter time, against 86%.

## Checking before the fence

A proof does not depend on the value, and is deterministic. So the new log's replica returns it from the precomputation, and the mover verifies it then and keeps it with the piece.

The rule is unchanged: no tombstone is written until the copy's proof has been verified for that label, under that log's configuration, and gives the key of the leaf that the signed head includes. A remembered proof counts only if the configuration,
the label, the proof's bytes and the key are all the same. Any other is verified after the copy, as before. That covers a replica of 0.5.0, one with no room, a label that signed up meanwhile, and a mover that stands in for another.

## Spreading a late pass

| Option | Why not |
| --- | --- |
| The sequencers bound an epoch by the mean of the last few | They cannot tell a copy from an import, whose pace would then take most of a minute to climb. |
| A mover bounds its unconfirmed writes, and waits as long as it takes | If heads always take a period, as on slow disks, each pass needs two. The fence follows the pace, and the bound follows the fence, so the move would sink to nothing. |
| **The same, with a wait of at most three quarters of a period** | Chosen. That is long enough to miss one epoch, so the bound costs delay but no pace. |

## What limits the pace at full size

These are calculated for 33,400 labels and 3,000 updates a second. No run at that size had ended when we wrote this.

| Machines | Need |
| --- | --- |
| Three of three cores, for sequencers and movers | One log's sequencers took 1.65 cores and sent 200 MB a second in `BenchmarkFullSize`. Two logs and the movers make about 4.7 cores, and tunnels for 400 MB a second perhaps 2 to 3 more, of 9. |
| Thirty of one core, each with a voter of both logs | About 13 cores for the move and 4 for updates. Each applies an epoch in about 130 ms in the old log, and 85 in the new. |
| Eleven lookup servers | Each must take 67,000 leaves a second beside its lookups. They fall behind first on one machine, and we have no figure for them at full size. |

## Open: a move can outrun the lookup servers

With no effective limit on the rate, the same drill's move now ends in 24 to 30 s, where 0.5.0 took 39. But its lookup servers fall seconds behind, and each of three such runs missed 2 to 6 lookups of about 600. One run of two at 3,500 a second did too, and none of four at 3,000.
The fence climbs by a quarter in each second for as long as the movers keep up, and the slow mover used to end that climb. The guard does hold the move, but only after two looks that each find most servers two heads behind. In the one run that we watched, that was
some seconds after the first refusal. The climb should end as soon as the lookup servers need most of a period for an epoch. We did not build that, since a guard that was too eager [once cut the pace to a quarter](a-move-beside-a-slow-machine.md), and we could not test it at full size.

## What we left

The rest of the profile is flat. Applying epochs is a fifth of it, calls and sockets another, the VRF 15%, and the runtime's monitor thread a tenth, which is a cost of small processes and not of labels.

| Option | Why not |
| --- | --- |
| Ask each holder for its own paths | About 7 µs a label by estimate. It would need a second way round a dead holder. |
| A table of the generator with no doublings | About 5% of a proof by count, in code that handles the secret nonce. |
| Larger pieces in wide cells | With ten replicas in a cell a piece becomes ten submissions of some 35 copies, which the leader does not count as bulk. By estimate all those calls take half a core of 39. |
| A shorter `epochLeisure` | It delays a lookup server's head by at most 125 ms, and buys lookups' p99. Our runs could not resolve either. |
