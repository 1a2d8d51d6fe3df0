# A read by version gave up before the servers did

Found by the simulation, as `TestReshardSeeds/53000148` on b7f88528, one of 477 fresh seeds.

**How it showed.** One of six lookup servers lost power during the final check. A `LookupVersion` was refused with "no replica answered in time", and the check then listed the versions that it had not read as lost. Nothing was lost.

**Cause.** Lookup servers share a log's history. A search in an earlier tree gathers paths from peers, and gives each three seconds, since they may read from disk. `LookupVersion` waited 750 ms, as `Lookup` does.
A trace of the messages showed that the phone's hedges could not help: the label's one holder was dark, and the other was waiting for it. It was the only call that reads history with so little patience.

**Wrong guesses.** We first blamed the test, whose armed power cut outlives the load. Disarming it would have hidden the bug: one server's death must refuse nobody.
Our first two tests passed without the fix. They made dozens of reads at once, which we think showed every server within 400 ms who was silent.

**Fix.** `LookupVersion` waits five seconds, as `Own` does. We rejected a shorter patience at the servers. Their calls are shared with monitoring, and a slow disk would then have its reads repeated on the other keeper. Phones of 0.6.0 keep the old limit, and get a refusal that they may retry.

**Test.** `TestAnEarlierVersionIsReadThoughALookupServerHasJustLostPower` fails without the fix. The same story with `Lookup` passes. The seed passes, unchanged, on b7f88528 with this one line.

**Cost.** If a whole log is silent, `LookupVersion` says so after 5 s and not 0.75 s.
