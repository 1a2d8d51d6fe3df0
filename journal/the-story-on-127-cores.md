# The story on 127 cores

## The question for separate machines

Do eleven lookup servers, 30 voters of one core and three machines of sequencers take the customer's whole load through the move, the seal and the wave? If not, what gives way first?
One machine cannot tell us: it has neither the disk for the files, nor tunnels, nor a fifth of the processors. [The short run](the-new-store-at-full-size.md) showed only that the build fits.

The cluster is `deploy/fleet/128.toml`, with 28 generators of 8 cores.

## A second question, on the same machines

The run below was stopped at 64% moved. Its machines held a full-size log in the middle of a move, in the voters' old files, which would take 300 core-hours to make again. So we kept them to ask:

1. Do the voters convert at full size, and what pace do they keep on the new store, on real disks?
2. With the rest of the move made under no load, do the seal and the wave succeed under the whole load?

That is a run that starts late, and not the story.
