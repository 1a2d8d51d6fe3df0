# A review of signers and the hybrid suite

A second reader checked [the signing change](signing-outside-the-process.md), [the keys in a service](keys-in-a-service.md) and [the hybrid suite](hybrid-suite.md).

## Found

**A witness beyond the majority was never heard.** `decideAndSign` ran the reservation under `host.All`, which cancels its context as it returns. The calls to witnesses are meant to
outlive the wait for a head, and these were cancelled with it. A witness 80 ms further away than the rest showed as silent, and after a restart was never seated again.

**`recover` led into the hybrid suite without the operator's word on apps.** A notice cannot be undone, and it stops every call of an earlier app. A flag blocks no way out of a disaster,
so the fill now asks for `--apps-updated`, as a move does.
