# A clean run at full size

## The question

No release has carried the customer's load through a move without missing lookups. [The last attempt](0-6-1-at-full-size.md) ran short of memory on every lookup server at once.
[The scale model](a-lookup-servers-memory.md) says that `deploy/fleet/256.toml` has memory to spare, but it cannot show what processors or a real network do. So we ask of 88 machines:

1. Is the story clean on today's design, with both leaders, a machine of voters and a lookup server killed in the move?
2. Do the lookup servers have processor time to spare, now that [labels within the horizon need a round](a-horizon-for-the-fence.md)?
3. Where does the time go in the move and in the wave? The redesigns of the request path and the read tier must beat these figures.

A smaller cluster cannot answer the first, since a lookup server's memory follows the size of the whole log.
