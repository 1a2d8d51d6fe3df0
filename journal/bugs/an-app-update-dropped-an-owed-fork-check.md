# An app update dropped an owed fork check

Case forks/07 and an item of N18, class 1. Found by the forks tester, a model.

**How it showed.** A device on a private branch could not make its comparison. The app then shipped the next log, and the report was clean.

**Cause.** Leaving a log raised a caveat for an owed comparison only if the device had seen the seal, although one that has not is further
from done. And whether the first log had an auditor was guessed from the log that replaced it.

**Fix.** Any log with a view that is still open gets `CaveatSkipped`. Each log's record now says whether it was audited. A record from an
earlier release does not, and counts as unaudited, so the worst is a needless caveat.

**Test.** `TestAnAppThatShipsTheNextLogSaysWhatItLeftUncompared`.

**Cost.** More devices get the caveat when an app ships a later log. A pin avoids that.
