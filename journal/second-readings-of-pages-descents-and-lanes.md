# Second readings: voters' pages, descents, absences and lanes

Somebody who wrote none of these changes read each as an adversary. One reading found a forgery that an owner never sees. It is older than the change that was being read.

## A forgery behind a step that an update omits

Class 1. The hole is in draft -06 itself, and all five releases have the rule that opens it.

**How it showed.** The argument for [descents](descents.md) held up under reading. But the search for dishonest logs answers through the honest prover, so it cannot drop an old version and keep a later one.
`TestNoPrefixTreesHideAForgeryFromADescent` has no prover. It runs the real walks over eight entries and four versions, and tries every answer to each lookup. With two steps of the owner before the seal, it
found this in half a second. `TestAnOwnerChecksTheStepsThatAnUpdateOmits` repeats it with real proofs.

1. The owner learns by updates of versions 1, 2 and 3, in entries 16, 17 and 19. Entry 19 is the ancestor of the other two, and is not distinguished.
2. The update in 19 omits version 1, since 17 has shown it (9.1, step 4). The climbs from 16 and 17 end unchecked, since the map has a greater version in the next ancestor (8.2, step 3.1).
3. So the log can leave version 1 out of entry 19. A contact's search passes 19 as "below", and accepts a forged version 2 as the greatest in entry 20.
4. The contact climbs with that forgery to a distinguished entry. The owner's ladder for version 3 does not have version 2, so both finish content.

It takes three versions between two distinguished entries, and no auditor.

| Option | Verdict |
| --- | --- |
| An update omits nothing in its own entry | Not built. It changes the draft's bytes, so every older phone and server would fail. |
| A climb does not end at a map entry | Not built, for the same reason. |
| Climb apart only the entries that an update has covered | Not built. Stored maps do not say where an entry came from. |
| **An owner never sends an entry together with its ancestor** | Chosen. Only the phone changes, and no format. |

**Why it is enough.** Every inclusion that an update omits is on the ladder of the version before. If a descendant of the update's entry is the first to have it, the map has that version at a descendant too,
or it has already climbed through the entry. Its climb now ends only at a ladder that the response really has. So the entry shows that step. A contact's map needs no such rule, since a search omits only what ancestors have shown.

**Cost.** An owner whose map has an entry and its ancestor asks one more question for each level of such nesting, and by the draft's way may take one more round. After a climb all entries are on the frontier, where none is above another to its left.
We did not measure the cost. Phones of earlier releases keep the hole until they are updated, and nothing checks again a climb that they have finished.

**The test's own limits.** By default it tries one step before the seal, which is 1.3 million cases. `-owner-steps 2` takes minutes, and with the fix owners object in all its 34 million. The search for dishonest logs also passed seeds 77100000 to 77100599. Our first version had three versions and no second search by the contact, and
missed three of four planted bugs. It now finds three with one step, and with two a page that omits the old steps in an ancestor of its start. It leaves out hashing, owner monitoring and `owner-close`.

## The other readings

None found a lost epoch, a wrong vote or a wrong answer.

| Change | What the verdict rests on |
| --- | --- |
| [Voters keep pages](voters-keep-pages.md), and their conversion | Reading. The code of each release wrote random folders: 40 each for the last three, and 12 each for the first two. All 144 converted, agreed with the heads in their journals, and passed `fsck`. With shards so small that one save split two into eight, a kill or a power cut at each write and sync of that save and its purge, or a full disk at each write, lost nothing and left no erased value. Twenty of the store's tests passed with those shards too. The whole package ran out of files and memory with them. |
| Its replaced tests | Reading the differences. Only the bound on bytes written is weaker, as its entry says. |
| Resharding in service | Reading the store's, the follower's and the lookup server's parts, and seeds 77000000 to 77000019 of `TestReshardSeeds`, before it was rebased. |
| Several sweepers in one tree | Reading. Each save still holds its partition's one place, and drops a shard that another has replaced. Voters do not use those sweepers. |
| [A new owner's first monitoring](one-request-of-the-new-log.md) | Reading. The answer is checked against the real owner, so a wrong guess can only fail or be ignored. |
| [Tombstones once a window](tombstones-once-a-window.md) | Reading. The first entry of the frontier after the last search is distinguished within a window, whatever the log's timestamps. |
| [An absence waits for no epoch](an-absence-waits-for-no-epoch.md), and a sync asks once | Reading. The size and the chain come from one state of the leader, in answer to a question that was sent after the request arrived. So P3 holds as before. |
| [Proofs in lanes](checking-proofs-in-lanes.md), the memo and the mover's keys | Reading, beside the portable verifiers. Limbs are signed, so negating Gamma twice changes no bound. We did not read the multiplication of limbs. |
| Marks of erasure, expected values, their changed tests, and the witness's turns | Reading. |

These remain, and none is a wrong answer.

- No test of package `store` splits a shard. Only the tree's own do.
- `fsck` and `recover` need as much room under `TMPDIR` as an unconverted folder takes.
- The argument for absences took a lookup server's share to be fixed, which resharding ends. A gain serves only once the last narrow epoch is settled, and after a drop the reader refuses, so the conclusion stands.
- After a failed turn a witness asks the next replica at every third call, and not every second. So it may take half as long again to meet one replica's fork.
