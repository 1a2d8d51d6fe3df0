# A repair chose a donor with a hung disk for ever

Class 2. A lead of the disks tester, a model, which a model then showed in a test of the store. Not shown on real processes.

**How it showed.** One replica's disk hung. Another that had to repair itself timed out on it in every attempt, though a third was sound.

**Cause.** Saying what it holds takes a replica no disk, so it stays in the survey. In a sealed log it never falls behind either, and the order of donors is the same each time. Any call that fails ends the attempt.

**Fix.** A donor on which an attempt failed is left out of the next, and stays out while attempts go on failing on donors. One that fails for another reason, such as having no donor left, lets them all back in. It changes only whom a repair asks, and not what it accepts.

Taking the donors in turn would be simpler, but a repair that looks for a missing epoch asks all of them.

**Test.** `TestARepairPassesOverDonorsWhoseDisksHang` fails without it.

**Cost.** If the only donor fails, every other attempt says that there is none. The first attempt still takes up to five minutes to give a hung donor up. Not measured.
