# An update read a vanished slot for ever

Class 2. Found by the search for dishonest logs, at seed 6,605,008.

**How it showed.** An owner's first update had no reply, and `Monitor` then met its value. A dishonest log took the label out. The update asked for its slot again and again with no pause, until its context ended.

**Cause.** The log answered the search for that version with a proof that the whole label is absent. The call filed that under the absence's place, so the slot still counted as unread.

**Fix.** Such an answer leaves the version unseen, as an erasure or a log that is gone does. The call's next search, for the greatest version, raises the alarm.

**Argument.** No answer is believed that was not before. A log could already leave a slot unseen by calling it erased. The other two searches for one version ask only once.

**Tests.** `TestARepeatEndsIfItsLabelHasVanished`, and the seed in `TestSeedsThatOnceHidALie`.

**Cost.** None.
