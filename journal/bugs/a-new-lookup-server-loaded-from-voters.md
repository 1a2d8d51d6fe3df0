# A new lookup server loaded from the voters

Found by `TestLookupServersChangeSharesInServiceWithNoReadAtAVoter`, when an unrelated change added a task and so shifted its schedule. It passed again after a rebase, with nothing mended.

**How it showed.** Three lookup servers became eight. One of the new ones read a shard from a voter, although its peers had it. No answer was wrong.

**Cause.** There were two races. A new server began to load before it had asked who has what, so it tried only the holders that the layout names, which were loading too.
And a peer that had yet to receive the newest head refused at once. Reading the code had shown only the second. With that mended, the failing schedule still failed, and its trace showed the first.

**Fix.** A load waits up to a second for the first round of answers. A peer waits up to 300 ms for the head, as it does for other requests.

**Test.** `TestNewLookupServersSpareTheVotersThoughTheirPeersAreALittleLate` has a case for each race, and each fails without its fix. The failing schedule passes too.

**A fault of this fix.** Its tester, a model, cut one peer off for 20 s. That peer then waited 300 ms at each partition, so a load took 10.5 s and not 1.2 s.
A peer now waits only if it is within two heads. `TestALookupServerDoesNotWaitForAPeerThatIsFarBehind` fails without that. One that is stuck within two heads still slows a load.

**Cost.** A new server starts to load one round trip later, or up to a second if a peer is silent.
