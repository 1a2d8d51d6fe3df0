# A quarter of the story

## The question for separate machines

[On 127 cores](the-story-on-127-cores.md) the move stopped and the wave crawled. With that run's causes mended, and a quarter more lookup cores for each lookup, does the story end by itself, through faults?
One machine has under half of the processors that even a quarter of the load needs, and no tunnels or separate disks.

The whole run would cost about 400 core-hours, and we had 122 left. So we ran `deploy/fleet/quarter.toml`.
