# The example nginx failed lookups that no server answered within 300 ms

**Class 2.** Found by a run of CI on 0.4.0, on a busy machine.

**How it showed.** `TestBehindNginxWithURLsThatChange` got a 504 while one replica was frozen, because the TLS handshake with the healthy one took over 300 ms.

**Cause.** The example was wrong, and the test right. 300 ms is a good time to try another server, but the example also used it as the time to give up. So servers that were all
merely slow, or whose handshakes queued after a restart, answered no lookup at all through nginx, though a phone that called them directly would have waited. Updates had the same
300 ms for their handshake.

**Fix.** A search or a request for a head still leaves a silent server after 300 ms. If that ends with no answer, nginx goes round again with the 3 s of any other read. Other
requests have 2 s to connect. A refusal is passed on as before, so an overloaded server that sheds load gets no further tries.

**Test.** The same test now also freezes both replicas for 1.5 s. With the earlier file, two of its four requests get a 504.

**Cost.** When every server is silent, a search makes up to three more tries. An update whose first choice is a dark machine waits 2 s for the second, not 0.3. Neither was measured.

**What lost.** One quick try and then the patient ones is simpler. But under load the second choice is the frozen server again half the time, so a quarter of lookups would wait 3 s.
