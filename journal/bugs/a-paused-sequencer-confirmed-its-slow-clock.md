# A paused sequencer confirmed its own slow clock

Class 2. Seed 2 of `TestASlowClockWithinTheSlackLeavesNoHeadTooOld` began to fail when a change to a log's first start shifted every schedule.

A sequencer confirms the time when its clock agrees with a peer's. This one was 70 s slow, and was paused for 70 s. When it woke, the peer's waiting message had a reading 70 s old, which agreed.
It confirmed the slow time, was elected, and dated every head 70 s behind while the third sequencer was down.

A sequencer now confirms nothing for 3 s after a gap of 2 s between two looks at the clocks. It keeps the time that it had. The test then passed 404 seeds.
A message that the network alone delays by just the clock's error could still do this, until the next message arrives.
