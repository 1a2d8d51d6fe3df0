# Reviewing the servers' last changes before 0.7.0

A model that wrote none of them tried to break these. It found no wrong answer and no loss. It found one way for two tokens to stop a server's
monitoring, and two things that `status` had stopped saying. [Another review](a-review-of-the-last-changes.md) has the trails and the outside cases.

Seeds 107,000,000 to 107,000,011 pass at cd814745, which has every change below. The simulator's clusters are small, so those seeds say nothing of the first section.

## Fewer calls to the leader (3ff5941f, c5f059ca): safe, by reading

**Can a lookup use a read index or a renewal that began before it arrived?** No. The authors' entry gives the sizes and no argument, so here is one.
Both changes only lengthen `Rounds.Rest`. `Enter` always adds a caller to `next`. `drain` takes `next` under the same mutex, and only then calls `run`,
which asks Raft for the index. The rest comes after `close(done)` and before the next round is taken. So whoever joins during a rest is served by a read
that starts later, however long the rest is. No result is kept from one round to the next. A server reads its clocks before it asks for a lease, so
a later answer only shortens the lease that it can use. The rest of 20 ms is small beside the 700 ms for which a server waits.

A write waits up to one epoch longer for its call. The leader judges it by `Checked`, as before, and a check holds for 16 epochs.

Two costs remain. The rest is fixed when a reign begins, so a cluster that grows past 100 servers gains only after an election. And a replica that passes an update
on repeats it after a period and 0.4 s, which does not allow for a gap of up to a period. With hundreds of replicas and no edges, some healthy updates will
therefore be sent twice, within the budget for hedges. Their nonce keeps that to one version. We did not measure it.

## The gate for monitoring (78fc77e2): one flaw mended, one open

- **No place leaks.** Either the timer or `leave` releases it, as `stop` decides. A waiter that times out just as it is admitted takes the place. One that waits has left its core.
- **No deadlock.** Every forwarded part carries `Here`, and passes no gate. So no server waits at another's gate while it holds a place.
- **Lookups** pay for one test of their operation.

These runs used the gate's own simulated server of one core, for 20 s, with 30 requests a second from phones that each had a token.

| Case | Phones' requests refused, of 600 |
| --- | --- |
| Two tokens each send 20 requests a second that take 1 s | 560 |
| The same, once all places beyond each token's first share half of the gate (09320ac9) | 0 |
| No flood, but every request takes 600 ms on an idle cluster | 393 |

Each token could have three quarters of the places, so two had all, and their slow requests also shrank the gate to its floor.

The last row is open. The gate takes any mean over half a second for overload, though distant peers or cold disks may be the cause, and fewer places then shorten nothing.
The floor has since gone from 4 places to 8, and from 2 a core to 4. At 600 ms that allows about 7 requests a second for each core of a large server.

## Usual parts beside a calm class (180f1465): sound, by reading

Tokens' arithmetic is unchanged. A class's exponent is never positive, and its part is still capped by `most`, so lookups keep their least weight.
A class discounts the whole time since its last charge by its state now. One that was idle for long and returns congested thus keeps an old part, but no more than its cap.

## Edges, heartbeats and the client: sound, by reading

| Change | What we tried |
| --- | --- |
| No spill past the holders (328e7108) | If all holders are dead or hung, `Choose` still reaches the other servers. A tier that spills always has a next one. |
| A hedge counts as four (299357ee) | Hedges need four units and retries one, so retries outlast them. But the reserve of 2,048 now hedges only 512 of the lookups that a silent server strands. The rest wait out their attempt. |
| Probes once a second (a2299afe) | `inOwnOrder` is a permutation that keeps the own cell first. A keeper that has recovered wins its calls back some seconds later than before. |
| No heartbeat for a fresh call (9a6cba15) | `owedSince` is renewed only after every call has been answered, and an answer is itself a sign of life. The first heartbeat is at most one tick later, against a limit of 2 s. |
| `Once` returns with its context (047b5c29) | The abandoned goroutine writes only variables that nobody reads. All four callers make a fresh request, so no buffer is reused under it. |

The rule for busy stand-ins was read too, and its author then took it out.

## The messages of `status` (3e5b7f0b): two losses, mended

**It hid dead witnesses.** Once a recovery had closed a log, the remedy said to keep the witnesses running, and nothing named one that was dead. A recovery needs most of them.
They are named again, unless the log has been left or has ended, or none of its nodes answers (2840a3a5).

**The moved check was not as strict.** The old one had every node down and no archive, and the product no longer passed it. So a folder that could reach nothing
said nothing of a pin that might be missing. The doubt is back where no node answers, and so is the check (250d2abd). It still goes unsaid while both logs are down and some other node answers.
From outside, that looks the same as a recovery whose new log has yet to start.

The move's panel now names a dead server whose acknowledgement the leader lacks, in place of "Nothing is needed". It goes by the leader's list, so a server that was declared off is not named.
Retries still count again in the lookups a second, since a server cannot tell one from a first attempt. The page now says so beside the figure.

## The chart (a3d3abe8) and the release scripts: read, and not run

We followed the ranks through a lost volume, a pending pod, a replaced cell, a demoted voter and a change of `zones`, and the Services through each change of kind. We found no stranded pod and no
Service without a server. One case is worth knowing: a cell that is added before the one it replaces is removed gets a rank of its own, and so only prefers the zone that is being left.

The archives lacked `SECURITY.md`, to which their README links. That is mended. Two small things are not:

- systemd looks in `/usr/local/bin` before `/usr/bin`, and in `/etc/systemd/system` before the package's folder. So a machine that was installed by hand goes on running the old program after it gets the Debian package.
- The manual's links into `internal/` and `client/` lead nowhere in a package.
