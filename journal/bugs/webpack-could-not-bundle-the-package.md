# webpack could not bundle the package

**Found** by the apps' tester, a model: apps/14.

**Cause.** It does not apply the `browser` field to `node:fs/promises`.

**Fix.** That import is marked for it to ignore.

**Test:** "webpack bundles the package for a browser". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** The tests install webpack.
