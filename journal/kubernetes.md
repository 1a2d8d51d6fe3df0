# Kubernetes

A bundle has two halves with opposite rules. `config/` must be copied again after every change, and is read while
the node runs. A new log's `data/` must be copied exactly once. Kubernetes is built to put things back as they were declared,
which suits the first and is dangerous for the second. Only the chosen design was built. The other options below were rejected by argument.

## The empty log

| Option | Why not, or why |
| --- | --- |
| Put it in the node's Secret, and copy it to any blank volume | Every replaced volume, years later, would be a sequencer restored to the log's first day. One such disk is tolerated. A namespace that is made afresh from Git, with all of them, would start the log again under the same keys, and only a witness could stop it. |
| A Helm value such as `bootstrap: true`, or an install hook | The value stays in Git, and `helm install` is just what one runs after losing a cluster. |
| `kubectl cp` into each new pod | It is truly once, but the node must be stopped for it, and it needs the right to run commands in the pods that hold the signing key. |
| **A permit in a Secret of its own** | It is printed once, names the log's keys, and expires in an hour. A copy that was forgotten, or backed up, is soon harmless. |

The empty log follows from the layout alone, so the permit carries no files. The init container calls the same
`sequencer.Init` as `init` does, which spares us a copy that could be cut short. What remains is the hour itself, and `--again`.
That flag is needed because an image that cannot be pulled easily takes up the hour.

## One StatefulSet for each node

The usual shape is one for each role. But its pods share a template, and so a Secret, and each could then act as any of
its peers. Nodes also differ in memory, and have names that the operator chose. The price is that Kubernetes no longer
orders restarts: a new image would restart every sequencer at once, which is a cold start. So updates are `OnDelete`, and a script
evicts the pods in turn. It uses evictions so that a roll and a machine's drain respect each other through the same budgets.

Those budgets say `minAvailable`. With `maxUnavailable`, the controller adds up the sizes of the StatefulSets whose pods
it sees, so while a pod is between deletion and creation the group looks whole. That is our reading of the controller. We
tried `maxUnavailable` in the test once, and it did not hit that moment.

## Zones

Spreading a log's replicas evenly over zones would be wrong. A cell votes only when all its replicas are up, so cells that each
span the zones all stop voting when one zone fails. A cell must attract its own replicas, and repel the other voting cells. With the
rules for zones turned off, the real scheduler split all three cells of the test over the same two zones.

## Memory

A node could read its control group's limit and take that as its `memory`. But `keyferry up` in a container runs some twenty nodes under one
limit, and each would take all of it. So the chart, which knows that the container is the node's alone, passes the limit as a flag. The
store's rule for the page cache does read the group, since the lesser of two upper bounds is the better guess however many share it.

## The test

No container engine was to be had. A real API server, scheduler and controllers run without one, so only the kubelet had to be
imitated, in about 200 lines. That tests far more than rendering does, and nothing about containers, DNS or volumes.
[The manual](../deploy/chart/README.md#what-is-tested) has the list.
