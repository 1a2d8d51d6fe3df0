# Holding the present in memory

## The problem

A [lookup server](../docs/deploy.md#lookup-servers) must hold every leaf of the old log's prefix tree, 240 million after
the move, on a machine of 32 GiB. It also needs a third of the records. The leaves alone are 16.3 GB at
68 bytes each, and the records about 8 GB, so the tree's inner hashes may take some 15 bytes a leaf.
A full binary tree takes 32, and a lookup reads the tree at several entries of the frontier, not at one.

The replica's store could not be shrunk to that. It keeps every past value of a node, because monitoring reads old entries.

## The layout

| Choice | Instead of | Why |
| --- | --- | --- |
| Buckets of 8 to 16 leaves, rehashed at each read | A hash for every node | Most nodes are in the last four levels. Hashing a dozen leaves takes about as long as fetching them. Buckets half as large would save a third of a lookup's hashing, for a seventh more memory. |
| The upper levels as complete arrays | Nodes with pointers | VRF outputs are uniform, so those levels are full. Every address on a path follows from the key, so the waits for memory overlap, and the collector has nothing to scan. |
| A short list of earlier values for each node | A copy of the tree for each frontier entry | Between two recent entries only a few nodes differ. A node drops a value once no entry that lookups read needs it. |
| 4,096 shards, each laid out again when it is crowded | One sorted array | A shard is copied within an epoch. Each has a slack of its own, since they all grow alike and would otherwise be copied in the same second. |
| Slices on the Go heap, in huge pages | Mapped memory outside it | The slices hold no pointers, so they cost the collector little, and a reader can go on using an old one without reference counts. |
| A record has the ladder's VRF proofs and the last value | The replica's whole record | A rung's position and commitment are in its leaf. Taking them from there (d6f8323) also checks the record against the tree at every read. |

Tree and records change together, and the last four heads stay readable, so an epoch never waits for readers.

## What we tried

The figures are from the package's benchmark, on a machine that had other work.

| Step | Result |
| --- | --- |
| Insert each epoch's leaves in key order, shard by shard | 11.9 µs a leaf, against 16 to 29 in the replica's store |
| Touch a batch's memory before hashing it (3d77f3e) | 8.9 µs |
| Drop a node's stale values only when it changes | 95.9 bytes a leaf at the peak of a move |
| Also sweep the lists in place | 95.9. The freed lists were of lengths that nobody asked for. |
| Sweep and compact often | 89.7, for more processor time |
| Drop stale values whenever the lists must be copied to grow (2e7c2f3) | 89.6, and no extra pass. We kept this. |

## Wrong guesses

- We took pruning on change to be enough. At full size a server grew from 24.6 to 28.3 GB in the first 27% of the
  move, and would have been full by the middle. The lowest nodes change so seldom that they kept values that no lookup would read again.
  No small test showed it, because in a small tree every node changes often.
- We took a restarted server to need no more memory than one that had kept running. At 89% of a full-size move all six
  ran out of memory while loading. A freshly laid out shard gained a level at 218 million leaves, which doubles its hashes, and the running
  ones had not been laid out again yet. With buckets of up to 16 leaves in place of 13, that step comes at 268 million.
- We expected loading to take minutes and planned a file for restarts. From idle replicas 23.5 GiB took 62 s, so there is no file,
  and no format to keep. In the middle of a move the replicas' pages are cold and their cores busy, and a third of the
  present took two to four minutes. A starting server now copies from the other lookup servers first (fd34b9f).

## How it is tested

One test applies random epochs to this store and to a replica's, and requires the same proofs byte for byte.
Others feed it a wrong leaf, a wrong entry number and a stale record, and expect it to refuse to serve.
