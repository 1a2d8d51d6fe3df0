# An auditor that the log never waits for

## The problem

The architecture draft calls a deployment insecure if its phones have no third party, anonymous channel or gossip, and ours had none by default.
Draft -06 says what an auditor checks and what phones verify. It does not say how updates reach the auditor or its heads reach the servers, and those decide what its failures cost.

## How its head reaches an answer

**Through Raft, as part of each head.** Every server would then show the same auditor's head, and keep it for free. We dropped this on paper. The head is signed
before the auditor can have seen it, so the first head would have no auditor's head at all. The first head after a long outage would have one that is too old, unless timestamps were held back. And the
final head would leave its last entry unaudited for ever. It would also have changed the format of every head on disk.

**Beside the feed**, which we built. The auditor hands its head to the voting replicas, and each server asks the cells above it. A server shows the latest that fits, and waits up to 300 ms
in the three cases above. Contact-monitoring logs run none of this. The price is a small file on each replica, without which a cold start during an outage of the auditor would be an outage of the log.

A wrong guess: we kept 64 heads because we believed that nothing asks at an older one. The drills do, to give phones the last day's heads, and one then sat for two minutes on refusals.
They now give phones no past head of an audited log.

## Where updates come from

The replicas' journal has each entry's leaves, but is trimmed, and an auditor that is away for a day must still catch up. So we read the tree itself. Every node already
records the last entry that changed it, so a scan for the latest entry visits only what that entry touched. For an old entry it visits nearly everything, so one scan keeps up to a million leaves of consecutive entries.
Nothing is stored for the auditor, and one path serves the live log and a replay from the start.

`ProvePrefix` wants all its paths at once, which is about 36 MB for 40,000 leaves. With sorted keys, a sibling on the left belongs to the first search that passes it and one on the right to the last. So
each run of 512 leaves is proved alone and the pieces are laid end to end. A test holds the result to `ProvePrefix`, byte for byte.

The auditor computes the roots before and after in one pass: 0.17 to 0.20 s for 40,000 leaves on one core, as the design's estimate of 0.2 core had it. What the estimate left out is the replica, which spends
17 µs a leaf making the update, against the auditor's 2 in the same run.

## What it signs

An `AuditorUpdate` carries no signature and no root. By the draft's steps alone, one faulty replica could send a well-formed entry that the log never made. The auditor would sign it, and be on
a branch of its own for good. So ours signs a root only when it equals one that the log signed, and otherwise goes back and asks another replica. For the same reason it does not halt on a bad answer: it cannot tell a bad
replica from a bad log, and signing nothing more has the same effect.

The draft lets a leaf go once a distinguished entry has held it. Checking that needs the age of each leaf, which is not constant state. Our logs never remove one, so we refuse all removals.

**An old disk** cannot be detected from the disk. A clock does not help, since a fork chooses its own timestamps. The auditor asks the replicas for its own latest signature and must audit back through it. That stops a restore of both sides as long as one
replica remembers. It does not stop an operator who hides the head on every replica just when the auditor's disk is put back, and the manual says so.

## When phones may stop monitoring

The obvious rule is "whenever the configuration has mode 3". But a phone learns a successor's configuration from the old log, so the operator could appoint a key of its own and switch off every phone's contact monitoring.
A phone therefore stops only for an auditor that its app names, that started at entry 0, and whose greatest lag is within the app's longest window. For the same reason a final head counts only if all of it is audited.

The draft does not say what the proof of an entry with no leaves holds. We send the previous root as its one element, which is the fewest values that give the root. We have no outside vector for `AuditorUpdate`. The configuration and the heads match the outside vectors.
