# The example messenger dropped what the client told it

**Class 1** (client/09, apps/05) and **2** (apps/03), and a lead. Found by the testers of the client and of apps, both models.

**How it showed.** It listed a key that a recovery had revived like any other, and its warning named nobody. With no owned label, as after a lost state, `check` said that nothing had changed, for good.
On a value that was not a whole number of keys, `publish` never found its own key, and saved a version in every epoch. It acknowledged warnings that it had failed to print.

**Cause.** The example covered the usual path, and the manual offers it as the program to copy.

**Fix.** It withholds a reverted key, marks an unconfirmed one, and names the label. `check` owns the account if the report lacks it, and shows the keys that are there. `publish` drops an incomplete key. A failed print ends `check` before it acknowledges.

The tester of alarms, a model, then showed that `check` cleared the flag by acknowledging it (alarms/06, class 3). The example now keeps a note of each such value, and the evidence of a fork, before it acknowledges.

The tester of devices, a model, found two more of class 1. After a crash, `publish` merged its key in again although it had been saved and revoked (devices/03). Heeding `MaybeSaved` is not
enough, since the value that it makes from another winner is no repeat. So it stores its call of `Replace` until it has shown the outcome, and makes that very call first. The Kotlin and Swift
examples cannot store an answer, so they no longer say that they can be run again. And if a first `Own` failed half way, the next `check` took the keys as they stood, unseen (devices/05). The example now notes when it has shown them.
Disowning in the client would not cover a crash, and would stop the watch.

The tester of handsets, a model, found one more (handsets/03, class 1). If a recovery had lost the revocation of a key whose `publish` had died, the repeat was told that its value was saved, saw the flag, and saved that key alone.
That ended the contacts' warning. A repeat now counts its key as removed if the value that has it is flagged, just as if the value lacked it. Only a `publish` that the user runs after that message takes the account.

That tester also showed alarms/06 in the other examples (handsets/08 and 09, class 1). The Kotlin one acknowledged in a background worker, and then gave the revived key out and published it again. The page did not name the label, and called the key
verified once the user had pressed "I have seen this". Each now keeps a note of the value, as the messenger does, and so does the Swift one, which has still never been compiled. The SDKs' test "the examples distrust a revived key" runs a recovery for them.

A third example with one fault made us look at keeping the flag in the client until the label has a new value. That would strand honest phones. A copy does not say how old it is, so a phone that has lost entries also flags a contact who had changed
keys before the backup. That contact is told nothing and will not save again, so only the user can end the warning.

**Test.** `TestMessengerAfterMishaps`. **Cost.** Two small files.
