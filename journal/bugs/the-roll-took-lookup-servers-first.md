# The roll took lookup servers first

The tester of upgrades, a model, found that `roll.sh` restarted lookup servers before replicas, against the changelog's order, so no erasure finished meanwhile (upgrade/07).
The two words are swapped, which costs nothing. `TestReplicasRollBeforeLookupServers` fails with the old order.
