# One lookup server for every log

## The problem

Each log had its own lookup servers. A move carries the load from one log to the other, so each set had to be sized for the whole
load, and half of the processors were idle at either end. The run on 128 cores failed after the seal, with the new log's four
servers full and the old log's six half idle ([on-128-cores.md](on-128-cores.md)).

## Options

| Option | Why not, or why |
| --- | --- |
| Two processes on each machine | It needs no code, and shares the processors. But an edge then needs two pipelines to each machine, so each packet carries half as many requests, and two admission gates each believe that they have every core. |
| One role that holds a store for each log | Every call between nodes would need a field for the log, and the router, the follower and the leases a map. One certificate would have both logs' rights. Not built. |
| **One process that runs an unchanged role for each log** | Chosen. |

The choice that made it small was to give each instance a name and a certificate of its own, `lookup-1.old`, and to list it among that log's
lookup servers. A caller already puts the callee's name in its TLS handshake, so the server picks the instance by that name. No call between nodes changed,
and neither did authorisation, the movers' guard, erasure's confirmation, the seal's wait or the shares. They all see lookup servers, as before.
Only code that deals in processes had to learn the difference: `Nodes` returns those, and `NodesAndInstances` everything.

## Decisions

**The log is named by the URL's path.** Phones of every release append `/v1/OPERATION` to a URL that may have a path, so they needed no change.
A pipeline dropped the path, so a request now carries it. The pipeline of 0.5.0 asks again over HTTP after one particular refusal, and a shared server gives it that one.
We built a phone from each of the five releases, and took it through a move, a seal and a retirement on shared servers. All five passed over HTTP, and so did the pipelines of 0.4.0 and 0.5.0.
Those of 0.2.0 and 0.3.0 have no such fallback, and are refused unless the host's name tells the log.

We first meant to send a request with no path to the only log, or to the oldest. That is unsafe: a phone takes another log's answer for a lie.
So an address leads to a log only if exactly one log has it. The trap is an old pipeline to `https://host/new` while the old log is at `https://host`.
It arrives as a bare host name, so a bare name counts as ambiguous whenever two logs have any URL on it.

**A log that is not served is refused as `unavailable`,** and not as an unknown path. Every release's client treats that as it treats a closed port, and looks for the archive.

**Readiness.** We tried three rules on paper.

| Rule | Fails when |
| --- | --- |
| Ready if every log is | One log halts, and the balancer takes every server out. |
| Ready if any log is | A roll goes on as soon as the small log has loaded, and a server that is cut off stays in for ever on a sealed log. |
| Unready if most peers have a log that it lacks | Two servers each lack a different log, and both leave. |

The rule that stands is that a server leaves only if most of the peers that answer have all that it has, and more. A server whose set of logs is
maximal never leaves, so every log that some server has stays on offer. A test walks every case of up to four servers.

The gateway closes a connection after a refusal if the server is not ready. With that rule, one log's refusals would have closed the pipeline that carries the other's answers.
So it closes one only if no log is ready.

**Deleting a retired log's files.** They are copies, but they hold values that no later erasure would reach, so they must go. A server deletes them only when its revision lists the log
as retired. `init` marks it so only after a later log has shown the retirement; the revision has a digest; and a node never goes back from one.
A log that is merely missing deletes nothing. The same task runs the instance and deletes its folder, so the two cannot overlap, and the folder's owner mark is checked first.

At first any log with no cells was deleted, which took in a recovery and `init --lost`. In both the lookup servers may hold the last copy of confirmed updates, so that broke the rule to delete last.
We considered refusing `--lost` while a lookup server has files, but no tool can recover from them yet, so that would only block the way out. The price of keeping them is one more folder for the operator to destroy.
A stopped local cluster skips `init`'s question. There the replicas' data stays where it is, and an instance would load from it again.

**Stopping one instance.** A recovery begins with "stop every node of the log", and a stolen sequencer could go on feeding a lookup server that kept running. A setting in the cluster file would have needed the
offline secrets. So a mark beside the instance's folder stops it, and a command makes the mark. The drills use the same mark.

**A second format for the manifest.** Release 0.5.0 ignores unknown fields, so it would have taken instances for servers, and recorded their URLs without the path in a successor's record, for good.
A manifest has the new format only if it has shared servers, so a roll can still go back.

**Memory** is halved from the start, even with one log, so that adding the successor takes nothing from the running log.

## What it costs

A panic, or the kernel's killing the process, takes one server from both logs. A stolen bundle has both logs' VRF keys. Both logs fill one disk unless each has a mount, so a move's forecast adds their growth.

It saves no processor time at a small size. In one faults drill of each kind, with seed 1 and three cores, three shared servers used 0.50 cores and six unshared ones 0.53. Killing, pausing and cutting off one server
lost 24, 48 and 64 lookups, against 22, 53 and 63. The gain that we expect is from not having to size each log for the whole load, and only a run at full size can show that: `deploy/fleet/128-shared.toml`.

The simulator gives a machine one name, one set of calls and one disk, so it cannot host two real roles in one process. It runs the supervisor with scripted instances, and the role as before.
Real processes cover the two together: `internal/admin/local/shared_test.go`, and the faults drill.
The drill's first run reported 45 answers from a server that was cut off. It had not been: the instances' connections bypassed the dialler through which a drill cuts a node.
