# Calls that gave up too soon, or never ended

Three faults in when the client stops. The tests are in `client/partial_test.go` and `client/monitor_test.go`, and each
fails on 0.5.0.

## A call gave up while every round trip gained

A server that is short of memory answers a batch in part. The client renewed its time after such a reply, but not its
back-off. That reached 500 ms in six rounds, and with jitter it then overran the 950 ms allowed about one time in ten.
`Own` and `Monitor` renewed nothing, since a new version did not count as a gain.

Resetting the back-off is not enough: a client that has spent its budget of retries goes straight to 500 ms. So after a
gain the client now waits first, and starts its allowance afterwards (`Delivery.Continue`). It gives up there only if the
log asks for a longer wait than an answer would get. Only a verified answer is a gain, so a log that merely refuses
cannot keep a call going.

## Monitor chased a thief for ever

Owner monitoring stops at a distinguished entry that has a version which the owner does not know. The call then learned
the new versions, and went on. If a window is about as short as a round trip, and a thief writes in every epoch, there is
always another such entry.

A call now owes only the entries up to the last distinguished one at the first head that it monitors. Once it has checked
those, and holds no unproven claim, a stop at a later entry ends it. That is what a call would have checked if it had
finished at that head. A log gains nothing by hiding the later entry: it is due in the next call, where the same stop
raises the alarm for a hidden version. A sealed log is still checked to its end.

With two windows to a round trip, the call now takes nine round trips.

## A log that still worked was left unverified

Once a log has an archive, three seconds of silence sent `Monitor` to that archive. A log with a paused replica in each
cell can be slower than that and still answer. The owner's label then moved on unchecked, and its history stayed
unverified for good.

Monitoring now first asks up to eight of the log's addresses for a head. If one shows a head that the log signed, the call
keeps its whole patience, and uses the archive only after that. A log that has really gone costs at most one second more.

Simply waiting out the patience would cost every sleeper two minutes at an address that drops packets. Lookups and updates
still go to the archive quickly, because a user waits for them, so one that meets a slow archived log can still leave
that history unverified.
