# Two restarted sequencers wait for the third

A lead from a reviewer, a model, and no bug. With one follower of three down, it killed and restarted the other two, and no head came in 15 s.

That is [the manual's rule](../../docs/operations.md#lost-and-damaged-disks): a sequencer of three must hear both peers before it starts. Its own disk may be old, and then the one that is down may be the only other to hold an entry.

We repeated it twice on real processes. `status` showed two sequencers `recovering` and one `down`, and exited with 3. Its last line says only that no head has been signed lately.
Every 5 s the log said `still recovering`, with "too few sequencers with a log have answered (1 of the 2 needed)" and the silent one's name. In the run that we timed, a head came 2.6 s after the third was started, and `status` then exited with 0.
