# Release 0.6.1 at full size

A model that had not written the code ran `drill wave --calm 60s --check-share 0.05 --seed 52817` once, on `deploy/fleet/200.toml`. We record it here because this round's work starts from it. We did not repeat it.

It was the first run at full size to end by itself. It showed no violation in 336 million lookups, and all two million sleepers closed. **It missed 11.9 million lookups, or 3.5%.**
From 340 s on, its lookup servers had one line patched out, so it is not quite a run of the release.

| Period | Lookups missed | Lookup p99, ms | Busy cores, of 200 |
| --- | ---: | ---: | ---: |
| 16 to 43% moved | 11,318 | 77 | 117 |
| 45 to 84% moved, with one generator stalled | 248,011 | 152 | 131 |
| 84% moved to the seal | 11.5 million | 1,868 | |
| The wave's first 20 s | 71,540 | 1,008 | 99 |
| The rest of the wave | 42,204 | 59 | 92 |

The move took 19.8 minutes, and the wave 423 s. A bare exchange between the machines had a p99 of 42 ms.

| What gave way | What we did |
| --- | --- |
| With a log on a second volume, a system call before each read took 54% of the lookup servers' time. | [Waits for pages](a-disks-wait-holds-no-processor.md) |
| Late in the move every lookup server ran out of page cache at once. | [The model](a-model-that-runs-short-of-memory.md), and [a lookup server's memory](a-lookup-servers-memory.md) |
| Two of 32 equal edges were spared. | [A name for each edge](edges-names.md) |
| The one shard that was being watched hid the collapse. | [A run that explains itself](a-run-that-explains-itself.md) |
| Following the log took a third of the lookup servers' time. | Nothing yet |
| The wave used about 18 cores while over 80 stood idle. | Nothing yet |
