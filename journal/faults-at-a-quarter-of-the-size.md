# Faults at a quarter of the size

## The questions for separate machines

On 27 machines, 0.7.0 missed more lookups when a lookup server came back than while it was away, in five trials of five. One machine showed that in two runs of eight, among noise as large as the effect.
`deploy/fleet/quarter.toml` is the smallest layout in which it has shown steadily, and one machine has under a third of its cores.

1. **Why does a server's return cost more than its absence?** The first run is of 7a00dcaa, before any change for this. It samples every node's counters each second, and profiles them around the return. It ends as soon as that is answered.
2. **Do the changes meet the targets for a nearly full cluster?** The second run repeats the faults, and goes on through the seal and the wave.
