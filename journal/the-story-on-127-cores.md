# The story on 127 cores

## The question for separate machines

Do eleven lookup servers, 30 voters of one core and three machines of sequencers take the customer's whole load through the move, the seal and the wave? If not, what gives way first?
One machine cannot tell us: it has neither the disk for the files, nor tunnels, nor a fifth of the processors. [The short run](the-new-store-at-full-size.md) showed only that the build fits.

The cluster is `deploy/fleet/128.toml`, with 28 generators of 8 cores.
