# The new store at full size

## The question for separate machines

The lookup servers' files have never been built at full size. One machine cannot do it: a server loads from a whole cell of replicas, which takes 146 GB, and we have 70.
All our sizes are extrapolated from scale 0.004, and the whole story costs 400 core-hours. So we first borrow machines for about half an hour, with no sleepers and only the start of a move:

1. Does the build finish, how long does it take, and what does each machine then hold?
2. Can a lookup server answer its share of 200,000 lookups a second with about 3.5 GB of page cache?
3. Can one core hold a voter of both logs, and three cores the sequencers and movers? A layout of 128 cores needs both.

The cluster has thirteen lookup servers, the fewest that should fit today, 30 machines of voters and three of sequencers, which is 143 cores. It has 24 generators of 8 cores.
