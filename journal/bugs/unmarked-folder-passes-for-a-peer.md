# An unmarked folder passes for another node's

One of N18's gaps. It did not lead to any harm. Listed by the model that collected the known bugs, from the journal.

A folder with no `owner` file, outside its bundle, is accepted by any node that could hold the same data. We went through the roles.

| Role | What it can be given | What follows |
| --- | --- | --- |
| Replica | A store of the same log and partitions | It is an old disk. The replica catches up before it votes or answers. |
| Replica | Files of its log with no readable `store` | Before, it wiped them. Now it repairs, and keeps any other partitions until their holder has them. |
| Replica | Files of another log, whose first journal head is damaged | The repair stops at the first head that it can read, since the signature is wrong. |
| Sequencer | A peer's log | Votes are never stored, and every start surveys the peers. The manual has the operator do this on purpose. |
| Witness | Another witness's head | It is an old disk, and no longer counts at a cold start unless it is recent. |

Two nodes cannot share one folder, since it is locked. `TestAFolderOfAnotherLogIsNotRepaired` covers the third row. Loose partition files with no readable head at all cannot be told from
a copy that was cut short, and are replaced.
