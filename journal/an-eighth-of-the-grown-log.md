# An eighth of the grown log

## The question for separate machines

Can a voter of two cores and 8 GiB, with 28 GB of files on its own disks, answer its share of 100,000 lookups a second while it votes? And can it be replaced, or its cell widened, under that load?
One machine cannot tell us, since fifteen such voters need 420 GB, and each needs a disk and a page cache of its own.

The whole run would cost about 480 core-hours, and we had 178 for it and the story together. So we ran `deploy/fleet/grown-eighth.toml`, in which each replica has the same files and rates as in the whole.
