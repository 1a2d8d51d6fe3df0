# Passed-on lookups starved the refill that would end them

Found in a study of a nearly full cluster, by a model, and narrowed down as comeback/01.

**How it showed.** After a power cut lost every mirror, lookups were missed for twelve minutes, while the lookup servers were half idle.

**Cause.** A voter served the copy in the class of peers' bulk reads, with a twentieth of the weight of the lookups that the loading servers passed on to it.

**Fix.** A replica serves that copy in a class of its own, with twice the lookups' weight, as the case's own trial did. A lookup server that lends to a peer keeps the old class, since it can answer its own lookups.

**Test.** `TestLookupsDoNotStarveTheRefillThatWouldEndThem`, which fails without the fix. We first meant to test the scheduler alone, but that would pass whichever class the donor used.

**Gain.** We ran the case three times on each commit, alternately, on a quiet machine. Under load the seven servers reloaded in 18.7, 26.9 and 53.0 s on 0.7.0, and in 6.3, 8.0 and 8.1 s with the fix.
With no load both take 4 to 5 s. The share of calls that are missed meanwhile is about the same, 45 to 69%. The later commit had other fixes too, none of them on this path.

**Cost.** While a refill can keep a replica busy, it takes about two thirds of that replica's time, and updates' share falls with the rest. So adding the first lookup servers to voters that are already full costs more lookups, for a shorter time.

**Open.** No cluster of separate machines has had this fix. Servers that each kept their own partitions still cannot lend them until they have all the others.
