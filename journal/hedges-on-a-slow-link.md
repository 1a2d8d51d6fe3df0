# A phone's own hedges on a slow link

At 64 kbit/s, a `Sync` of 200 contacts needs 20 s, and failed after 5.5. A phone saw progress only with each whole TLS record of 16 KiB, which takes 2 s.
By then it had asked three servers. Their replies shared the link, so the first record took 6 s, and the phone's patience is 5.

| Option | Verdict |
| --- | --- |
| Count bytes at the phone's socket | Not built. It works with any server or proxy, but not in a browser or in phones that have shipped. |
| Go's own growing records | Not built. They grow once for each connection, and phones keep theirs. |
| Records of 4.5 KiB over HTTP | **Chosen.** One holds the headers and one step of progress. They add 0.3% of bytes, and still leave in one system call. Pipelines keep full records. |
| Hedge later | Not built. A batch behind a dead server would wait longer on every link. |
| Cancel every loser of a hedge | Not built. It costs a handshake just when the log is busy. |
| Cancel the losers once the leading reply has been arriving for 250 ms | **Chosen,** for batches and monitoring. A reply on a quick link has ended by then. [The review](review-of-the-transports.md) narrowed this to losers that are themselves arriving. |

Short records alone leave the hedge that starts while the request is still being sent. On a simulated link that already shows each step, a reply of 40 steps then took 80. It now takes at most 46.

**Dropping the hedges lost something.** If the leading reply broke late, a second copy used to be nearly as far. Now the next attempt began at nothing, and only progress
beyond the furthest reply counts, so the call failed. Later replies are therefore credited once with the broken one's steps. Our first try reset the furthest
progress instead, which lost steps that the waiting task had not yet seen, and failed in the same way.

With real nodes behind `tc tbf` and a queue of 300 ms, and three URLs:

| Link and contacts | Before, as reported | Now | Its bytes on a quick link |
| --- | --- | --- | --- |
| 64 kbit/s, 200 | Eight of nine failed | 21.2 s and 166 kB; 23.5 s and 183 kB | 160 kB |
| 128 kbit/s, 500 | Failed, with a queue of a second | 24.0 s and 375 kB | 359 kB |
| 32 kbit/s, 50 | Likewise | 18.0 s and 68 kB | 59 kB |

We did not measure either change alone on the real link. The request may still be sent twice. A proxy that faces phones chooses its own records, so the nginx examples set
`ssl_buffer_size`. Behind a proxy that sends 16 KiB, we expect the failure to remain at 64 kbit/s.

`BenchmarkLookup`, whose reply of 10 kB is now three records, took 32.0 to 34.4 µs before and 28.8 to 35.1 after.
