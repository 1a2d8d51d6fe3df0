# An eighth of the grown log, with trails

## The question

[Without trails](an-eighth-of-the-grown-log.md), 15 replicas of two cores answered a tenth of their lookups. One machine cannot show what trails gain there,
since each replica's 27 GB of files must be four times its memory, on a disk of its own. So we ask of 24 machines:

1. Does `deploy/fleet/grown-eighth.toml` answer 25,000 lookups a second at a p99 of 60 ms, with one machine killed?
2. How long do a cold replica and a cold tier take to carry their load?
3. If it falls short, where does the time go?
