# An unreadable page spoiled later records of erasures

**Found by** a reviewer, a model, by reading. Another model showed it on the simulated disk.

**How it showed.** The last page of `erasures-1` was unreadable. The keeper added a record to that page and confirmed it, and nothing could read it back.
We expect Linux to refuse that write instead, since it must first read the rest of the page. The keeper would then store no record, so no `erase` would succeed. We did not run that.

**Cause.** Records were appended at the file's end, whatever its page was like. Bad lines are overwritten only after a refill, which itself appends.

**Fix.** Before it adds anything, a keeper reads the last page. If that is unreadable, it writes the whole page, which needs no read, and goes on after it. Only unreadable bytes are replaced, and they still count as damage until the keeper is refilled.

**Test.** `TestAnUnreadablePageCostsNoRecordThatIsAddedLater` fails without the fix.

**Cost.** One read of at most 4 KiB for each addition.
