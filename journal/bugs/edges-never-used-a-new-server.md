# Behind a TCP balancer, busy callers never reached a new server

No connection had a greatest age, and a busy one never falls idle. After a rolling restart twelve edge servers sat on two of three
lookup servers, and a fourth got nothing.

A pipeline now replaces a busy connection after 25 to 50 s. The new one shakes hands in the background, so no request waits for it.
We did not reuse the trial that follows a failure, since that makes a real request wait for the handshake.
Over HTTP the server closes a connection that is 40 s old at every 64th request. That works for any client or proxy, and costs a phone nothing.

A minute after the fourth server was added, the shares were 29, 26, 15 and 30%, and none of 9,134 lookups had failed. Before, they were 75, 25, 0 and 0%.
