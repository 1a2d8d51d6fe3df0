# Backups go over TLS, and a check leaves no values

## The problem

A backup holds every value in the clear. It could go to a bucket over plain HTTP. And `backup check` recovers into a throwaway log in the operator's folder, so a check that was killed left
every current value there, where no erasure reaches. Killing the check of 0.6.1 after 2.5 s left values in 8 files. We do not encrypt backups yet, since a lost key would lose the backup.

## TLS

The endpoint must be `https`, with no exception for the loopback address, which is often a tunnel or a sidecar. Checking the endpoint is not enough, since the S3 library follows a 307 or a 308.
The transport's proxy hook sees every request, and refuses any other scheme. `AWS_CA_BUNDLE` serves a store with a private authority, and `make test-s3` now runs SeaweedFS with a certificate.

## The check

| Option | Verdict |
| --- | --- |
| A second process that deletes the folder when the check dies | It dies too in a power cut, or when a container is killed. |
| Copy hashes in place of the values | The labels would stay, and the check would rehearse another recovery than the real one. |
| Encrypt the files with a key in memory | The store reads through memory maps. |
| A folder in memory | A large log does not fit. |
| Files with no names | Chosen. The kernel frees them with the process, and the file system does so after a power cut. |

The unpacked logs were already on such a disk, `host.Scratch`. A mark in the bundle now puts a throwaway node's role on one too, in the same file system as before.
`Scratch` kept a removed file until it was closed, which is wrong for a node that replaces files all the time, so it now counts each file's names and handles.

`TestACheckGivesNoValueAFileThatCouldOutlastIt` searches the folder at each step of a check. Without the mark it finds accounts in the replica's journal and the sequencer's log.
Three real kills, at 1.5, 2.5 and 3.5 s, left no label or value. A check takes as long as before: see [the table](retaining-erased-values.md#what-it-costs). Freed blocks are still not overwritten.
