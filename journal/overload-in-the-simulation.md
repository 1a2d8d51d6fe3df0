# The overload drill's triggers in the simulation

The drill needs real time and shares of processors, so CI cannot assert on it. `TestNoOverloadCostsABystanderALookup`
pulls 13 of its 15 triggers in turn, before a move, in one and after the seal. A phone at each lookup server must have
every lookup answered within a second. Within 10 s of each trigger's end the surge must have drained, every server must be
ready, and a sign-up and a monitoring must succeed. The slowest recovery was 2.5 s, and the test takes about 8 s of one core.

Computing takes no time in the simulation, and phones bypass the gateway. So `capacity` and `connections` have no
counterpart, and the test cannot find a collapse that comes from processors or from the gateway's memory. It guards
against waits: for a paused range, a slow peer, a lease or a reload. Only the drill covers the rest, and pairs of triggers.

Release 0.5.0 passes this test too, so it shows nothing about the fixes for that release's collapse. The tests in
`simtest/routing_test.go`, which count calls, are the guards for those.
