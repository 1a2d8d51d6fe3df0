# Closing on an auditor's word

## The problem

A sleeper closes the old log by proofs from its past entries, because the log could have shown a contact a value and then dropped it. If someone has checked that nothing was ever dropped, the final entry is enough.
The draft's auditor does not give that: it allows a replacement after one distinguished entry, and it can only be chosen when a log is created.

## What we built

Our auditor already refuses every removal, and replicas can already make the update for any past entry. So a closing auditor is the same process on a contact-monitoring log, signing under another context string, and its
signature travels by the same calls. It signs every head as it follows the log. It cannot see labels, so it cannot know which head is the last, and its word does not claim that.

The word rides in front of the owner's answer. A call of its own would have served phones that own no label too, but it would add an operation to every transport. An app names a closing auditor for one log, and not in one list
with its other auditors. With one list, an app that trusts the new log's auditor would ask the old log for a word that does not exist, at the cost of a round trip for every sleeper.

An answer has no pages. An owner who missed more than 1,024 versions closes the usual way, which has them.

## What it gave

One run each, at scale 0.001 with 2,000 sleepers, on a busy machine. The audited run also had the new log in auditing mode.

| For a sleeper | Plain | On the auditor's word |
| --- | ---: | ---: |
| The servers' processor time | 3.4 ms | 1.9 ms |
| Bytes, mean | 91 kB | 48 kB |
| Bytes, 99th percentile | 205 kB | 78 kB |

A second audited run, with another seed, gave 2.2 ms and 41 kB. The design expected this to avoid most of the cost, and it avoids about half. The plain closing had meanwhile become one request. A sleeper also still proves the seal, closes the successor record in full, and takes its label up in the new log.
We have not measured how the remaining cost divides among those.

The replay of that log's 47,453 entries took 13.9 s. The replicas spent 28 s of processor time on it, 120 µs a leaf, against 17 µs for a log of 30 large entries. It has not been run at full size.
