# Idle connections used up file descriptors

**Found** by the clients' tester, a model, at a publisher. By reading, the status page and every node's metrics address had the same fault.

**Cause.** Those servers never closed an idle connection. The gateway bounded phones' connections by memory alone, and evicted one only once the process had no descriptor left for its files.

**Fix.** The three share package `sideport`, which keeps at most 256 idle connections, or an eighth of the descriptors, for five minutes. The gateway takes at most half of the descriptors.

**Test.** `TestIdleConnectionsAreBounded` and `TestIdleConnectionsLeaveDescriptorsForFiles` failed with the bounds taken out. The tester's script was not run again.

**Cost.** A server under a low limit on descriptors holds half as many phones' connections. Our systemd units allow a million.

**Connections that send nothing** were still bounded only by time, at the addresses for metrics and for peers. A later tester, a model, made a node with 256 descriptors exit that way.
Each of those addresses now keeps a sixteenth of the descriptors for them, and closes the oldest. `TestSilentConnectionsAreBoundedAtTheAddressesForPeersAndMetrics` fails without that. We lacked the tester's script.
A request for metrics that has begun and stalls is still bounded only by time.
