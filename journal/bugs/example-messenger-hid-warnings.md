# The example messenger dropped what the client told it

**Class 1** (client/09, apps/05) and **2** (apps/03), and a lead. Found by the testers of the client and of apps, both models.

**How it showed.** It listed a key that a recovery had revived like any other, and its warning named nobody. With no owned label, as after a lost state, `check` said that nothing had changed, for good.
On a value that was not a whole number of keys, `publish` never found its own key, and saved a version in every epoch. It acknowledged warnings that it had failed to print.

**Cause.** The example covered the usual path, and the manual offers it as the program to copy.

**Fix.** It withholds a reverted key, marks an unconfirmed one, and names the label. `check` owns the account if the report lacks it, and shows the keys that are there. `publish` drops an incomplete key. A failed print ends `check` before it acknowledges.

The tester of alarms, a model, then showed that `check` cleared the flag by acknowledging it (alarms/06, class 3). The example now keeps a note of each such value, and the evidence of a fork, before it acknowledges.

**Test.** `TestMessengerAfterMishaps`. **Cost.** None.
