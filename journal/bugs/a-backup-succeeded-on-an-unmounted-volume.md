# A backup succeeded on a volume that was not mounted

Found by the tester of public incidents, a model, as public/02.

**How it showed.** The run made a new copy under the mount point, exited with 0, and silenced the alert. No later erasure reached that copy.

**Cause.** Nothing could tell a place that had lost its backup from a new one.

**Fix.** The operator folder notes each place, and a run refuses a noted one that has no backup, before it makes any folder. `--new` begins again. We did not also note the last run's number, since operators rotate disks through one mount point.

**Test.** The script `backup_place`. The case, which fails on 0.7.0, passes, and so does its control.

**Cost.** The command writes to the operator folder. The first run from each folder, and the first after the upgrade, has nothing to go by.
