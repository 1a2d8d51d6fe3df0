# Lagging replica called an update invalid

**Found** by a tester, a model: edge/06. A correct update got 400 at a replica one head behind.

**Cause.** The replica judged by its own view.

**Fix.** It judges again at the latest head first. An update with no values is not mended.

**Test:** TestAReplicaThatLagsDoesNotCallACorrectUpdateInvalid. It fails with the fix taken out.

**Cost,** not measured. A read index for each such update.
