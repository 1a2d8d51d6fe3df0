# The operators' manual: what was cut, and where it went

## The problem

Nine pages of 33,000 words covered deploying, operating, moving and recovering. Each bug fix had added its case, and each
attempt to keep the pages short had removed nouns instead of cases. A trial as a new user found sentences that could not be
understood at all, and counted 52 private terms. The pages showed almost no output, so a reader could not tell success from
failure: the copying step of a recovery succeeds with exit code 3 and a line that begins "unfinished".

## The choice

Editing the old pages was the obvious way, and was how they had become so dense. We wrote four pages anew, of about 10,800
words, around procedures that we ran. The aim was 10,000. We kept the excess, because what remained to cut was output and warnings.

A fact stayed in the manual if most operators need it, or if not knowing it can lose data or fork a log. The others went here:

| What | Where |
| --- | --- |
| Settings, flags, metrics, and each alert's remedy | The generated reference |
| About 40 refusals of `recover`, and the tables for `backup`, `reseed` and a second volume | The error messages |
| Rules for outdated folders, vouching, changing voters and removing logs; two rare repairs | `internal/admin/deploy/README.md` |
| What a recovery guarantees about ends, witnesses, cancelling and erasures | `internal/admin/recovery/README.md` |
| The methods and thresholds of `status` | `internal/admin/status/README.md` |
| Readiness, balancers, slow-request lines, a lookup server's instances, a second volume | `internal/node/README.md` |
| When a server confirms an erasure | `internal/erasures/README.md` |
| The signer's calls, PKCS#11, and Vault's policies | `internal/signer/README.md`, and files in `deploy/vault` that the test loads |
| An edge's routing, lookup servers' sizes, regions' routing, a backup's exit codes, the regions drill | The existing READMEs of those packages |
| Measured figures | The performance page |

We dropped the remarks on releases before 0.6.1, the three-region cluster file, and the sample nginx block for edges.
The packages' READMEs grew by about 7,000 words, so part of the saving is a move and not a cut.

## What we learned

- We expected to mend many messages. The refusals of `recover`, `backup` and `init` already gave their remedies, so the manual's tables were
  copies. Only `reseed` lacked them, in five messages.
- Running the recovery showed a step that the old page left to be guessed: `status --wait` cannot be used while the old log is stopped.
- Running a cancellation showed another: the stopped nodes have missed the config revision that added the new log.

## What was run

On loopback addresses, with `init` and `node` and up to 20 nodes: the first deployment, rotation, a lost disk, a cold start, copying a sequencer's folder, a reseed,
resharding, a lookup cell, lookup servers, an edge, a backup and its check, erasure, a move through to retirement, a recovery, and a cancelled one.
The practice routes were run with `up`.

Not run by hand: systemd, rsync, a bucket, a token issuer, regions, a signer, an auditor, a halt and a theft. Those sections carry the old pages' facts.

## Left as it is

- While a log is down, `init` and `status` say that it is "not known whether public.json needs a pin". In a recovery that only distracts.
- In a recovery, `status` advises starting the old log's nodes again, which the procedure forbids.
- `init` says to copy "each new node's folder" even if a change only removes nodes.
