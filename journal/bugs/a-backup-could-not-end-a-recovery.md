# A backup of the folder could not end a recovery once the token key had been rotated

nightshift/04, class 3. Found by the nightshift tester, a model.

**How it showed.** The latest folder was lost, so a node's `cluster.json` was copied into a backup, as the manual says. Step 5 filled the log and the notice was signed. Step 7 always exited with 3, since the log refused its token.

**Cause.** Step 7 tries the log's URLs with a lookup, under the folder's own token key. The nodes had dropped that key.

**Fix.** If `cluster.json` does not list the folder's key, the command asks each URL for the head, which needs no token, and verifies it.

**What lost.** Doing that whenever the token is refused. A balancer that strips the header would then pass, and the notice cannot be taken back.

**Test.** `TestARecoveryEndsFromAFolderWhoseTokenKeyWasDropped`, which fails without the fix.

**Cost.** From such a folder nothing shows that the URLs pass tokens on.
