# A review of explicit bases, revived keys, past values and tokens

This reviews the changes in [every-write-names-its-base.md](every-write-names-its-base.md), [a-revived-key-is-an-error.md](a-revived-key-is-an-error.md),
[past-values-need-a-round.md](past-values-need-a-round.md) and [safe-defaults-for-tokens.md](safe-defaults-for-tokens.md).

## A report's acknowledgement brought the revoked key back

On real processes, a contact verified the keys K2 and K3, and `recover --stolen` went back to K1. `keyferry lookup` failed, as intended. After one
plain `keyferry monitor`, it printed K1 and exited with 0. Every app has to acknowledge its reports, so the new error lasted only until the next
`Monitor`. The manual told apps to keep their own note of the value, and all four examples did so separately. That is the unsafe default again.

| Option | Verdict |
| --- | --- |
| Leave it, since the user was told | The manual itself said that the value was not to be trusted afterwards. |
| Have `keyferry monitor` keep such a report until `--acknowledge` | It mends only the command. |
| Keep the flag on version 0 until any later version comes | A later version with the same bytes becomes version 0 again in the next move, so the flag would return. Dropping the note when a lookup sees a later version races with an earlier lookup. A key that is sound would also have no way out, since its owner is never told. |
| Keep every flagged value | A contact that slept through an honest repair would have to check that repair by hand. |
| **Keep the digest of the flagged copy, until the app acknowledges that answer** | Chosen. It needs no new call in any wrapper. |

**Why it is safe.** `Notify` stores the digest in the same hold of the lock as the caveat, so it exists before any report can be acknowledged. States of earlier
formats get it from their waiting caveats. Only three things remove or replace it: the app acknowledges a flagged answer with those bytes, the device sends
those bytes itself, or a later recovery flags another copy. A conflict's `Winner` does not count, since apps acknowledge that unread. Only `Lookup` and `Sync`
read the digest, and they can only add an error. So the rules for marks, caveats and updates are unchanged. The record is new in `keyferry client 11`.

**What it costs.** A device cannot tell an older copy from a newer one. If a contact changed its key soundly after the device's last lookup, and the device may have seen lost
entries, that key is now withheld until the user checks it or it changes again. `TestRecoverAtAHeadFromBeforeTheMove` is such a case. The examples already behaved so. An edge
server has no user to ask, and must decide for itself which answers to acknowledge. A lookup takes the device's lock once more, which we did not time.

**What remains.** A later version that keeps the revoked key among others is returned once the report is acknowledged, and so is a flagged absence. A caveat that 0.6.1 has
already acknowledged left nothing to migrate. `keyferry lookup` cannot record a check, so it needs `--allow-reverted` each time.

## An outage of the provider

We gave a trial cluster a provider, stopped that, and dated the saved keys three hours back. Phones were refused as `unavailable`, but `status` said that only
updates fail. It now names lookups too. There is a way out, which the manual lacked: a node's `provider-keys.json` is a valid key set, and lookups resumed once `keys` named a copy of it.
That needs the offline secrets, within the 43 minutes between the page and the lapse.

A node with lapsed keys still passes `/readyz`, so a balancer keeps sending phones to it, and they must retry. We left that, since failing the check would take every
node out of its pool when the provider is down, and the operator's own tokens with it.

## What held

All of these ran on real processes. The earlier phones were a program built on 0.6.1's client, and 0.6.1's command.

| Trial | Result |
| --- | --- |
| 0.6.1 sends a value with no outcome, another device revokes it, and this release repeats it | A conflict that says it may have been saved. With no revocation it is saved once. |
| The same, but 0.6.1 had sent nothing, and owned the label | A conflict. |
| The same, but it did not own the label | The repeat goes over the other device's version, where 0.6.1 would have conflicted. See below. |
| `keyferry update` is interrupted, the value is revoked, and the command is repeated after a move and a seal | It exits with 1, and removes its base. |
| A seal is pinned, and `recover --stolen` ends that log at an earlier head | The stale pin stays in `public.json`, and does no harm to old or new devices. |
| A phone of 0.6.1 monitors a former contact through a move, under a limited token | It closes the log, and a new lookup of that label is forbidden. |
| The new log's leader is killed as sleepers of both releases close the old log | Both close it in 0.75 s. |
| Every sequencer of the new log is stopped | Lookups go on. A sleeper that needs past values is refused, and its log stays open. The table of faults now says so. |
| `rotate token-key drop` with one replica frozen | It exits with 3, and with 0 after the thaw. |

The dropped note of an unsent first `Update` loses no data: it held a digest of a value that never left the phone. It does lose a guard, for an app that ignores the upgrade step and
pairs a queued value with a fresh base. Keeping it would keep a kind of record only for that app, so we left it.

An owner's latest value under a lease alone does not reopen the thawed server's bug, as far as we can tell by reading. It shows only what a lookup at that server shows. A label with a tombstone or a mark
of erasure has a later version, so its value is an earlier one and needs the round. Heads and tombstones need none, so P4 stands.

## The changed tests

We read each change to the simulated phones, the walk, the search and the tests of tokens and sealed logs, and found none that hides a fault. The walk finds all its planted bugs. The search finds
the three that were replaced or changed, and `failed-lookup-ends-the-mark`, which the new digest might have masked. `update-ignores-its-own-loss` now removes two guards, so the loss of the first alone goes unseen there.

## Not tried

We did not run a full wave with a dying leader, or freeze a server against the fallback to the voters. We only read the check of erasures across a recovery. We did not recover from a sealed log whose replicas run 0.6.1,
which lack `EntryOf`. The change to the Swift example has not been compiled.
