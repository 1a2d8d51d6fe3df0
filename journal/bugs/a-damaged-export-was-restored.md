# A damaged export was restored

Case client/05, class 1. Found by the client tester, a model.

**How it showed.** Of 894 flipped bits, 226 made the phone accuse an honest log, and two made it miss another device's version. An export that
was cut at a record's end lost its owned label in silence.

**Cause.** Only the state file had checksums.

**Fix.** An export is now a magic and one of the file's frames. Earlier exports are bare records and still open. For those, and for an app's own
`Storage`, the signatures of the stored heads are checked on loading, which catches most of the flips that led to accusations. Other damage
to an earlier export cannot be told from a sound one.

**Tests.** `TestADamagedExportIsRefused` and `TestADamagedHeadInStorageIsRefused`.

**Cost.** 30 bytes an export, and one or two signature checks for each log when a client opens its storage.
