# A recovery from a theft trusted the other log

Found by a tester of 0.6.0, a model, as vault/03.

**How it showed.** In a move, a thief replaced a moved account's key. `recover --stolen --head old=…` copied it unflagged.

**Cause.** One `--head` satisfied `--stolen`, and every other log ended at its last head.

**Fix.** `--stolen` needs a head for every log that is read, a sealed one included.

**Test.** `TestATheftNeedsAHeadForEveryLogThatIsRead`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** The operator names one more head.
