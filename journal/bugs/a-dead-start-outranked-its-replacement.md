# A dead start outranked its replacement

Class 2. A node with a fast clock told a minority of the sequencers its [ID](../incarnations.md), and died with its disk. Its replacement joined through the others with a smaller ID.
When the minority returned, the replacement took itself for superseded, marked its folder, and stayed down.

No way of choosing IDs prevents that, since the replacement cannot know what only silent nodes have heard. We considered leaving the clock out unless the disk is empty, and forgiving an ID that lies in the future.
Each passes the test and leaves a close relative of the bug.

The mark exists only to keep two live processes from superseding each other in turn. So a superseded process now has the sequencers listen for 3 s. If most answer, and none of those
gets a message straight from a process with a greater ID, it exits with no mark. Its next start takes a greater ID. A restart is always safe, and the peers refuse the process during those seconds as before, so the argument for incarnations is unchanged.

A successor that has joined announces itself to most sequencers every 2 s, and two majorities meet. One that is cut off for just those seconds loses the name to the restarted original, and is then the one that is marked.

`TestADeadStartWithAFastClockDoesNotSupersedeAnEmptyReplacement` fails without the fix. The same record of who was last heard lets `keyferry reserve` refuse while a voting replica shows no ID.
