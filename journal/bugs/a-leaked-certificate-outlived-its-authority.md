# A leaked certificate outlived its authority

Found by a tester of 0.7.0, a model, as restore/14.

**How it showed.** A publisher on a leaked folder replaced a key five seconds after every node had taken up `rotate authority drop`.

**Cause.** A peer was verified only at the handshake, and a busy connection lasts for ever.

**Fix.** Credentials name those that replace them. Each connection, at the server and at the caller, waits for that, verifies its peer again, and closes if the authority has gone. A handshake that
was under way is checked when it ends. This covers instances, publishers and the dashboard, since all take up files by `Folder.Reload`. The check ignores the clock, so it adds no outage to a wrong one.

Closing alone would have cut every connection of the cluster at `drop`, since honest nodes keep theirs from before `switch`. So a caller moves to new connections when its own authority changes,
and lets its calls finish. A connection that it made after that, to a node which had yet to switch, is still cut at `drop`, and its calls in progress fail once.

Edges needed no change. They show no certificate to servers, and already send every request on new connections when their authorities change. The old ones close after 30 s.

**Tests.** `TestALeakedCertificateLosesItsOpenConnections` has real nodes and an instance, and failed with `Supersede` emptied. `TestADroppedAuthorityEndsItsConnections` has both directions, and
`TestASwitchOfAuthorityFailsNoCall` the honest rotation. The outside script and its control pass.

**Cost.** One waiting goroutine at each end of a connection between nodes, and one verification of a chain when the authorities change. Calls do nothing more.

**Not done.** A certificate's expiry still ends no open connection.
