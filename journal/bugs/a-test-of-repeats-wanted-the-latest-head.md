# A test of repeated updates wanted the very latest head

A fault of a test. `TestUpdateThatTheNetworkRepeatsIsSavedOnce` began to fail after changes to leases and clocks that only moved the simulation's messages. On the code before them it failed on 5 of 40 other seeds.

It looked a label up at one cell, at the instant at which another device had saved it through a second cell. A replica may answer at the head before for 200 ms, so it could get version 0, as the promises allow.

The test now waits three periods first, and requires the same answer. That is stricter, since a second saving of the repeat would by then be in a head.
