# A stray file failed every check

Found by a tester of 0.6.0, a model, as vault/16.

**How it showed.** A file that had once been in `erasures/` failed `backup check` for good.

**Cause.** The backup took any file there, and kept it for ever.

**Fix.** It takes only the kinds that commands write there, and the check passes over any other.

**Test.** `TestFaults`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** A stray file that 0.6.0 took stays until `--give-up` names it.
