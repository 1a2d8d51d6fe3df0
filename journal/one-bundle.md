# One bundle that outlives the app's release

## The problem

The README's example compiled, ran, and would have stranded every phone at the first retirement, because it named no
archive. It also trusted a certificate authority that `rotate` would one day drop. Storage could be left out, and two
public options turned monitoring off. Nothing failed until long after the app had shipped.

## What we did

`client.Open` takes `public.json`, storage and tokens as arguments, so none can be forgotten. It refuses a bundle with no
archive. That moves the failure from the day of the retirement to the developer's first run.

The archive's address has to be in the app long before there is an archive. We considered having the registrar or the
successor's replicas serve it, which would need no setting. But that makes a node keep and serve files for ever, where any static
host will do. So it is a setting, and only a cluster on loopback has a default.

A bundle also lists later logs' addresses. It may be older than a log's introduction or newer, and the client cannot tell,
so it uses both lists.

## Changing the certificate authority

A sleeper holds only the authorities of its day. Publishing the next authority in advance would cover one change and not two.
Keeping the old key for phones would mean that it is never retired. So each authority signs its successor, and nodes show the
whole line of endorsements, one more certificate for each change. That is ordinary X.509, so it needs nothing of a client. Nodes
trust only the current authorities, so a dropped key has no power over the cluster. It can still pose as a replica to a phone
that has the old bundle, which gets it tokens and labels but no false answer.

Authorities made up to 0.2.0 have a path length of zero, which forbids exactly this. `ParseBundle` lifts that limit from the
bundle's own authorities. An app that loads such a certificate by itself still needs the new file before the switch.
