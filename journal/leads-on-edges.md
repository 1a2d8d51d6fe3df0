# Leads on edges

Every lead of the testers, who were models, turned out to be a bug, and each is fixed:
[a panic](bugs/choosing-a-peer-could-panic.md), [a closing update](bugs/a-closing-update-was-saved-and-refused.md), [new authorities](bugs/a-ready-edge-ignored-new-authorities.md),
[long updates](bugs/a-long-update-waited-at-a-paused-server.md), [uploads on a shared connection](bugs/refused-uploads-held-a-shared-connection.md), [a malformed batch](bugs/a-malformed-batch-had-servers-passed-over.md),
[a report's least size](bugs/a-report-ignored-its-least-size.md), and [one core](bugs/a-stalled-epoch-stopped-other-logs-on-one-core.md).

## Ruled out, or not seen again

| Lead | Evidence |
| --- | --- |
| K68: a withdrawn token key once got 503, and not 401 | That is on purpose, from a server that has heard of the drop by a lease and still has the earlier files. The phone should try a server with later files, which may trust the key under another name. `TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey` and `TestADroppedKeyIsRefusedOrLeftToTheServers` get that answer from a server and an edge. The original answer's text was not kept, so this is its likely cause and not a proven one. |
| K64: `bench edge` failed two runs of eight | It passed three of three on three reserved cores. That is too few to rule the failure out, and its error was not kept. |
| K64: a regions drill had 63 closed connections | One run at 250 ms on six reserved cores missed two lookups of the base load, both by a timeout while a region was cut off. |
| K64: labels of 3,550 versions missed 23% of lookups | That run had a load average of 290. On four reserved cores, with a quarter of the labels and a fifth of the base load's updates, none of 24,289 was missed, and the p99 was 6.5 ms. |
| Clients that share a pipeline end each other's requests when the authorities change | Only read. `Forget` says so: a connection that a dropped authority certified must end, and the clients repeat their requests. |

`lookup-servers stop` did not return while that log's disk hung, which [is fixed](bugs/a-hung-instance-could-not-be-stopped.md).

## What one machine cannot show

| Bug | Shown here | Not shown |
| --- | --- | --- |
| K9, the cold start | load/02 missed none of about 16,000 lookups, from 5 s after the servers were ready. | Servers whose files are far larger than their memory, on their own disks, with edges that all need new tops at once |
| K9, the move that stalled | In [the overload drill](bugs/the-overload-drill-still-fails.md) labels went on moving while the lookup servers were full: 13,862 in one such strike, and 14,139 in another. | Whether 40 million labels move under 200,000 lookups a second |
| K10, a grown log's voters | Nothing new was run. Its fix has [earlier figures](voters-short-of-cache.md) from one machine. | Two billion versions, which do not fit this machine's disk, and the waits of a network's disks |

The four cases under collapse/ and five of the six under load/ passed, once each. [load/03](bugs/a-hint-of-the-seal-doubled-lookups.md) failed until the fourth part.

## Tests that had not been seen to fail

The fourth part took out the fixes behind these, and each failed: `TestAnEndlessBlockOfHeadersEndsItsConnection`, `TestTrailersOnlyEndTheirStream`, `TestACapitalInAHeadersNameCostsNoOtherRequest`,
`TestAnAuditorsSignatureIsKeptOnlyForALease`, and the draining server of `TestALongUpdateIsGivenUpOnlyAtASilentServer`.

## A loading server may read from a voter

**Unsettled.** `TestLookupServersChangeSharesInServiceWithNoReadAtAVoter` failed once, going from three servers to eight, on a draft whose further task had shifted the simulation's schedule. It passed again after a rebase, with nothing mended, and on 25 seeds without that task.
The new server asked a voter for shards 15 ms into a second. By reading, its peers had yet to get the head that the voter had named, and `paged.ServePeers` refuses at once then. That costs the voter a copy, and no answer is wrong.
