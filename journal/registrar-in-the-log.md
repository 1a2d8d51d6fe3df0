# The registrar's disk is only a copy

## The problem

In 0.2.0 the logs learned of cohorts only at the freeze. We enrolled two cohorts, put back a copy of the
registrar's folder from between the two, and froze. The list had one cohort, its receipt verified, and
the log retired without the other's phone. That breaks P4 with no dishonest party. A lost disk also
lost every statement, and a phone that has been told "counted" may not be switched on again for months.

## Where a second copy can go

| Option | Why, or why not |
| --- | --- |
| Only each cohort's name and root in the log | Closes the hole in P4, but statements are still lost. Not built. |
| Several registrars, and a quorum | A second replication protocol, and a cluster file from 0.2.0 has one registrar, so the default would stay unsafe. Not built. |
| Files on the replicas' disks, outside the log | Could be deleted after the receipt, but needs its own quorum, repair and re-cutting. Not built. |
| One label for each statement | Two VRF proofs and a leaf for 68 bytes, 17,000 times a second. Not built. |
| Batches under write-once reserved labels | Chosen. The log already replicates, checks and repairs those. |

Rosters go in as well, for 32 bytes a device. A statement is stored as an index into its roster, so it is
worthless without one, and an operator may not be able to export the very same set again.

The price is space that comes back only when the holding log retires. For 2 million devices a cell of the
new log grew from 1 to 134 MB. By multiplication, 110 million take 7.5 GB there, and 3.5 GB in the old log.

## Numbered labels are a compare-and-swap

A log cannot list its labels, so records are numbered, and a reader stops at the first that is absent.
Writing a reserved label that exists compares it. So an append fails unless its writer has read all
that came before, which orders an enrolment against the freeze with no lock and no trust in any disk.

- A batch of several records can be cut short and leave a gap. Nothing past a gap was acknowledged, and
  the next writer that reaches those numbers reads them.
- Enrolment usually comes before there is a successor, so a series starts in the retiring log and goes on
  in the next when that is sealed. A reader asks about the seal first. In the other order, a record
  written between its two reads would be passed over.
- Nothing is copied forward. That is sound only if logs retire oldest first, which `retire` now enforces.
  A receipt is not enough to show that the earlier log has retired, since exporting its archive still needs
  the later logs' seals. So `retire` leaves a record.
- A replica caches each reserved label that a phone asks for, and never drops one that exists. With
  thousands of 64 KiB records, any lookup token could have filled its memory. These labels are refused
  to phones, which also keeps rosters private until the evidence is published.

There is no cursor on disk. Each start reads all the series and gives either side what it lacks. So the
files keep 0.2.0's format, and migration, restoring and the repair of a damaged statement are one piece of
code. Rebuilding 2 million keys and statements on an empty disk took 3.2 s, from `up` to the first `cohort list`.

## Waiting for a head

The cost that we had not foreseen is connections. A statement used to wait 11 ms for a sync, and now waits
for a signed head. Acknowledging at the Raft commit would be quicker, but no other write trusts a verdict in place of a
head, and a reader that started in between would miss the record.

A batch returns just as an epoch ends. If the next starts at once, it waits a whole period, and those who
just missed it wait two. So the batcher rested for half a period first. Its writes
[now overlap](receipt-counts.md#the-wave) instead.

We sent 400,000 real statements over HTTPS to a default local cluster, with a period of 1 s and a registrar
of 2 GiB. Each connection sent its next statement when the last was answered. The machine was a 32-core AMD EPYC
that other work kept at a load average of 20 to 43. Each row is one run, and the rates include 3 s of ramp.

| | Connections | Statements a second | Median wait | p99 | Registrar's processor, each |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.2.0, the disk alone | 1,024 | 56,000 | 11 ms | 60 ms | 141 µs |
| In the log, no rest | 19,000 | 9,200 | 2.0 s | 2.5 s | 186 µs |
| In the log, half a period's rest | 19,000 | 16,800 | 1.0 s | 2.0 s | 169 µs |
| The same with 2 million, at the highest load | 19,000 | 14,800 | 1.0 s | 3.2 s | 178 µs |

The loser is the winner with the rest in `batcher.go` set to zero. The last run took 135 s, against a
wave's 120, and 304,000 attempts were refused as overloaded and repeated. The sender could open no more than
20,000 files, so we do not know the rate with more connections. A replica of the new log spent 4.5 s of
processor on the whole run, and its leader 5.9 s.

The registrar's gateway now gets three quarters of its memory, where a quarter allowed 8,192 connections.
In the long run the process peaked at 1.9 GB, close to its limit.

## What is still lost

What 0.2.0 was told is safe only once the new registrar has started on that folder. If the folder was
already old or lost, and the list was not frozen, nothing can show it, so [the operator must count the cohorts](bugs/an-old-registrar-folder-loses-cohorts.md).
