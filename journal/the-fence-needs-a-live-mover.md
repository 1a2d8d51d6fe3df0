# The fence needs a live mover

## The problem

When the only mover of a small directory was killed, the fence ran on until a fifth of the accounts were frozen. Their owners could not update them until a mover returned.

Each mover sends the leader a hold, a rank that the fence must not pass. A hold lapses after two periods, and [at least 2 s](the-review-of-the-fence-and-its-writes.md), so that a dead mover does not stop the others. With none left, nothing held the fence but the pacer,
which allows five seconds of the remembered pace and 1,024 labels more. That bound is for movers that are slow, and it is the wrong one when there are none.

## The change

With no hold in force, the fence stays where it is. We considered keeping a dead mover's last hold, but that is eight seconds or more ahead of the fence, and a new leader has never heard it.

In a move of 20,000 labels at 200 a second, killing the mover now leaves 322 frozen, and 324 ten seconds later. The move went on by itself when the mover was started.

## Why it is safe

The change only lowers the limit that the leader gives the pacer, and the pacer never returns less than the present fence. So every fence that the leader now proposes is one that a live mover's hold could already have caused.
No rule of safety needs the fence to advance. The horizon, the leases and the announced ranks are chosen as before.

## Why a move still ends

A mover sends its hold eight times a period whatever it is doing, and so does a mover of 0.6.1. A mover is set aside only while another's hold is in force. So while any mover reaches the leader, some hold is in force, and the limit is what it was.
A new leader may end one epoch before it has heard from a mover, which costs the move one period. So does each spell in which every mover's report takes over two periods.

One dead mover among several still lets the fence advance, since another takes over its labels.

## Tests

`TestTheFenceStandsWhileNoMoverLives` failed before the change. It also replaces the leader while no mover lives.
Several tests had frozen a label by starting a move with no mover. They now send the reports of a mover that moves nothing, and assert what they did before.
