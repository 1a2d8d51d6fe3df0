# A rebuilt report acknowledged every answer

**Found** by a tester, a model: admitted/02, which is K14. A report that had been through gob ended an attempt, whose repeat then revived a revoked key.

**Cause.** The zero `Report` stood for every answer.

**Fix.** `Acknowledge` refuses any report that `Monitor` did not return. `AcknowledgeAnswers` has the other meaning.

**Test:** `TestARebuiltReportEndsNoRepeat`, which now includes the zero report and fails on 0.6.0.

**Cost.** A program that passes the zero report on purpose must change one line. No fix can keep that working, since the slip has the same value.
