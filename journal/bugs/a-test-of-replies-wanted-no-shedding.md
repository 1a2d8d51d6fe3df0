# A test of replies wanted no search to be shed

**A flaky test,** met by the lead, a model, in `make test` on two cores that other work shared.

**How it showed.** `TestRepliesFindTheirOwnSearches` got "this server is at capacity". With 24 copies on one core, all 24 failed.

**Cause.** It sends 100 searches at once to a server of one core, and wants every reply. A search that has queued for half a second is shed, as it should be. So the test also timed the machine.

**Fix.** That test's scheduler gets a host whose queues never time out. The load and the assertion are the same: all 1,000 replies must come, each to its own search. All 24 copies now pass. The product is unchanged.

**Tried and undone.** Giving every test of the package that host also passed. But the tests of overload want an honest request to get in within its patience, and they would have stopped checking that.

**Checked** by the helper for servers, a model that did not write it. It is as strict about replies: it still fails if one of the 1,000 goes to another search, and hangs until its time-out if one is never sent. We tried both. It no longer notices a slow gate, which it was not written for.
