# The independent check misread a repeat after a recovery

**A fault in a test.** Found by `keyferry-fleet drill recovery --seed 31002`, one of four fresh seeds.

**How it showed.** Two violations for one label: an update "took the place of the copy", and did not follow its base.

**Cause.** The product was right. The update was saved in the old log, and its answer was lost. The label then moved, and the old log died before anyone had looked at that version there. The repeat found its own value as the copy, and said that it was saved.
The check allows for that only if somebody has seen the version in the old log, as the repeat itself does unless a recovery has ended that log.

**Fix.** The check infers that version, if the same device had that value in doubt from before the recovery. The usual rules then hold it to its base. The kept history passes, and no other count changes but two updates that are no longer taken for lost.

**Test.** Four more stories in `TestOwnersRecoveriesAndAuditorsBreakExactlyTheirRulesInAnyOrder`. Three must still be violations: a wrong base, a first attempt, and a doubt that began after the recovery.

## And a conflict with a copy

Later in the round the client began to conflict with a copy if its base's log had gone unread, since the same bytes may have been saved again there. Three of the next four drills (31002, 31011, 31013) then failed on the rule that no update conflicts with its base.
The check now allows that once for each device and label, only with the recovered log's version 0, and only after the recovery has begun. Four more stories hold it to that, and the three kept histories pass.
