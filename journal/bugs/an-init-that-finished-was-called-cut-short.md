# An init that had finished was called cut short

**Class 3.** A lead of a tester, a model, who ran `init` during an `erase` in the same folder.

**How it showed.** `erase` exited with 1, and said that an `init` had been cut short. The exit code was right, since it had not known the servers of the new revision. The advice was wrong.

**Cause.** It compared the secrets as they were at its end with the manifest that it had read at its start.

**Fix.** If the folder's manifest has caught up with the secrets, the message says that the folder changed meanwhile, and to run the command again. An `init` that is still writing looks like one that was cut short, and repeating it is harmless.

**Test.** `TestACommandThatAnInitOvertookIsToldToRunAgain`. **Cost.** None.
