# Crossing a seal

## The argument

A lookup that crosses a seal checks what it always did, and only gets the proofs in fewer requests. Take any run of the new client. We show that the client of 9e9f646 accepts the same
answer, with the same stored duties, had its app called `Refresh` first.

1. **The seal in place of the label.** The reply is verified as the answer to a search for the `sealed` label, from the same view, by the same code as a search that was asked for. The round then has no other
   question, so it says nothing of the label. That is a `Refresh`. The unverified value only chooses which reading is tried, and the VRF ties each reading to its label.
2. **A batch's refusals.** If the first answer looks like a seal and another is refused as `moved`, the round drops every question but the seal, with all that it had drafted for them. That too is a `Refresh`, so
   a `Sync` or a `Monitor` plans again from the stored state, and has ended no duty. If the seal fails to verify, the round fails.
3. **The record with the label.** It is verified as a greatest-version search, against the view that the label's answer has just produced, and counts only if it keeps that head. It is judged, noted for
   monitoring and compared with the seal by the code that judges a search for it. The label's answer is judged by the code of any lookup, and both commit together or not at all. That is the old order, record and then label,
   when the log happens to answer both at one head. In particular the label's head has the record, and so every copy.
4. **Without the record** the label's answer is dropped before it is judged, with its head and anything else that came with it. The call goes on as it did: it searches for the record, and if there is none, for the tombstone.
5. **It ends.** A seal is taken in place of other answers only by a round that did not know of it, so once for each log. After that the same reply is a proof that fails.

The phone no longer sees that label's tombstone, so it does not check `copied_by` for it. No phone that knew of the seal ever did, and a log could always tell a phone of its seal. The owner checks that
its copy came before the record, and [that is what protects the contact](../docs/security.md#why-a-move-hides-nothing).

Two smaller changes leave out questions whose answers the phone has anyway. An ownership from the first entry begins with the VRF proof of version 0, which `owner-init` returned and the search in the same round
also holds. And in that round the phone asks for one next version and not four. It is current only once it knows of as many versions as the search shows, as before, and asks for the rest in the round that follows.

The directory in the client's tests now takes every chance that the mark gives, so the search for dishonest logs covers these paths.
