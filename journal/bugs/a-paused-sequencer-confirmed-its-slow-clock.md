# A paused sequencer confirmed its own slow clock

Class 2. Seed 2 of `TestASlowClockWithinTheSlackLeavesNoHeadTooOld` began to fail when a change to a log's first start shifted every schedule.

A sequencer confirms the time when its clock agrees with a peer's. This one was 70 s slow, and was paused for 70 s. When it woke, the peer's waiting message had a reading 70 s old, which agreed.
It confirmed the slow time, was elected, and dated every head 70 s behind while the third sequencer was down.

Our first fix had a sequencer confirm nothing for 3 s after a gap of 2 s between two looks at the clocks. The test then passed 404 seeds.

**What that left (K29).** We wrote that a message which the network alone delays could do the same, "until the next message arrives". That guess was wrong: the slow clock disagrees with every later message, so nothing replaces the slow time.
`TestAStalledLinkConfirmsNoSlowClock` failed, with heads that seemed 70 s old.

**Fix.** The detector of pauses is gone. A confirmed time now goes back by over a second only if a peer's clock agrees when it is asked. That reading is made after the node's own, so no delay can make it agree with a slow clock.

The new test then still failed 4 of 30 seeds, with heads up to 4 s old. Stragglers from the stall replaced the peer's later readings, so both clocks seemed slow. A reading that was overtaken within the last second is now passed over.

**Argument.** A time that goes forward, or a first one, is confirmed as before, except that it no longer waits after a pause. Delay only makes a reading seem earlier, so it cannot confirm a time that is ahead.
A first time can be a slow one, but a sequencer with none dates its heads from the last timestamp, which is as far behind. A peer of 0.6.0 gives no reading, so beside those alone the time does not go back.

**Not chosen.** Never going back, or only slowly. After most clocks had been hours fast, the confirmed time would stay ahead, and no longer hold back a single fast clock.

**Cost.** One call to each peer, when a clock is set back.
