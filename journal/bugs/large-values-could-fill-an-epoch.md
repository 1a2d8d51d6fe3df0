# Large values could fill an epoch

Two leads from reading the code, by a tester of the core, a model. We class them as 3.

Only a batch of 64 writes or more counted as bulk. An import of large values, or a token's large updates, came in smaller batches, and could take the quarter of an epoch that is kept for users. Other updates then had to wait for a later one.
A batch of over 64 KiB now leaves the last sixteenth of an epoch to smaller ones. `TestWritersBackOffWhileTheCellsStall` shows it. Large batches have that much less room.

The other lead was that updates which lose a race still count against an epoch's room. They must, since the room bounds the Raft log, and they are in it. The reserve above limits what they can take from others.
