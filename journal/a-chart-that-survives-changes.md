# A chart that survives changes

Four outside cases showed ordinary changes breaking a deployment on Kubernetes. They had one cause: the chart computed its rules from the
list of nodes alone, though a volume stays in its first zone, a running pod keeps its first rules, and a new server is not ready.

## Zones

A fourth voting cell was never scheduled, since three running pods each forbade it a zone. A machine in a fourth zone stranded a
sequencer, since the spread constraint counted that zone and the volume could not go there. By reading, going back to three
voters, of which two shared a zone, would have stranded one too, and so would raising `zones` from 1.

Only the chosen design was built. The others were rejected by argument.

| Option | Why not, or why |
| --- | --- |
| `nodeTaintsPolicy: Honor` | It mends one case. An untainted fourth zone still strands the pod. |
| Only preferred rules | Nothing is stranded. But a zone that is full for a minute puts two of three voters in one zone for good, and nothing says so. |
| The operator names each cell's zone | It is sound and needs no state. It is also a new required setting, and a wrong name for a placed volume strands its pod. |
| Required rules only until the claim is bound | A pod keeps the rule until the next upgrade and roll, which is when it is stranded. |
| **Ranks** | Each new sequencer or voting cell joins the first rank with fewer members than zones. It is kept apart from that rank only, and keeps its rank for good. |

The argument is an invariant. The members of a rank were placed in different zones by the rule itself, and their volumes keep them there. A placed
unit never joins a rank. So the rule always allows a pod its volume's zone. A unit that is placed and has no rank, such as a promoted follower or
a node of the earlier chart, has only preferences. The rule that keeps a cell in one zone is inherited in the same way.
Five voting cells are now required to lie as 2, 2 and 1, which used to be a preference.

The rank is a label on the pod's template, and the chart reads it back with Helm's `lookup`. It reads pods too, because growing a volume deletes the StatefulSet.

## Phones

The Service turned to lookup servers in the upgrade that created them. A Service has one selector and no fallback. A selector
for both kinds would leave the voters unshielded for good. `kubernetes values` cannot ask the nodes, since it must work from outside the cluster.
So the chart keeps the live selector until it finds every pod of a better kind ready, and with the right labels. Lookup cells are one more kind.
Removal needs the opposite order, since nodes must be out of the cluster before their pods go. `phones.leadTo` moves the phones first.

The manual's command for a change lacked `--reset-then-reuse-values`, and so deleted the edges. It has the flag now. Scripts that copied the
old command are refused if they would delete the edges or change a Service's type, because a cloud then releases the address.

## What stays open

- `helm template` sees no cluster. It gives ranks in the order of the list and sends phones to the best kind at once, so it is safe only for a first installation.
- The chart moves no volume. Removing cells can leave two of three voters in one zone, and nothing warns of it.
- A node of the earlier chart has no rank, so after the loss of its volume it only prefers a zone of its own.
- Pods of the earlier chart keep their old rules until `roll.sh` has replaced them.

## The expired certificate

A stale `config/web.pem` replaced a valid certificate on every server at once. Nodes and edges now keep the valid one. Refusing the whole revision,
as is done for an identity, would let a stale certificate hold up the removal of a token key, so a node takes up everything else.
The kept certificate is in memory only, since a data folder holds no private key of it. A node that restarts on the stale file is not ready, which stops a roll at the first node.

## The cases

The four cases of the chart need `--trial`, and that of the throttled link needs `Replace`. [`cases/adapt.py`](cases/adapt.py) gives them both.
It and the outbox's two had been mended earlier. On four overloaded cores it passed 15 runs of 16, in which the sync took 24 to 36 s and 187 to 285 kB,
against 160 kB for one copy. In the other run the first sync failed and the second succeeded. We did not keep that run's error, and do not know its cause.
