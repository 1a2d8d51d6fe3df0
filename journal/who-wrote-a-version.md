# Who wrote a version

## The problem

In a trial as a new user, the account service wrote one key for an account and an operator wrote another. The phone reported both, and
support could not say which was which. `lookup --version` gave a value, but neither its time nor its writer.

The times were already stored, as each version's entry. The writers mostly were not. A label keeps only its *latest* publication, so
after "row, forgery, row" the first row and the forgery looked alike. Our first guess, that the publication would be enough, fails on exactly the case that support is asked about.

## Options for the writer

| Option | Cost | Verdict |
| --- | --- | --- |
| Only the latest publication | Nothing | It names one version of a label. It is kept as the fallback for data of 0.6.1. |
| A byte in each version's record | A new format of writes, stores, dumps, backups and digests, and a gate during the roll | Not built. |
| A kind in the value's envelope | Proven by the head | Not built: every installed phone refuses an unknown kind. |
| A public hash of the rest of the opening | Nothing | Not built: a device chooses its nonce, so it could find a "published" opening offline in 2^32 steps. |
| **A keyed stamp in the opening** | One HMAC for each row, and no byte | Chosen. |

The replica draws the opening of a row or an imported record. It now draws 12 bytes, and the last 4 are an HMAC of those and the
origin, under a key derived from the log's VRF seed. Every store, backup and earlier release carries an opening as before.

## Why it is safe

- Without the key the opening is still 128 pseudorandom bits, so a commitment hides as much from phones and auditors as before.
  Whoever has the VRF seed must search 2^96 openings, in place of 2^128, to confirm a guess at an erased published value.
- A device's opening is a hash of its nonce. It cannot test a stamp offline, and to repeat one that it has seen takes a preimage of 128 bits.
  So each saved update has a chance of 2^-31 to be listed as published or imported, and every try is a version that the owner's phone reports.
- An erasure destroys the opening, and with it the stamp. The writer is then `unknown`, unless the publication or the version's place says more.
- A copy keeps its opening, whose stamp means nothing under the next log's key. So a copy is never taken for a row.
- The stamp is the servers' word. Whoever has `secrets/` can grind one, and any operator can simply publish. The command says so.

## Copies

A copy is proven by its equal opening and value in both logs. Once the previous log has gone, the entries of the new log's own
records place version 0: before `final` it came during the move, and between `filling` and `recovery` a recovery wrote it. During a
move it may also be a sign-up below the fence, and nothing stored tells those apart, so the command names both.

## Proofs, and speed

The command reads the label as a new owner would, by updates without values, all at one head. Those prove each value and its entry's
time. A distinguished entry's are only claims, so a search proves its values, and its time is left as the servers' word.

An owner learns each request from the answer before, and a server shows past values only after a round, with a rest of 20 ms between
rounds. In turn, 3,000 versions would so take a minute. The replica's list of entries lets 128 requests share each round.
A label of 3,000 versions, each in an entry of its own, took 5.3 s, with the cluster and a build on the same four cores. One of 600 versions in 75 entries took 0.3 s.

## What is left

- A row that 0.6.1 saved, other than a label's latest, has no stamp. It is listed as "device, or publish". During the roll a replica of 0.6.1 can
  save such a row after a stamped one, and that is listed as "device". So is an import by a release that kept no publication.
- Only the latest row's revision is stored. A retired or abandoned log's versions are gone.
- The command needs the operator's folder. A viewer may read no label, and there is no role between the two.
