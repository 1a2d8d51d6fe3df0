# A clock past its certificate stopped the log

Class 2. One sequencer of three had a clock years ahead, so it would not start. When another restarted, that one could not recover without it.

**Fix.** A sequencer whose own certificate seems to have expired checks certificates as of the middle of that certificate's life, and meets only the sequencers of its log. It follows, votes and answers surveys.
If it is elected, the existing rules have it hand over.

**What that risks.** Its clock may be right. Peers with valid certificates then refuse it by their own clocks, and it can be reached only with an expired certificate of one of its log's sequencers.
Whoever has that bundle has the signing key too. An expired operator's or replica's certificate gains nothing.

**Not chosen.** Answering only a survey that changes nothing. A survey now records an incarnation, so it always changes something, and the node would have added no vote.

**What that left (K29).** One time for every peer refused a certificate that was issued over a year from its own, as in a rotation. A clock that had been reset refused any issued two days later.
Package `tls` takes only one time, so such a sequencer now verifies the chain itself, as of the later of the two dates of issue. That time has surely come, and so it accepts nothing that had expired by then.
The risk above now covers a sequencer's certificate that expired up to two years before its own, not one. A sequencer whose clock is within its certificate's life, and every other node, keep the library's check.
`TestASequencerWithAWrongClockMeetsPeersOfAnyAge` failed before. It also requires a refusal of a foreign authority, another name, a long expired certificate and none.

**Test.** `TestASequencerWhoseClockIsYearsAheadStillStarts`, which covers the handshakes. No whole cluster was run with such a clock.

**Cost.** The risk above, and nothing for a node whose clock is right.
