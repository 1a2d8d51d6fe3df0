# An unversioned bucket was refused as versioned

Found by the tester of public incidents, a model, as public/06.

**Cause.** Some stores give each upload a version number and keep only the last. We took the number for proof.

**Fix.** On seeing one, the command removes its probe, and refuses the bucket only if that leaves a delete marker. The same probe already runs before a backup writes anything.

**Test.** `TestAStoreThatNumbersUploadsIsRefusedOnlyIfItKeepsThem`, which fails without the fix. The tester's script and its control pass.

**Cost.** One more call for each upload, in such a store alone.
