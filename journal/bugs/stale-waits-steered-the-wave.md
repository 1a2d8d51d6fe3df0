# The waits of long ago sent a wave to the same few servers

It cost speed, and got phones refused that other servers had time for. It is in 0.7.0. **Found** in the servers' metrics of a run at a quarter of the size.

**How it showed.** For 200 s two of seven lookup servers had over 750 closings waiting, and refused 540 a second between them. The others had about 50, and idle time.

**Cause.** A bulk call went to the holder with fewer in progress only if that holder's last timed calls had been about as quick. Only searches are timed, and an edge may send a sealed log none for minutes.

**Fix.** A wait that is over four seconds old no longer counts against the holder with fewer calls. A holder that has failed, is late or is silent is still passed over. [The entry](../what-held-the-wave.md) has the figures.

**Test.** `TestTheWaitsOfLongAgoKeepNoServerFromBulkCalls`, in which one server worked for 11% of the time without the fix.
