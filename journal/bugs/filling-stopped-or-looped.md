# The filling of trails stopped for good, skipped rounds, or looped

**Found** by a model that reviewed the design. The simulation showed all three.

| Trigger | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Lookups of absent labels fill the cache once | 100 of 100 new labels then missed | Any eviction, ever, ended the filling. | A replica estimates its labels' trails from the census, and fills while those would fit in three quarters of the cache. | `TestACacheThatHasEvictedStillFetchesItsOwnLabelsTrails` |
| Keepers are silent during the fill | The replica reported a filled cache, which was empty | It passed over failed rounds. | It repeats the round, after pauses of up to 5 s. | `TestAFillOutlastsItsKeepersSilence` |
| A replica restarts while it is being widened | It fetched 41,000 trails again in 20 s | A partition that had not arrived failed the fill, which began afresh. | It waits at that partition. Each change of layout also starts a fill of what is missing. | `TestAFillWaitsForAPartitionThatIsBeingCopied` |

We first tried forgiving evictions after a quiet minute. Absent labels keep a real cache evicting for ever, so that minute would never have come.
