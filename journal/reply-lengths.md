# A reply's length must not depend on others

## The problem

Release 0.2.0 replaced a hash that a connection had lately carried with a reference of two bytes. That cut an edge
server's replies by 63%. But a label that someone had just looked up then came back much shorter than one that nobody had.
Anyone who could look up a label and see the length of the encrypted reply learned whether others were asking for it.
A review found it, and calls between replicas had the same channel.

## Options

| Option | Verdict |
| --- | --- |
| Pad each reply | It gives back the bytes that packing saved, and leaves the code. |
| A table for each token | An edge server's one connection carries millions of tokens, which share next to nothing but the top of the tree. |
| Pack only hashes that every lookup shares | Sound. It needs no memory of the connection, only the head. |
| Remove packing | Sound, and 0.2.0's own runs had shown that packing saved no processor time. |

We removed it first (bbf0aad), so that the leak was closed before any speed work. At full size a lookup then took 14.0 kB with
Snappy alone. The third option came next, as [the short form](short-form.md), and took it to 6.6 kB.
A test there asks for the same label after different traffic, and requires the same length.
