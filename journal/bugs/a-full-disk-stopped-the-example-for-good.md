# A full disk at its first run stopped the example messenger for good

Class 3 (wallets/06). Found by the tester of wallets, a model.

**How it showed.** The first run left an empty `device.key`, and every later one said that it was no key.

**Cause.** The example wrote its files in place.

**Fix.** It writes and syncs a draft, and renames that. This covers its unfinished edit and its evidence too.

**Test.** `TestAFullDiskLeavesNoPartOfTheKey`.

**Cost.** One rename for each file.
