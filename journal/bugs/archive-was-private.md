# A web server could not read the archive

Case operator/11, class 3. Found by the operator tester, a model.

`init` wrote `archive/addresses.json` with the function for secrets, so the file was 0600 and its folder 0700. A copy that kept the modes gave 403 for everything, and after the folder was mended
still for the list of addresses, which no step of the runbook tests.

`init` now sets 0644 and 0755 at every run, which also mends an older folder. `TestEachKeyIsOnlyWhereItIsNeeded` checks that others can read the archive and nothing else. It costs nothing.
