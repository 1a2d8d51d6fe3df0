# Safe defaults for tokens

These were decided by argument. None adds work to a request whose token is already known, and none was timed.

## Tickets are always needed

A limited token could try other labels' commitments on an unlisted label, unless its issuer had added the scope `tickets`. The check is now unconditional, and that scope is ignored.
We rejected a legacy scope for apps of 0.6.0, since it would keep the hole. An issuer lists such an app's former contacts instead.
The count of wrong guesses stays, because a token's holder has the tickets of its former contacts.

## A provider's keys lapse after an hour

A server that could not fetch the key set honoured a withdrawn key for reads for ever, and for writes for a day.

| Option | Verdict |
| --- | --- |
| Carry the set in leases | Not built. Sequencers would need a route to the provider, or servers would take keys from each other, where today another node can only withdraw trust. Edges hold no lease of that kind. If nobody can fetch, the key still lives for ever. |
| Keep two limits, and shorten them | It keeps the passes that can only read, and a second check of their signatures. |
| **One limit for reads and writes** | Chosen. It removes that state, and bounds a withdrawn key at 65 minutes whoever fails to fetch. |

This reverses [our earlier choice](provider-keys.md). The price is that an hour in which no server can fetch the set becomes our outage. One server's trouble does not, since it refuses as `unavailable`
and phones go elsewhere. So `KeyferryTokenKeysStale` now pages, after 17 minutes.

## An issuer is required

A hosted provider may sign every tenant's tokens with one key set. `init` now refuses `keys` without `issuer`. That holds for a file too, which may be a copy of such a set.
Nodes still accept a manifest with no issuer, so that a cluster can roll. The next `init` then asks for one.

## An owner's token lasts a day at most

No token can be revoked, and an owner's can replace a key. Servers refuse one that has over 24 hours left. We compare `exp` with the present, since `iat` is optional.
Minutes are better, but a provider's default lifetime can be hours, and a limit that most deployments hit would need a setting.

## `keyferry token` gives `lookup-latest`

The scope `lookup` keeps its meaning, and `--history` asks for it. `--latest` and `--tickets` are still accepted, since scripts that followed the manual pass them.

## The tests fail without the fixes

We later took out five checks, one for each section above, and ran the test of each. All five failed.
