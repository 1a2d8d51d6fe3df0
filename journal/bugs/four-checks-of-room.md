# Four checks of room that came late, or were wrong

**The converter.** It added up partition files, so a young folder of 0.5.0 with only a journal needed nothing, and its replica exited with "no space left". The check now also counts the first files of each partition that has none.
It also ran inside the role, after the node had rewritten its `revision`, though the manual says that a refusal changes nothing. The node now checks first, and counts as free what a start would tidy away.
On a full volume, a folder that 0.5.0 had written was refused for want of 10 MiB, and every file kept its checksum.

**`fsck` and `recover` of an unconverted folder.** Both converted all of it under `TMPDIR`, and the chart's pods can write only to their data volume. `fsck` now opens as many partitions at a time as fit half the room there, or else one.
Each run replays the journal again. The chart puts a replica's `TMPDIR` on that volume, which needs room for one partition anyway. A recovery has every partition open at once, so it still needs room for all its copies.
It refuses a copy that would not fit before it converts any of that copy, and says how much it needs.

**The seal.** It looked for full lookup servers once, and its wait for loading skipped full ones. So one that filled as it loaded passed both. The survey that ends the wait now decides both. A drill reports a full server and goes on, as it always went on.

**`migrate start --dry-run`.** It gave each lookup server 190 bytes a leaf, of which about 100 are history. One with `mirror_data` keeps that only for its share, so with a share of a tenth a leaf takes 100.
That split is the manual's, and we did not measure it again. It also added a shared server's two logs when they were on two volumes, and now goes by their device numbers.
Subvolumes of one pool have different numbers, so there it understated, until [a later fix](the-leads-on-commands.md). The move itself still waits at 99%.
