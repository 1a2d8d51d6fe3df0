# Erased values stayed in a backup while no log signed

Known from a review, and shown by the tester of restores, a model, as restore/10.

**How it showed.** Runs went on succeeding for eight times `--retain`, and the value stayed.

**Cause.** A retention ends only when two clocks agree, so that neither the operator's wrong clock nor a thief can end it early. The second was the latest head's time, which stops with the log.

**Options.** Going by the local clock alone would let one wrong clock remove the cover against a thief. Only failing the run, as the case suggests, tells the truth but keeps the value.

**Fix.** The second clock is now the later of that time and the median of a few replicas' clocks. Whoever can move those could already sign a later head, so a thief gains nothing: the local clock must still agree.
If the second clock lags all the same, as with replicas of 0.7.0, which do not tell the time, the run saves everything and exits with 3 once the value is a seventh of `--retain` overdue.

**Test.** `TestAnErasedValueLapsesWhileTheLogSignsNothing` fails if replicas do not tell the time. `TestAFastClockRemovesNoErasedValue` keeps its assertion, and now also demands the failure. The case and its control pass.

**Cost.** Three small calls for each log. A machine whose clock is over a week fast now fails its runs while anything is retained.
