# The proof of a lost log needed the latest `public.json`

**Found** by the operator's tester, a model.

**How it showed.** `receipt verify` knew no configuration for the recording log, if the app had shipped before that log was made.

**Cause.** `init --lost` wrote no seals, configurations or notices beside the proof, and the verifier followed none. The lost log also takes the only proof of its own seal with it.

**Fix.** `migrate seal` keeps that proof in `receipts/`, which backups take. `init --lost` writes the same lineage as a receipt has, up to the recording log, and `VerifyLoss` follows it by the same code. So it trusts a further log only on a trusted log's seal or an approved notice. Phones check nothing new.

**Test:** `TestTheProofOfALossVerifiesForAnAppThatKnowsOnlyTheLostLog`.

**Cost.** `init --lost` waits 10 s for each dead log whose seal was not kept. A log that 0.7.0 sealed needs `migrate seal` repeated while it still runs.
