# Seven leads found by reading

Reviews left seven suspicions with no test. We wrote a test for each, and all seven were true. Three had a small fix. The other four are [known issues](../../docs/known-issues.md), since a fix would change a stored format or a safety rule.

## Fixed

**A backup succeeded on a minority's head.** After 20 seconds without most voters it took whatever head it had heard of. A cell that is cut off can be hours old, so hourly backups would have passed while they saved nothing and kept erased values.
Refusing would be simplest, but that cell may be all that is left of the log, which is when a copy matters most. So the run commits, and then exits with 3. A final head cannot be old, and still succeeds.
The count was wrong too: it counted replicas, so one cell of four outweighed two cells of one. It now asks for half the voters of one partition, which meet every majority.

**A backup lost an operator's file in silence.** A backup keeps the files that the operator's folder no longer has. It dropped one whose object was missing or cut short, and `--full` carried a rotted one forward unread, so `check` advised a cure that could not work.
A run now names such a file after it commits, and fails. A missing file is reported once. A damaged object is kept until the operator supplies the file or deletes the object, since most of a receipt may still be legible.

**An unfinished move left `status` with its sequencers.** The replicas' marks and census say how far it has come. Only the sequencers have the plan, so merely showing the move would have promised that a paused one "will go on by itself". It is shown with `plan_unknown`.

## Open

| Bug | What a fix needs |
| --- | --- |
| An unattached copy keeps an erased value after a restart | A stored mark that no vote has rested on these files. Without one they look like the last copy of a partition, which must not be deleted. |
| A lookup server's journal keeps one after a crash | The journal must record where its feed narrowed. Or a gain must wait for the rewrite, at a start too, which ties it to the log's progress. |
| An old machine with its replacement's host name supersedes it | Sequencers must call the address back, and see which process answers. That changes who may vote. |
| `lookup-latest` gets a false `Reverted` | The phone must compare version 0 with its digest without reading it. Trusting the refusal instead would let a log hide a loss. |

The lookup server's lead twice looked false. With a head each second, a gain takes five seconds, and the rewrite won at every phase that we tried. With four heads a second the gain won, but
the test's tiny partitions were saved so often that the journal was trimmed within 9 seconds. After 100 seconds of growth, two phases of five kept the value, for 24 and 31 seconds after the restart.
