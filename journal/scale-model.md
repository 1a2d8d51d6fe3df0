# A scale model

## The problem

Three designs in a row looked fine on one machine and failed at full size, each on something that the small run had in plenty. The last was 0.3.0's
seal: its lookup servers were not idle, their collector had no room, and their table for closing took minutes to build. A model is right once it shows those three.

## What is divided

One factor, 32, divides a spec's accounts, load, memory and processor time. Control groups hold each lookup server to a quarter of a core, and
the voters to their share together. The reserves of memory are constants in the source, so `make model` divides them in a copy. Setting
`GOMEMLIMIT` would have been simpler, but it turns off the code that keeps the collector's room, which is what we wanted to test.

Three things do not shrink. Every old replica has 2.3 GB of log tree, so a cell has two and not nine. Sequencers mostly keep time, so they are not limited.
Nor is the page cache, which is a real gap: the model cannot show what cold reads cost.

## Getting it wrong

| Try | What happened |
| --- | --- |
| Move ten times as fast, under load (79f710d) | 0.3.0's lookup servers outgrew their memory at 65% moved. Loaded afresh after a move they hold 898 MiB, and there they had passed 1,018. The move now comes before the load, and they restart. |
| 110 MiB more for each lookup server, for its log tree | The index of the new release's files did not fit, since it hardly shrinks either. The servers built their past again every 45 s, and a seal would have waited for ever. That was a real fault for any server near its budget. |
| The same with 0.3.0 | Its collector starved before the seal, and 80% of lookups were missed. The real cluster had been well until the seal. |
| 310 MiB more, for every release | Below. |

So one number was fitted, by the runs that it was to explain.

## What it shows

These are single runs on an idle machine of 32 cores, as a 32nd of 244 cores, with 62,500 sleepers.

| | dd8c410 | 1b69ece |
| --- | --- | --- |
| Lookups missed in the 40 s before the seal | 1 | 0 |
| After it | 7 to 15% for 50 s, then over half | 3% in the worst 10 s, and 0.24% in all |
| Collections a second | 6.3, with allocation half of the process | Not measured |
| The table for closing | Not built after 170 s | Ready beforehand |
| Closed after about 160 s | 39,156, and slowing to 110 a second | 27,486, at a steady 175 |
| All closed | We stopped it | 358 s. The last minutes were past the run's patience, so 59 that were then refused count as stranded. |

The model has 0.3.0's three faults. The real run had 8 collections a second, and missed 30%.

The new release does not collapse, but its wave is three times the target, and at first slower than 0.3.0's. That one drops lookups and puts its voters' 108 cores to work.
Ours fills both logs' lookup servers, and uses 15 of the voters' cores. So a cluster's cores belong in its lookup servers.

The model overstates what the load costs. Its lookup servers used the equal of 97 cores for it, just after the wave, where the real ones had used about 62. We suppose that a server with
900 searches a second shares few packets between them. The real wave should have more left over, but only a real run can say.
