# `fsck` passed a damaged record of erasures

**Found by** a tester, a model: pages/06.

**Cause.** `fsck` never opened `erasures-1`, and its readers drop a bad line silently.

**Fix.** `fsck` fails at any bad line but an unfinished last one. Once a keeper has been refilled, it overwrites its bad lines with line feeds, so starting the node mends the file.
No reader could use those lines, and each confirmed record is back by then.

**Tests.** `TestADamagedLineFailsTheCheckUntilItsKeeperIsRefilled`, and the script `move`, which fails without the fix. The case passes.

**Cost.** A line that a crash tore under 0.6.0, or that a power cut left with a hole, also counts as damage until the node has run.
