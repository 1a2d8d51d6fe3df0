# A log of slow requests

An operator could see a p99 rise, but not why, and a caller's `traceparent` left no trace. The log had to cost a fast lookup nothing, and hold no label.

We did not try a tracing library. A span is begun before anyone knows that the request will be slow, so every lookup would pay for one, or sampling would miss the slow ones.
Instead a request's ticket has two stopwatches, which run only while it waits for a turn or for another node. A batch's parts wait side by side,
so a sum could exceed the request's whole time. A stopwatch counts the time during which any part waits.

A lookup on a pipeline that calls nobody reads no further clock, and makes one further comparison. Its ticket is 16 bytes larger. Over HTTP a request reads the clock twice more.

| `BenchmarkPipelineOverhead`, alternately, on a crowded machine | Before | After |
| --- | --- | --- |
| Processor time beyond proving, µs | 22.2, 16.6, 18.2 | 17.1, 22.3, 17.4 |
| Allocations | 5 | 5 |

So any cost is below that noise. The limits are fixed, at 250 ms and 3 s. Each class has its own budget of lines, since with no leader every update is slow, and would hide the lookups.
A line has a refusal's code and never its message. The header is logged only if it has the W3C form, so it cannot carry text.

With two of three sequencers killed under load, lookup servers logged updates with `took=8.011s peers=8.01s` and a lookup with `took=261ms peers=261ms`.

The header goes no further than the first server, since neither pipelines nor calls between nodes have a place for it. The wait for a head is not told apart from work.
