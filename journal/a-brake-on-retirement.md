# A brake on retirement

## The problem

A trial as a new user excepted a cohort with 0 of 100 devices closed, and retired the log a minute after its seal, with no warning.
Ordinary churn makes every real cohort an exception, so exceptions alone hold nobody back. After retirement the log's disks may be
deleted, and a phone that has not closed it can never check what it showed.

## The rule, and where it stands

Outside a trial cluster, `receipt record` refuses within the log's window after its seal, and with under 90% of the enrolled devices closed.
`--override REASON` lifts both. The brake stands at the receipt because that is the step which cannot be taken back: it fixes the count, and `retire` and
the removal of a log's cells both come after it, unless the operator gives the log up with `init --lost`.

## Where the override goes

| Option | Verdict |
| --- | --- |
| A third version of the receipt | Phones parse the record strictly, and the phones that matter here have slept on an earlier release. |
| A record of its own | Every seal and recovery would have to carry it, and a folder could leave it out and pass for an earlier release's. |
| The reason of an exception | A receipt that is only early may have no exception. |
| **Inside the field of the final head's signature** | Chosen. It is part of the record and of its summary, so nothing can drop it. Since 0.2.0 a phone takes the head by size and root. |

We guessed that the verifier of 0.6.1 ignored that field too. It compares the bytes, and so refuses an overridden receipt with
exit code 4. That is an upgrade step, and it has a use: no released verifier passes an override in silence. Against the real 0.6.1, its phone
and its registrar accepted the record. A receipt with no override has the same bytes as before.

## Why it is safe

- The brake only adds refusals, before anything is written. Nothing in it deletes, or lets anything be deleted sooner.
- The count is that of the draft, and `Record` verifies every statement of that same draft before it records it. A registrar that inflates it fails there.
- The time is the difference of two verified heads' timestamps: the sealed log's last, and a head of the recording log. A stale replica only
  makes it shorter. The operator's clock has no part. A majority of sequencers whose clocks run ahead would shorten the wait by as much.
- The operator's key signs the override, with the log and every outcome. The registrar can neither make one nor move it to a worse receipt. One in its draft is dropped.
- `retire` waits for the window too if the receipt has no override, which covers one that 0.6.1 recorded. It does not apply the 90% there,
  since such a receipt can never change and the log could never retire.
- An override is recorded only if the brake would have held. A repeat finds the recorded receipt, and needs no flag.

## What it does not do

The brake is in the operator's command, and guards against haste. An operator who runs 0.6.1 records an early receipt with no override. The
verifier always shows the count, but a folder does not prove when its receipt was recorded, so the time in an override is the operator's signed word.
`cohort list` and the status page do not show the brake ahead of time.
