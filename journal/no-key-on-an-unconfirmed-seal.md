# No key on an unconfirmed seal

## The problem

Phones check only distinguished entries. If a log is sealed before one of those names its successor, it can show that
seal to a contact and drop it for the owner. The contact then takes keys from a log that the owner never watches.

Release 0.5.0 gave those keys, with `Answer.Unconfirmed` set, because an honest operator could make such a seal with
`migrate seal --now`. So the promise held only for an app that read a flag, and that app had no good use for it.

## The design

An honest directory no longer makes such a seal, so the client can refuse every one.

| Part | Change | What it does alone |
| --- | --- | --- |
| Client | Every call fails with `ErrUnconfirmed`, unless the app pins the final head. | Closes the attack. |
| Command | `--now` pads as far as a plain seal does, and skips only the wait for lookup servers. | Keeps an honest operator from stranding new clients. |
| Replicas | They refuse the seal's write until their own search for the successor record passes the phone's check. | The same, for an operator who still runs the command of 0.5.0. |
| `public.json` | It has `pins`. `init` fills them in, from proofs by the sealed log's replicas or from its archive. `status` names each such seal. | Gives a directory that already has one a way on. |

## Why it is safe

An answer from log n is made only after each earlier sealed log is known to be announced or pinned. Both rest on verified
bytes: a search at a signed head, or the app's own file. A log that withholds the proof causes a refusal, which ends when
it or its archive answers. An update makes that check before it sends, so that it does not save a value whose outcome it
would then withhold.

`Monitor` fails too, but only after it has done its work. Older phones still take keys from the successor, so the owner
must go on watching it, and the report still has every change.

The replicas' check need not be atomic with the write. An entry stays distinguished as the log grows.

## Options

- **Have the sequencers refuse.** They know neither which entry holds the record nor the frontier's timestamps. That would
  be new replicated state, a new format, and a second copy of the rule. Every seal passes a replica, which can run the
  phone's own code.
- **Pin every sealed log.** A pin also stops a thief's false end, but it makes a phone that has stored another end fail
  for good. That stays the app's choice.
- **Keep pins in the manifest.** Nodes have no use for them, and each would be a revision to spread. They can be derived
  again, so the file that phones need is their only home.
- **Remove `Answer.Unconfirmed`.** Programs that read it would no longer build. It stays, always false.
- **A new kind of error in the wrappers.** `ErrUnconfirmed` is an `ErrUnsupported`, whose advice is right: update the app.

## A wrong guess

`Monitor` used to give the search for the confirmation a third of its budget, and ignore a failure. With a budget of one
round trip that search had never finished, and nothing had noticed. Once its result mattered, such a call paused for
ever. It now has the same time as any other request.

## What it costs

`--now` may pad for minutes, or be refused for up to a window. A recovery is the way to leave a log at once.

## Checked on real processes

Release 0.5.0 sealed a log of 4,157 entries with `--now`. This client refused, and `status` named the seal. After `init`
the same device, and one whose state 0.5.0 had written, went on. A phone of 0.5.0 read the new `public.json`.

A viewer's folder may not ask for proofs, so its `status` does not name such a seal.
