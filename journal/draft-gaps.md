# Where the draft left us a choice

These are the places where we could read draft-ietf-keytrans-protocol-06 in two ways, or where following
it gives less than one would expect. `docs/specification.md` states the outcome for implementers.

## Two readings

| Section | Question | Our reading, and why |
| --- | --- | --- |
| 9.1, step 2.2 | It omits what "a greatest-version search of the previous tree" would, but its note mentions only entries skipped by step 2.1. Do distinguished entries count? | Yes. We first read it as no. An outside vector has the shorter proof. |
| 9.1, step 4 | If the whole previous frontier is distinguished, step 2 never runs. Is anything omitted? | No, by the letter. No vector has this case with an earlier version, so another implementation may differ. |
| 8.2, step 2.4 | Which map entries are right of `start` when there is none? | All. The owner then inspects every distinguished entry, so the skipped ladder is still covered. |
| 8.2, step 3.1 | A lesser version to the right of a greater one is an error. Honest searches can leave such a map: monitor version 1 up to the frontier, then find version 2 at an earlier entry. | We apply the removal rule of 9.1, step 4, to every merge. What is left must rise, or the log has lied. |
| 12.3 | Is a ladder whose lookups are all omitted an empty `PrefixProof`? | It is nothing. An empty proof has no root to check. |
| 11.2 | Does contact monitoring have a `leaf_public_key`? | No, as the vectors have it. |
| 13.5 | A ladder step has a commitment if its version is below `greatest_version`. | None ever is, since the owner already has those steps. We refuse any commitment there. |
| 13.2 | A map may have 255 entries, but so may the timestamps and proofs that answer it. | The client sends a page whose climbs must fit. Entries on its frontier are free. |

## Less than one would expect

- **An update in a distinguished entry proves nothing about the new value.** Step 3 leaves that to owner
  monitoring. Entries 0, 1, 3, 7 and so on are always distinguished, so a young log meets this often. A
  client that took the response as "saved" would break P1. `Updated.Proven` says when to monitor first.
- **Some commitments are never proved.** A fixed-version search sends one for every step that exists,
  though the search may end before it looks them up. Anyone can change those, and no verifier can tell.
  We send them, as the draft says, and believe none that a lookup has not used.
- **An owner's page can be cut short,** even to nothing, and looks the same as an honest page that
  stopped at an unknown version. The verifier reports such a page as stalled. Only the next update shows
  which it was.

The second and third account for all 62 of the tamper test's accepted forgeries.

## Vectors set aside

We run 1,665 of the 1,676 outside cases to their end, RFC 9381's six included. The rest go by rule:

| Cases | Rule |
| --- | --- |
| 4 | A third-party mode. |
| 2 | A maximum lifetime. |
| 3 | The user's last entry is still on the frontier, where the vectors predate the draft's view update. We still compare their lookups. |
| 2 | A ladder in which a version is missing from an entry to the right of one that has it. Our walk takes the omitted result as true and stops. The draft's sample code knows the real greatest version and goes on. No honest log has this state. |

The vectors for whole responses have no private keys and only the parts of each tree that a response
shows. To run them as prover we take their proofs apart into paths, and require the same bytes back.
That checks which parts are sent and their order, while the verifier checks the hashes. The update
vectors have no envelope, so our `UpdateResponse` framing has met no other implementation.
