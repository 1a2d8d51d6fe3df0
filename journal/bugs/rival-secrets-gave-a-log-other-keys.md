# `init` with the secrets of a dropped change gave a running log other keys

Case backups/06, class 2. Found by the tester of backups, a model.

**How it showed.** Two folders had each added a log under one name, and one change was dropped. Later the dropped change's `secrets/` came back from offline storage. `init` exited with 0, and wrote that log's other keys into every bundle and `public.json`.
Its nodes could then not restart, and the other logs' nodes took the revision up.

**Cause.** `init` asked only whether the secrets had keys under each log's name. And a node compared a log's keys only if the revision did not come from its own.

**Fix.** Before any change, `init` and `rotate` check that the secrets have the signing key in each log's configuration. Secrets that are ahead count as an interrupted run only if their manifest comes from the folder's, which we found on the way: a rival's could
have undone a rotation while no node was in reach. A node refuses other keys for a log in any revision.

**Tests.** `TestTheSecretsOfAChangeThatWasDroppedGiveNoLogOtherKeys`, `TestSecretsThatAreAheadByAnotherChangeAreNoInterruptedRun` and `TestANodeRefusesOtherKeysEvenInARevisionThatComesFromItsOwn`. The cost is one key derivation for each log.

The same tester followed the manual's way on from a `secrets/` that is older than the authority, and saw it cut off the apps that were built since. No key that those apps trust is left, so nothing in the folder can mend that. The manual now says so, and
names a public authority's certificate as the way round, which we did not try for this case.
