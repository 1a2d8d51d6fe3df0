# In a move, contacts put off the owner's label

**Found** by a tester, a model: phone/07. `MonitorWithin` reported a forged key only in its third call.

**Cause.** The old log's contacts used up the bytes before the new log's first round.

**Fix.** Rounds about contacts alone do not count against a round about an owned label. Checking every log's owners first would cost a round trip in each call.

**Test:** `TestInAMoveContactsDoNotPutOffTheOwnersLabel`, which fails on 0.6.0.

**Cost.** In a move, a call with a long backlog of its own can use twice its bytes.
