# A pin confirmed a false end that the device had stored

Case forks/01, class 1, and the lead about a thief's successor with no seal, which repeated. Found by the forks tester, a model.

**How it showed.** A phone had followed a thief's seal, and was warned that it was unconfirmed. The app then shipped the true pin. The phone
went on giving the forged key, now without the warning.

**Cause.** A pin was compared with a seal once, as that was first proven. After that, having any pin counted as confirmation.

**Fix.** Each call begins by comparing the pins with the stored final heads, their records and the views, and is an alarm while one
differs. Only an equal pin lifts `Unconfirmed`. A pin names no successor, and a stored tombstone is followed with no request, so a call also
has a pinned log prove its seal before it uses any later log. A log that the app leaves behind is compared as it is dropped.

The check is not in loading, since the device must still be able to follow a recovery and to report.

**Argument.** A pin is fixed for the life of a client. All that is stored is compared with it before a call, and all that a call adds is
compared as it is admitted, which now includes the record of the final head.

**Tests.** `TestAPinOutranksWhatIsStored` and `TestAPinIsComparedWithALogThatTheAppLeaves`.

**Cost.** One request, once, for a device that gets a pin in the middle of a move. It cannot use the new log until the old one or its
archive has answered. A device on a false end stays refused until a recovery, or until its state is deleted.
