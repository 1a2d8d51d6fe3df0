# A reset clock holds up a cold start only while it is wrong

A lead that was left by [tally/05](a-leader-with-a-wrong-clock-refused-everyone.md#a-reset-clock-held-a-cold-start), and followed by the storage helper, a model. It is no bug, but the manual was silent.

We killed every node of a log with three sequencers, three cells and a witness, 48 times. They were real processes, built with an offset in Go's `time.Now` that each read from a file. Any that exited was started again within half a second.
The wrong clocks were the witness's, one replica's, all four of those, or one of each role. Each was wrong from before the start, or from just after it.

| Clock | While it is wrong | Once it is right |
| --- | --- | --- |
| 20 years or 3 days behind, or 20 years ahead | The node exits, or refuses its peers' certificates, and the log waits. `status` names the node. | An update and a lookup succeed within 1.5 s. |
| An hour behind, or an hour or 30 days ahead | The log starts. If every replica is that far ahead, no phone's call succeeds. | The same |

Neither role keeps anything on disk by its own clock, and a witness is judged by the heads' timestamps. So nothing outlasts the wrong clock.

We changed no code. A replica must not take the sequencer's floor for certificates, since it checks tokens by the same clock. A witness could, but `vouch` already stands in for it.
