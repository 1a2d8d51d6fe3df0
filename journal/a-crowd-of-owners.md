# A crowd of owners

## The problem

`journal/overload-causes.md` left the drill's `owners` strike failing: 9,500 phones that have slept for two to eight weeks return within 15 s.
On quiet cores it failed in three ways, which had hidden one another. Lookups were refused, daily monitors waited for over a minute, and the lookups' p99 passed 100 ms.

Each figure is one run on six cores that nothing else used, on tmpfs, beside other work on the rest of the machine. The gate changed between some runs too.
Up to the last section, each log had its own lookup servers, on the store that they kept in memory.

## Lookups were refused for anonymous requests

Each owner sends one anonymous request, which is a handshake and then short work. A server puts the crowd's monitoring off, but these all came at once.
In a collapse they took about half of a sealed log's server, and its lookups' proofs 6%.

| Change | Sealed strike, and the old servers' share | Bystanders missed |
| --- | --- | ---: |
| None | `owners`, 0.19 of a core | 1 |
| The request rests after any refusal | `owners`, 0.20 | 0 |
| And the gate's usual rates, and a closed handshake counts as busy | `slow-cell+owners`, 0.16 | 12,082 |
| And a long sleeper holds the request, unless it is owed | `slow-cell+owners`, 0.18 | 0 |
| The same | `monitors+owners`, 0.15 | 14,499 |

So **the rest alone did not end the collapse**: the first tries were enough. The last two rows have a squeeze of 1.1.

- **The rest** is half a second and doubles, within the request's 5 s. That is three or four tries, where there were nine in 200 ms. Three always fit, so two dead addresses cannot cost the comparison.
  We did not take the earlier experiment's 2 s, which allows only two.
- **A closed handshake** marked its server as failed for every clone of the client. That moves their load to the other servers, and replaces working connections. It now counts as a busy server's refusal.
  Its code stays `unavailable`, since a balancer with nothing behind it does the same, and the phone must then still look for an archive.
- **A phone that is over a window late sends the request once that log's monitoring has ended.** Handshakes then come no faster than the crowd is served. After a move that costs no round trip,
  since the request travels beside the next log's monitoring. Otherwise it costs one, and a new connection.
  Our first form still sent it at once if a comparison was owed from before the sleep. That was true of 47% of the owners, as the last row showed.

The argument for holding it: only the order changes. The comparison is made before `Monitor` returns, and stays owed if it fails. A limited call gives the named monitoring a third of its time,
so a log that stalls that cannot keep the request from being sent. The log now chooses the moment at which the request leaves. But it used to arrive together with the named one, and the comparison never claimed to resist timing.

**Phones of 0.5.0 still send theirs at once, and retry at once.** We have no fix at the server. One account for all anonymous requests would not help, by reading: the gate already gives a steady edge eight ninths of
the lookups' lane. The time goes on accepting, closing and handshakes, before the server knows what a connection is for. A server for both logs has about three times the share of a sealed log's own, and an edge spares it the handshakes.

## Daily monitors waited among the crowd

The crowd filled monitoring's memory, and every request then had the same small chance at each try. Of the base load's 42 monitors a second, 5 to 20 finished, and their p99 was 40 to 70 s.

| Option | Result |
| --- | --- |
| Honour the order of the refusals | Not built. The backlog takes about 70 s, so a daily monitor would still wait for a minute. |
| Tell the crowd by the head that it names | No effect. A long sleeper first asks for the seal, which is cheap and gives it the latest head. |
| Let 32 of its requests be under way for each core | Dropped. By calculation those and their next requests fill the memory, and one paused peer could hold every place. |
| **Tell it by the last entry that it has checked, and let four for each core queue for a turn** | All 42 finish, with a p99 of 1.2 s in the strike and 0.5 s after it. The crowd drained in 68 s, against 57. |

The rule gives no priority, so it starves nobody. A phone can claim a recent entry, and then gets only what all phones got before.

## The p99 was the generator's

In ten seconds with a collection in the generator, its lag had a p99 of 50 to 120 ms, and lookups 170 to 240. In the others lookups had 33 to 35. The collector scans the stacks of 9,000 waiting devices.
We had blamed the servers' collector, and the kernel's throttling. The generator now collects before each strike, and then only once garbage has a sixth of the machine's memory. Its lag stayed under 6 ms, and it took 11 GB.
No limit, trigger or share changed.

## Landmarks

Reading their tops took 27% of a sealed server in a crowd's first 14 s, and 18% in the next. An edge asked for each after 64 answers, though a top's bytes are repaid only after about 430.
It now fetches one for every 512 answers, the most used first, and they took 1 to 3%, in a run that served fewer owners. By arithmetic a full-size wave loses a tenth of the landmarks' saving.
We did not read them at the seal. The wave begins at the seal, so that would have helped only the drill.

## The gauge stays

Lookup servers are 70 to 95% busy under the base load, which looked like more than 70% of their capacity. But requests get cheaper once they queue. On quiet cores the `capacity` strike, which offers 143%,
had a p99 of 22 ms after the seal. Within that phase the new log's share varied from 0.29 to 0.38 of a core, and the old log's from 0.13 to 0.21. So the gauge was not too harsh, and we did not change it.

## On shared servers that keep files, and through the edge

Three changes then arrived within an hour: one server for both logs, the paged store, and the product's edge inside the generator. The rest of the machine was now full, with a load average of 100 to 200.

- **An owner cost about three times as much,** since each earlier entry's top was gathered from 256 partitions. Of 9,500, about 3,400 finished in the 90 s watched. With those tops cached, nearly all did.
- **Reading a top made lookups wait.** A level took up to 38 ms of processor with no pause, and a small tree's paths 76 ms. Both now yield. With the first, `capacity` in the move missed no bystander, against 153 on other cores.
- **Updates waited for monitoring's turn.** One core has one turn, which is never taken back. In simulated time an update waited 400 ms for each step. Updates now always have a turn.
  Beside the owners before the move, their p99 was 1.7 s, against 2.6 s in a run that also lacked the edge and the store's gentler upkeep.
- **The gauge may now be a little harsh.** More of a server's time is real work. In the move, 143% gave a p99 of 139 ms.

**The drill does not pass, and all its strikes have never run together.** These are the latest runs of the hard strikes. A pair of figures is the bystanders missed and the seconds to recover.

| Strike | With the fleet's own pipelines | Through the edge |
| --- | --- | --- |
| Before the move, `owners` | 0, **24** | 0, 0.4 |
| Before the move, `release` | 0, 6.3 | **619**, 5.7; and **7,983**, 9.2 |
| Before the move, `restart-lookups` | 0, 0.9 | 0, 0.8 |
| In the move, `owners` | 0, **18.5** | 0, **18** |
| In the move, `monitors+owners` | | **5, 64** |
| In the move, `veterans` | 0, **46** | 0, **over 75** |
| In the move, `release` | 0, 7.1 | **13,757, 12** |
| In the move, `restart-lookups` | 0, 1.2 | **211**, 6.9 |
| After the seal, `owners` | **5, 41**, before the yields | |
| After the seal, `slow-cell+owners` | | 0, 9.4 |
| After the seal, `monitors+owners` | | 0, 0.8 |
| After the seal, `veterans` | 0, **10.3**, before the yields | 0, 0.6 |
| After the seal, `restart-lookups` | | 0, 0.7 |

Through the edge, the runs before the move and after the seal had a smaller directory than the whole drill's.

What we know of each failure:

- **`release`** came with the edge, which sent the searches that precede updates under its own token. The burst then counted as the bystanders' own. We had suspected the updates' turn, but the second run before the move lacked that.
  With those searches under the owners' tokens, it passed before the move. In the move it still missed **1,327**, and `restart-lookups` none.
  The generator took 19 s to send that burst, which it used to send in 2. So six cores no longer hold this strike, and a pass on them would show little.
- **`owners` in the move** failed last in one window, at the same second in both runs. That is about when our profiler stopped, so repeat it with none. The six cores were 75 to 90% full.
- **`veterans`** do not finish within 90 s in a running log, so the drill watches for all of its 75 s. In the move, calm updates have a p99 of 1.9 to 2.2 s against a limit of 2.5, and one late head fails the strike.
