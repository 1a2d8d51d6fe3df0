# A web server could not read the archive

Case operator/11, class 3. Found by the operator tester, a model.

`init` wrote `archive/addresses.json` with the function for secrets, so the file was 0600 and its folder 0700. A copy that kept the modes gave 403 for everything, and after the folder was mended
still for the list of addresses, which no step of the runbook tests.

`init` now sets 0644 and 0755 at every run, which also mends an older folder. `TestEachKeyIsOnlyWhereItIsNeeded` checks that others can read the archive and nothing else. It costs nothing.

That left the rest to the umask. Under 077, `retire` and `recover` wrote tiles and a notice that a web server could not read, as the tester of the runbook, a model, found. Each exported file and subfolder now gets its mode explicitly, and so does a receipt's.
An `--out` that exists keeps its own, since it may be somebody's home. `TestAWebServerCanReadWhatIsExportedUnderAnyUmask` shows it. It costs a few `stat` calls beside each file's sync, which we did not measure.
