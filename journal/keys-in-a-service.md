# Keys in a service

## The problem

Plain key files were a new user's first reason to refuse Keyferry. [The sequencers can now sign outside their process](signing-outside-the-process.md).
This entry is about the rest: how a key is born in a service, what else had to leave the files, and what `init` did with the signing key.

## A socket, and not a library

Linking each vendor's client would bring cgo and large SDKs into every node, and give each node the credential. So a node knows only four calls
on a Unix socket: create, sign, wrap and unwrap. They are HTTP and JSON, so that a signer for a cloud's service is a page in any language. Vault's transit API needed only `net/http`.
A node opens a connection for each call, which spares it any handling of a restarted signer. A signer refuses any name that does not start with `keyferry-`.

One signature through the socket, on four shared cores under load, in three runs of 100 (medians):

| Service | P-256 | Ed25519 | Hybrid |
| --- | ---: | ---: | ---: |
| SoftHSM 2.6.1 | 0.8 to 0.9 ms | 1.3 ms | not timed |
| Vault 2.0.1 on loopback | 2.1 to 2.6 ms | not timed | 2.9 to 5.5 ms |

A fourth run, beside a Kubernetes control plane on the same cores, had medians up to 13 ms. The floor is the signature itself, about 0.04 ms, or 0.5 ms with ML-DSA. A head
comes once a second, so we left the rest. A head also takes one more commit, for about 1 ms in the simulation.

## Birth

`init` checks the whole change with throwaway keys, and only then calls the service, so a refused change or a dry run leaves nothing there. It keeps the keys only after
it has verified a signature and an unwrap. The name has a random part. We first thought of naming the key in the cluster file, but a copied file would
then give staging and production one key, and an existing key might have been exportable once. An `init` that is killed at that moment leaves two unused keys.

## What is wrapped

Every lookup evaluates the VRF, and no service offers one, so servers hold that key in memory. Its seed and the placement key are wrapped as one value, and
unwrapped at start. The VRF's public key then vouches for both. The ML-DSA half of a hybrid key is wrapped by itself, and only sequencers get that.

The price is that a server cannot start while the service is away. A sequencer can, and follows and votes.

A recovery reads the dead log's files, and needs none of its keys. It does need the placement key of an earlier sealed log that has erasures, for that log's
replicas. If that wrapping key is gone, those replicas can never start again, so the existing `--lost` says what is true. Leaving the placement key bare would
have spared the flag in that case, but not saved the replicas.

## The list of addresses

Each `init` had every log's signing key endorse the list, which phones require after a recovery from a theft.

| Option | Why not |
| --- | --- |
| Ask the service at each `init` | The operator's machine could sign heads for ever, and a dead service would block the `init` that adds the log to recover to. |
| Ask, and go on without an answer | The same power, and a list that silently fails the phones which most need it. |
| **A delegate** | Chosen. |

At birth the log's key endorses a second key of its suite, whose seed is in `secrets/`. That key endorses the lists. This changes what a phone checks, so here is the argument.
The phone wants a list from whoever holds the secrets of the log that the notice leads to, which the operator adds after the theft. Before, that meant the signing
seed in `secrets/`. Now it means the delegate's seed in the same file, so the same people can pass. A delegation is an endorsement of `keyferry delegation 1`, and a list's
signed bytes start with `keyferry addresses 1`, so neither passes for the other, or for a head. A delegate is trusted for lists only, and cannot delegate. A delegation that does
not verify fails the list, which a carrier could equally do by dropping it. A phone of 0.6.1 knows no delegates. After a recovery from a theft into such a log it
ignores later lists, and keeps the notice's URLs. Logs with keys in files endorse directly, as before.

The address key is derived from the first log's seeds. If that log has a signer, its delegate's seed takes their place, so the operator's `config/` still cannot derive it.

## What the real services taught us

- A socket in a bundle made `Flush` fail, since it opens every file.
- Vault gives a policy with an earlier wildcard the lower priority. A `deny` on `keys/+/config` would not have beaten `keys/keyferry-*`, so the manual's policy allows
  only `keys/+`, with only the parameter `type`. The test runs the manual's own policies, and checks that the operator cannot make a key exportable.
- A sequencer asks its signer every second, so a wrong PIN would lock a real token within seconds. The signer remembers a refused PIN, and does not exit, since a supervisor would restart it.
- A PKCS#11 PIN opens a whole token. With one token, each replica's machine could sign heads, which is worse than files. Hence `--wrap-token`.
- `recover` took a trial cluster whose signers had all failed for a working one.

## Not done

No real HSM, no Vault cluster with standbys, and no cloud service has been tried. The systemd unit has never been started, and the chart's signer has only been validated by an API server.
