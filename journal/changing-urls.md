# URLs that can change

## The problem

A node's `public` setting was both where it listened and what phones were told. The first log's addresses were built
into the app, and the second's were written into the successor record, which can never change. A trial from the docs
alone found no way to put a balancer in front, or to give up a name after a move had begun.

Separating the two was easy: `urls` for a log, `url` for the registrar, and certificates that cover them. The
decision was how a phone learns of a change when every address that it knows is dead.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| Later versions of the successor record | A reserved record that changes is an alarm, on purpose. A sealed log takes no write, and the first log has no such record. |
| A reserved record in the new log, or a header on replies | Both need an address that still works. A sleeper has none. |
| A new `public.json` in each release of the app | This already worked for later logs, and helps no phone with an old app. |
| An unsigned list beside the archives | The archive's server is untrusted, and may be plain HTTP. Proofs would still hold, but it could send phones to a host that collects owners' tokens. |
| A signed list beside the archives | Chosen. The archive's URL was already the one that must last for good. |

## Decisions within it

- **The list withdraws URLs by name, and does not replace them.** The first design replaced a log's URLs with the
  list's. But an operator who forgets to publish leaves a list that is older than the successor record, and the phone
  cannot tell which is older. Replacing would then cause an outage, and a plain union would send tokens to
  lapsed names for ever. So `init` remembers what it has withdrawn, and a stale list can only remove what was once removed.
- **`public.json` carries the withdrawals too.** At first only the list did, and a review found the gap. Any later `init` raises
  the revision, so an app built after it ignored the published list, and went back to the successor record's withdrawn URLs.
- **The key is derived, from the first log's signing and VRF keys and the operator's key.** A new random key would be
  missing from older deployments' secrets, and would be drawn again after a restore from a backup, silently cutting off
  every app. The operator's key alone sits in a folder that is online. The price is that it cannot be rotated.
- **The list is read on trouble and during monitoring, not on a timer or at each hedge.** Slow networks hedge often, and a
  hundred million phones would all call the archive's server.
- **A balancer must not repeat an update.** The client marks an update as doubtful only when an answer is lost or says
  `unavailable`. If the balancer hid that behind a second replica's plain refusal, a saved update could be reported as not saved.
  This is from reading the client, and was not provoked.

## What it costs

With one URL the client cannot hedge, and cannot ask a second replica about a disputed refusal. That was not measured.
