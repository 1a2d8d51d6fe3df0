# An earlier fill was known to one folder

Found by a tester of 0.6.0, a model, as upgrade/03.

**How it showed.** After a recovery by 0.5.0 and an upgrade, a colleague's recovery called every earlier erasure missed, and recorded no notice.

**Cause.** 0.5.0 listed a fill's erasures in the operator's `recovery/`, and `erasures --share` did not share that list.

**Fix.** It does. The fill's times are unknown, so the note has the present time, which can only make more erasures count as missed.

**Test.** `TestAColleagueLearnsWhichErasuresAnEarlierReleasesFillApplied`, which also shows the refusal before the sharing. The outside script rolled straight from 0.5.0, which nodes now refuse. So a copy was run that rolls through 0.6.0. Its second log has three sequencers, so that the roll needs no `vouch`.

**Cost.** The folder that made such a recovery runs `erasures --share` once more.
