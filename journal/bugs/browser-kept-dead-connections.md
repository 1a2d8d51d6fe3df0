# In a browser, a NAT's silence cost three lookups

**Class 3.** Case `connectors/06`, found by the connectors tester, a model.

**How it showed.** After a NAT had forgotten Chromium's six idle connections, two or three lookups in a row were refused, after 3 s each.

**Cause.** After silence the client asks its transport to reconnect. A page cannot close a browser's connections, so that transport ignored the request, and each attempt found one more dead one.

**Fix.** A browser does close a connection whose request is aborted. So when it is asked to reconnect to an address that has been quiet for 2 s, the transport asks for six heads at once, gives
up those that are silent after 1 s, and sends the real request when the first has ended. An address that answers, even with refusals, is never swept.

**Test.** `TestReconnectingGetsPastAllOfABrowsersDeadConnections`, with a model of the pool.

**Cost.** Up to six small requests in 2 s from each page, to an address that is silent, and up to 1 s more before the request that follows.
