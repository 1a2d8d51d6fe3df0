# The independent check misread a repeat after a recovery

**A fault in a test.** Found by `keyferry-fleet drill recovery --seed 31002`, one of four fresh seeds.

**How it showed.** Two violations for one label: an update "took the place of the copy", and did not follow its base.

**Cause.** The product was right. The update was saved in the old log, and its answer was lost. The label then moved, and the old log died before anyone had looked at that version there. The repeat found its own value as the copy, and said that it was saved.
The check allows for that only if somebody has seen the version in the old log, as the repeat itself does unless a recovery has ended that log.

**Fix.** The check infers that version, if the same device had that value in doubt from before the recovery. The usual rules then hold it to its base. The kept history passes, and no other count changes but two updates that are no longer taken for lost.

**Test.** Four more stories in `TestOwnersRecoveriesAndAuditorsBreakExactlyTheirRulesInAnyOrder`. Three must still be violations: a wrong base, a first attempt, and a doubt that began after the recovery.

## And a conflict with a copy

Later in the round the client began to conflict with a copy if its base's log had gone unread, since the same bytes may have been saved again there. Three of the next four drills (31002, 31011, 31013) then failed on the rule that no update conflicts with its base.
We first had the check excuse one such conflict for each device. A review by a model showed that this was weaker: it also excused a conflict with a copy that the device had already been given, and `Update`, which must take a plain copy for its base.
So the rule is as it was. The drill's device, which knows its base's log and which call it made, leaves the winner out of its record only for a plain copy from another log, after a recovery, and for `Replace` or a copy that is listed as replaced. The review's stories are tests.

The same review found a blind spot in the inference above: a recovery that dropped a label passed if an update in doubt was then repeated as its version 0. The drill now reads each contested label's copy before the notice, and the check infers nothing from a copy that it first sees later.
So the first kept history would no longer pass, for want of those reads.

The helper for the operator's commands, a model, checked this replacement by reading and ran the check's stories, but no drill. It accepts it: the rule on conflicts is the earlier one again, and the inference is only narrower. The device's exception needs a base in another log,
so it ends once the copy is its base. It does take the client's word for `Reverted`, so a client that set that flag wrongly would get one conflict past this rule.
