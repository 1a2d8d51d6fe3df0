# Local clusters were given each other's ports

**Class 3, in the tests and in `keyferry up`.** Found by a run of CI on 0.4.0.

**How it showed.** `TestANodeRunsOnlyOnItsOwnFolder` stops a cluster, works on its folders for some seconds, and starts it again. Once, the ports were then in use.

**Cause.** A port counted as free if nothing listened on it. The port of a node that is down looks just like that. Each cluster took a run of ports from a random start, so two
runs of 60 overlapped about once in 140 pairs, and a run of the tests has dozens of clusters in several processes. `Up` had a retry for two starts that met, which hid the
common case and did nothing for a restart.

**Fix.** One file in the user's temporary folder lists each cluster's addresses by its folder, under a lock. New ports are chosen outside that list, and a cluster's entry
lapses when its folder goes. The retry is gone. The command's scripts set their own `TMPDIR`, so they are given the real one back. The nginx test takes its port from the same list.

Reading the code showed a second, smaller race. The probe for a free port listens for a moment, and a process that is forked in that moment keeps a copy of the socket until it
executes its program. On Linux the probe now holds off forks. We never saw that one happen.

**Test.** `TestStoppedClustersKeepTheirPorts`: 16 clusters with no running node take a third of the range, side by side.

**Cost.** One small file read and written for each change of a local cluster. A cluster's folder that is kept holds its ports, of 16,384.

**What lost.** A loopback address for each cluster needs no list, but macOS has only 127.0.0.1. A UDP socket on the same number as a claim needs a living process, and `keyferry up` exits.
Letting nginx inherit a listening socket through its `NGINX` variable left it listening on nothing, and we did not find out why.
