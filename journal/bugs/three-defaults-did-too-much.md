# Three defaults did too much

A model found these by reading the manual (W10, W17, K36). A log had no witnesses by default, a first `migrate start` moved everything, and `seal --now` also skipped the refusal for a full disk.
A viewer or publisher whose authority was dropped also blamed the nodes.

**Fix.** The first two now ask a person at a terminal. `--now` keeps the refusal, and the way on is to stop that server. A viewer's or publisher's command that finds nodes unavailable looks at the replicas' certificates, and says why.

**What we did not do.** A required flag would protect scripts too, but would break every script that follows the manual of 0.6.0. A script is therefore not asked.

**Tests.** `confirm.txtar` and `TestASealRefusesAFullLookupServer`, whose row for `--now` now requires the refusal.
