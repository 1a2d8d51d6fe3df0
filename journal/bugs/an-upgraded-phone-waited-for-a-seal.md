# A phone that was upgraded in a move waited for a seal

Case client/06, class 2. Found by the client tester, a model.

**How it showed.** A phone with 0.3.0 was far behind, wrote in the new log, and was upgraded. Each update then waited for the record of a final
head that did not exist.

**Cause.** That release did not keep the tombstone in such a case, and the update path took "no tombstone" to mean that a seal had sent the label on.

**Fix.** It waits for the record only if the device has seen a seal. Without one, only a tombstone can have led there. That needs no
migration, so it also mends the states that 0.4.0 has already rewritten.

**Test.** `TestADeviceThatIsUpgradedInAMoveCanUpdate`, on a state that 0.3.0 exported.

**Cost.** None.
