# A clock past its certificate stopped the log

Class 2. One sequencer of three had a clock years ahead, so it would not start. When another restarted, that one could not recover without it.

**Fix.** A sequencer whose own certificate seems to have expired checks certificates as of the middle of that certificate's life, and meets only the sequencers of its log. It follows, votes and answers surveys.
If it is elected, the existing rules have it hand over.

**What that risks.** Its clock may be right. Peers with valid certificates then refuse it by their own clocks, and it can be reached only with an expired certificate of one of its log's sequencers.
Whoever has that bundle has the signing key too. An expired operator's or replica's certificate gains nothing.

**Not chosen.** Answering only a survey that changes nothing. A survey now records an incarnation, so it always changes something, and the node would have added no vote.

**Limit.** A peer whose certificate was issued over a year apart from its own is still refused.

**Test.** `TestASequencerWhoseClockIsYearsAheadStillStarts`, which covers the handshakes. No whole cluster was run with such a clock.
