# A slow follower tripled the leader's memory

Case stress/09, class 2, found by the stress tester, a model.

Raft probes a follower that has fallen behind with one message of up to 1 MiB, and sends it again whenever the follower answers a heartbeat. Our leases are heartbeats,
hundreds a second. The queue for that peer relied on Raft to bound it, and all that had gathered was encoded into one call. A call that timed out also stayed in the connection's queue,
up to 64 MiB, ahead of its own repeat. So a slow link was filled with copies, and the follower never caught up.

The queue now drops a message whose entries start where those of a waiting one do, and any once it holds 16 MiB or 2,048 messages. Raft treats those as lost, and repeats them. A call with entries
lasts while the follower is heard from, up to 30 s, so only one is on the link at a time.

`TestTheLeaderQueuesLittleForAFollowerThatFallsBehind` shows it. Each message with entries now looks through the queue, which is nearly always empty. We did not measure that.
