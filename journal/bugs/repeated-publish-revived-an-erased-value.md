# Repeated publish revived an erased value

**Found** by a tester, a model: publish/03. A repeat with one file for `--refused` and `--replacing` revived an erased value.

**Cause.** The first run wrote the erasure's name into the list that the second read.

**Fix.** The command refuses that, and a dump whose file is older than the list. A copied or piped old dump still passes.

**Test:** internal/cli/testdata/publish.txtar. No new test was run against the code without the fix.

**Cost,** not measured. A list that is copied after the dump is refused too.
