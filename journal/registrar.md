# Counting 110 million devices on one small node

## The problem

Retirement waits for a signed statement from every enrolled device. At full size that is
3.5 GB of keys and 7 GB of signatures, on a node with 4 GiB of memory. Statements come in random
order, in waves: 2 million sleepers in 120 s is 17,000 a second. Each must be on disk before it is
acknowledged, because the phone may then go back in its drawer. And the receipt needs them in the
roster's order, so that a verifier can see in one pass that nobody is missing or counted twice.

All figures are from one 32-core AMD EPYC machine with ext4 on a virtual disk, while other work kept
its load average between 24 and 57. Read them as upper bounds on cost.

## Where statements go

| Option | Statements a second, three runs | |
| --- | --- | --- |
| A file with a slot for each device, so nothing needs sorting later | 20,100; 22,400; 24,700 | built, `cefbd17` |
| An append-only journal and a bitmap, sorted once at the end | 242,500; 210,700; 225,100 | chosen |
| A key-value store | | not built |

Both runs took 262,144 statements for a roster of 20 million, 1,024 at a time, sharing syncs, on two
cores and without checking signatures. The slot file is the simpler idea, but each statement dirties a
4 kB page of its own, and the whole of its margin over a wave's rate would go on a slower disk. The
journal pays later instead, with a sort of 2.5 µs a device that nobody waits for.

We did not build the store. The simulator's disk could not have crashed it at each operation, and the
sorter that the journal needs is the one that rosters need anyway.

## What is kept, and what is made again

Only three things survive a restart: the manifest, the sorted rosters and the journals. The trees, the
index of every 256th key and the sorted statements are rebuilt. So a start re-hashes every roster, which
doubles as the check for damage, and no derived file has a crash to recover from. A roster on disk has
the format of the published evidence, so exporting is copying.

Files are read with `pread`, not mapped: one read for each lookup, and nothing to fault on when the
files close under a request.

`go test ./internal/retire -run - -bench Cohort -benchtime 1x -devices 20000000`, on two cores, with
made-up keys and a warm cache. The process peaked at 132 MB.

| Stage | Measured at 20 million | Multiplied to 110 million |
| --- | --- | --- |
| Sort and hash the roster | 24.7 s | 2.3 min |
| Journal every statement | 59.2 s | |
| Restart | 12.6 s | 70 s |
| Sort and hash the statements | 49.3 s | 4.5 min |
| Memory kept | 13.9 MB | 76 MB |
| Find a key, in one cohort | 11 µs | |
| Prove one device's place | 0.57 ms | |

Then the real commands, with 3 million real keys in one cohort, over HTTPS with tokens, and a registrar
held to two cores:

| Step | Measured |
| --- | --- |
| `cohort enrol` | 20 s, of which 5 µs a line go to checking that it is a usable point |
| Statements | 9,100 a second, 171 µs of processor each, of which 70 µs are the signature. 3% were repeats |
| The registrar's peak memory; its disk | 241 MB; 200 bytes a device |
| `receipt record`, `receipt verify`, on 8 cores | 35 s and 44 s; 73 µs of processor a device; under 41 MB |

So two cores fall short of a wave's 17,000 a second, and it would take about four. Statements are not
on a sleeper's critical path, and clients back off and repeat. Verifying a receipt for 110 million
devices takes 2.2 core-hours. Batch verification would cut that, but a batch accepts some signatures that
a single check rejects, and two verifiers must never disagree about a receipt.

## The registrar is not the source of truth

The registrar could store the receipt and record it. But then a crash between those two steps,
or an excepted cohort finishing in between, would need a protocol of its own. Instead its draft commits it to
nothing. The operator's command verifies all the evidence, records it, and on a second run starts from
what the log holds. `retire` does not need the registrar at all, except to name who blocks it.

The same goes for the frozen list. A registrar that lost its disk could be given fewer cohorts and
would call them finished. Every comparison is therefore against the recorded list, and the missing
cohort is named. That left the time before the freeze uncovered, and the statements:
[both are now in the logs](registrar-in-the-log.md).

## Smaller choices

- **A statement names no cohort.** A phone that slept for nine months cannot know how the operator has
  grouped it since. The price is one lookup for each cohort, so 128 cohorts would cost far more than the
  signature. We did not measure that case, nor rosters larger than the page cache.
- **Keys of small order are refused**, in rosters and by verifiers. Go's Ed25519 accepts them, and 32
  zero bytes, a likely placeholder in an export, is one. Anyone could have signed for that device.
- **Absence is not proved.** "Nobody waited for you" is the worst answer a phone can get, so a registrar
  gains nothing by giving it falsely.
- **Cohorts cannot be removed**, even before the freeze. An exception says the same thing in public.

## The archive

Rosters, statements and the archive share one tree, the draft's log tree, and one way to cut it into
tiles. For 47,299,443 heads the export wrote 185,491 files and 1.52 GB in 144 s with 37 MB of memory.
Nearly all of that was the kernel creating and syncing files. Tiles of 1,024 hashes would make a quarter
as many, but the export runs once and phones pay for larger tiles for ever. Over 1,054 sizes, among them
the first, the last and every power of two, a phone fetched the 25 kB index and at most 7 tiles, 41 kB.

A file server must not be able to frame the log. So the phone first checks the tiles against the final
root, and only then compares them with its own head. A failure of the first is damage, and of the second
a fork.

Replicas know nothing of retirement. Telling them to refuse would have been one more replicated state, and
would take away, while they still run, the only means by which a late phone can close its history.

## What the tests found, and what they miss

- We expected a kept proof of `sealed` to fail if the log added an entry afterwards. It does not always:
  a search sees only the frontier, so at size 6 a label added in entry 4 first shows in the last entry.
  The proof alone therefore does not fix the final head. A receipt must also match the successor's `final`
  record.
- The crash test strikes at each file operation with a power cut, a kill or a failure, 313 cases in all.
  We removed six precautions one at a time, and it caught four: the syncs of the journal on writing and on
  opening, of a roster, and of the folder before the manifest lists a cohort. It missed the folder's sync at
  start-up, since every repeated step syncs the folder again, and the truncation after a failed sync.
  Each has since been given a test of its own, which fails without it: `TestTheManifestThatAStartHasReadOutlastsAPowerCut`
  and `TestAStatementWhoseSyncFailedIsNotLeftInTheFile`.
- A short JavaScript program, following `docs/specification.md`, reproduced both commitments of the
  3-million receipt, a statement's signature, and the final root from the tiles. It did not cover kept proofs.
