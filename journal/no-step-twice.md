# No step of a sleeper is done twice

## The problem

[Shards take over each other's sleepers](the-limit-of-the-wave.md), since the most starved generator would otherwise set the wave's time. A shard also lent a step again once its holder had been silent, at first for 3 s and later for 45.
[Run 4](a-clean-run-at-full-size.md#run-4-clean) did 52,423 steps twice. No real phone has a twin that repeats its slow step, so that could hide a slow server.

## The options

| Option | Verdict |
| --- | --- |
| Each shard keeps to its own | A generator with 0.6 idle cores needs 520 s for its share. |
| A longer loan | It makes a repeat rarer, and not impossible. |
| Take a step back from a process that has not begun it | Not built. A stalled process cannot say so, and may begin it just as it wakes. |
| **The roll gives each step away once, and a process takes only what it can soon do** | Chosen |

## Why none can be repeated

- A step that nobody has begun exists only in its shard's roll. The roll takes it off its list under a lock, and never puts it back. The shard's own process asks as any other does, so there is no owner to race with.
- A call to a roll has a name, and one that gets no answer is repeated under that name. The roll then gives the same loan, and the process reads at most one answer for a name. An empty loan is remembered too, since the first copy of a request may arrive after the second.
- Outcomes are named in the same way, so a repeated call is heard once. Before, it would have counted as a step done twice.
- The sleeper's shard counts every step that ends. `wave.steps` must be twice the sleepers, and a second end of any step makes the run unclean.

A phone that is refused still repeats its request, as a real one does. That is `calls_repeated`, and it happens within one step.

## What keeps a starved generator from setting the time

| What it could hold up | Remedy |
| --- | --- |
| The steps that its process has taken, which were up to 780 at full size | It holds only what its machine's spare time can do in about a second. That goes by the kernel's counters, so slow servers cannot lower the load. |
| Its roll, which must send each state and take each outcome. In run 5 nine tenths of the shards had their proofs after 8.0 s, and the starved one after 12.5. We infer that the others came to help only at the end. | Each process has two scouts, which take from any roll that is behind its own by a sixteenth of the sleepers. So help begins in the first second. |

Our first bound was the length of Go's run queue (c528543c). A process that gets no processor at all has an empty queue until it polls, so we replaced it.

## Rehearsals

On `small.toml`, both processes of one of the two shards were stopped for five sixths of the wave. All 12,000 sleepers had the final head after 2.5 s and had closed after 14.5, where the healthy shard's took 0.4 and 7.7.
Of the 24,000 steps, 8,222 were handed over, and none was done twice. That is one run, with one helper where the full size has 31. We have no run without the scouts to set beside it, and the bound by spare time has only its unit test.

In another, a mistake of ours left that shard stopped for nine minutes. The other took it for dead after 30 s and ended, so the outcomes that it had yet to tell were lost. Once resumed, the shard closed all but 239 of its 8,000, and waited for those until we stopped it.

## What it costs

A generator that freezes delays the steps that it holds for as long. If its machine is lost, those steps never end, and their shards stop with an error that names the holder. Such a run lacks a shard, and so was never clean.
