# Renewing an edge's file dropped its settings

Found by the tester of a production life, a model, as life/05.

**How it showed.** After `edge init`, every edge ran on, and none could start again.

**Cause.** The command built a new file, and never read the old one.

**Fix.** It keeps `listen`, `metrics` and `region`. It refuses to write over a file that it cannot read, since that would lose them too.

**Test.** The script `edge_init`, which fails without the fix. The case and its control pass.

**Cost.** Leaving out `--region` no longer clears it.
