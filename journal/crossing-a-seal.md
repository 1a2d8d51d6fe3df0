# Crossing a seal

## The problem

[At full size](the-whole-story.md) the load alone took 58 cores after the seal, and the new log answered 320,000 searches a second for 200,000 lookups. We had [tried answering with the
seal](lookups-in-a-sealed-log.md) and judged it not worth an extension. This time we first logged every request of a drill, by the call that made it.

- A phone that had not heard of the seal made three searches: the tombstone, the seal, and the label. It then still lacked the record of the final head.
- A phone that had heard of it made two: the record, and the label. That share grows with the time since the seal, and explains the 320,000.
- A `Sync` had the old log prove 500 labels, most of them absent, before it saw the seal at the head of the same batch.
- A daily `Monitor` did the same with its first round: it had the tombstone's position proved, and then had to climb from there. Recaps were a fifth of an old lookup server's work on batches in the full-size wave, and no sleeper asks for one there.

## Options

**Leave the seal to `Monitor`** (ec62a53). A tombstone and its copy decide an answer by themselves, so the phone ignores the hint of a seal. That is five lines, and needs no new duty, since every `Monitor`
asks for the seal. But it keeps the dearest search. The phone learns nothing, so it pays again for each new label until it next monitors. After `max_behind`, an hour, the final head is too old and the gain is
gone. And a new device's first lookup took a fourth round trip.

**Answer with the seal, and attach the record** (e9ad967). The phone marks its request as crossing, and is done with the old log after one lookup.

The counts and bytes are from one wave of each, at 4,000 lookups a second on 40,000 accounts and 6 million entries, from 5 s after the sleepers' return. The machine was shared and overloaded, so we do not
trust its processor times. The last two rows weigh the counts by [the full-size benchmark's](lookups-in-a-sealed-log.md) figures for each kind of search.

| For each lookup | Before | Seal left to `Monitor` | Crossing |
| --- | ---: | ---: | ---: |
| Old log: searches for a label | 0.56 | 0.57 | 0 |
| Old log: searches for the seal | 0.56 | 0.02 | 0.55 |
| New log: requests | 1.21 | 1.16 | 1.03 |
| Bytes | 2,927 | 2,314 | 2,191 |
| Proving at full size, by estimate | 61 µs | 57 µs | 20 µs |
| Bytes at full size, by estimate | 6.3 kB | 4.9 kB | 4.8 kB |

We kept crossing. The drill flatters the other option, since its phones learn of the seal from `Refresh`, as real ones then would not. It is hard on crossing for the same reason: `Refresh` leaves a phone without the record, so it is
attached to every lookup of such a phone.

The same mark took the old log's answer to a `Sync` from 920 kB to 9 kB. It took a daily `Monitor` from 39 kB to 24 kB there, with no recap and no climb from the tombstone.

Skipping the old log altogether, on the strength of the record, would be cheaper still. We did not build it: the new log's key alone could then move a label, and only the old log may say where one lives.

### Details that took thought

- **One bit.** Earlier servers refuse a pipeline flag that they do not know, but they ignore one that only 0.2.0 set, and never with the short form. So there is one mark for both logs, and each log knows which end of a move it is.
  The middle log of three stops attaching once it names a successor, or every lookup of its own move would carry a record that the phone has.
- **Five seconds of tombstones.** The seal is no use until the record exists, and a lookup that came between the two would make five searches. The old log cannot see the record, so it goes by the seal's age.
- **The record uses the edge's tops,** so the transport now expands what is attached.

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
its copy came before the record, and [that is what protects the contact](../docs/specification.md#why-a-move-hides-nothing).

Two smaller changes leave out questions whose answers the phone has anyway. An ownership from the first entry begins with the VRF proof of version 0, which `owner-init` returned and the search in the same round
also holds. And in that round the phone asks for one next version and not four. It is current only once it knows of as many versions as the search shows, as before, and asks for the rest in the round that follows.

The directory in the client's tests takes every chance that the mark gives, and [the review](#the-review) says what the search for dishonest logs needed besides.

## What else we counted

**A sleeper makes six requests.** These are the means of 4,000 on 80,000 accounts and 47.3 million entries.

| Log | Request | Bytes sent |
| --- | --- | ---: |
| Old | The seal, from its own head | 5,900 to an edge; 16,600 in full |
| Old | Closing its label and the successor record, and 0.44 climbs | 74,900 |
| Old | The anonymous head | 6,500 |
| New | The seal's absence, its label, the copy, and the two records | 8,800 |
| New | Monitoring those three labels | 4,800 |
| New | The anonymous distinguished heads | 900 |

We found none to remove. The second round in the new log needs the positions that the first returns. A third of the long answer is the successor record at each distinguished entry, without which a log could
show a contact another successor while the owner slept. So 150 kB at full size is out of reach with these checks. We had hoped for a better compressor, but Snappy's 85.0 kB, on a larger drill, is within 6% of sending each distinct hash
once. Its better mode saved 2.3 kB for 130 µs.

The phone's own 3 ms has no large part. VRF proofs are 22% of it, hashing 21%, and the transport about a quarter.

**A refused sleeper** made 144 requests in 100 s to a log that hinted at 100 ms, and 21 anonymous ones, each a handshake. It now waits for a quarter of the time that it has waited so far, and makes 20 and 6.

**Lookups' bytes in a wave on one machine** had gone from 0.3.0's 4.7 kB to 6.3. We believe that is the tops, which an edge fetches again each time that its count of answers has grown fourfold. We saw 17 MB of them in one second
at 32,768 answers. The next round falls in that drill's wave, where it would add about 1 kB to each lookup, and 0.3.0 has no tops so deep. We did not repeat the comparison without them.

**An update's p99** had gone from 2.0 s to 3.2, and we suspected the client's back-off. In two drills the slowest 2% spent 94% of their time waiting for writes, and 0.5% in searches. One update in fifty races another device, so the
p99 is two writes in a row, and each now waits until a lookup server has applied its epoch. In the full-size run the same client had 2.0 s after the move, when the heads' age had fallen from 2.1 s to 1.3.

## The review

Someone who wrote none of this read e9ad967, c7d48a7 and a261b22 against the argument. The design held, but the code broke the argument in four places, which 42b1e3d mends.

| Fault | What it did | How it was shown |
| --- | --- | --- |
| A dropped answer left behind its proof that the log had no seal. | A branch that no phone kept could vouch for any size. So after that log's own seal, and for up to `max_behind`, an absence at its final head passed as current. | A test |
| A replica that had only just received a seal 5 s old answered at the head before it. | The seal's absence came in answer to a user's label. Three such replies accuse an honest log. | By reading, and later a test |
| Crossing a log skipped the check of the tombstone that led there. | An alarm of 9e9f646 was lost. | A test |
| A search ahead was marked, and the round that took its answer was not. | In a chain of three logs, an honest seal counted as one false proof. | A test |

**The search did not cover these paths**, although it ran through them. No phone in it guessed or synced the label, no server lagged, and none ignored the mark any more. We planted two bugs: a record
that counts at any head, and an answer that counts with no record. Seeds 0 to 2,999 found neither. With the traces of b0aa0ee, seeds 240 and 189 find them, and 56,000 traces find no fault in the real client. The search
still cannot see the first fault above, since its rule excuses any answer that was true within `max_behind`.

The programs of 0.3.0 and of 9e9f646 were run as phones against these servers through a seal, and as servers for this phone. Each lookup was right, and each phone closed the log. The rest was only read. Every request is a
`POST`, which no cache keeps, and a browser sends this `Accept` without asking. An update is never marked. A restart between the two answers leaves only a proven seal, as `Refresh` does.

**Point 5 had a gap.** A proof of absence has VRF output where a value would be, and by our estimate one in 2^27 reads as a record. An operator who searched for such a key could keep a lookup asking until
its context ends, as a trickle can. And behind a proxy that drops `Keyferry-Absent`, one absent label in as many would fail to verify during a move.

So a reply now stands in for a round's questions only once it has verified as the seal itself, or has failed in a way that only a signed head can. Anything else is checked as the answer to what was asked, as 9e9f646 would check it. That accepts nothing
new, and each round that drops its questions now ends with the seal, or with an error.

Someone else read that change, 68c3679, and found no fault. The seal is verified by the same call as one that was asked for, its head is held to the round's least size, and `sealed.admit` still compares it with a pin or a record.

The other changes to `client`, `api` and `kt` since 9e9f646 were read too. One had a fault. After c79b850, a limited `Monitor` that checked its last contact and then ran out of time began its pass again, so with some budgets
it never finished. Since ace64f1 the pass is kept if contacts took a third of the call. So it finishes whenever the other work fits in two thirds of the budget.
