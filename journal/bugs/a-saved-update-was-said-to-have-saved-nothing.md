# An update that was saved was said to have saved nothing

Cases connectors/01 and apps/01, and the first item of N35; class 1. Found by the connectors tester and the apps tester, both models.

**How it showed.** Chromium sent an update again on a new connection, the copy met an expired token, and the page got a plain refusal of a
key that was in the log. An update that was disowned and cancelled on its way returned a plain cancellation. And one whose slot was erased
before the device had read it ended in a conflict.

**Cause.** Each place inferred "nothing was saved" from something other than a look at the slot: from a refusal, from the lack of an
account, and from a later version.

**Fix.** A call that has handed its value to the transport is in doubt until it has itself seen something else in the slot. That holds for
every transport, since a balancer can resend too. Where it would conflict without having seen that, it returns `ErrOutcomeUnknown`, and its
repeat conflicts. Only `forbidden` and `too-large` still withdraw the value. They turn on the request's bytes alone, so the first copy got
them too, and without that exception an app with the wrong account's token would repeat for ever.

Searching the slot after a refusal, as the tester suggested, proves nothing: the first copy may still be on its way.

**Tests.** `TestARefusalOfACopyIsAnUnknownOutcome`, `TestAnUpdateThatIsDisownedOnItsWayDoesNotDenyHavingSaved` and
`TestACallWhoseSavedValueIsErasedDoesNotDenyHavingSaved`. The first replaces a test that required the old inference. The walk now forbids a
conflict from a call that saved its value.

**Cost.** An update that an overloaded log refuses to the end is an unknown outcome, where it was a refusal. The error still wraps the cause.
