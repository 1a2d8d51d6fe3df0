# A recovery ended before its witnesses

Found by a tester of 0.6.0, a model, as vault/09 and leads/04.

**How it showed.** Given a lagging cell's folder, `recover` printed "0 later heads dropped" and lost confirmed updates. Step 7 took copies of half the partitions for a reopened log's latest.

**Cause.** The end came from the copies alone, and a missing partition passed for "nothing later".

**Fix.** A witness's or a copy's later head refuses the run, unless a copy shows that no version was added, or the operator names the end by `--head` or `--backup`. Step 7 uses the same test. A fill that took itself to lose nothing is void once its log has signed again.

**Test.** The first three tests of `simtest/recovery_evidence_test.go`. The outside scripts fail on 0.6.0, and passed unchanged. The simulated operators now name the head after this refusal, or give a running log's snapshot as a backup.

**Cost.** A recovery from lagging copies takes one more run.
