# A hundred small machines

## The question

A run on a thousand machines costs 17 core-hours a minute, so we can afford one. `hundred.toml` gives a tenth of the load to a tenth of the machines, and so asks what one host cannot answer:

1. Does a server with one core and 4 GiB carry its share, once each packet passes through a real network stack and a tunnel?
2. How long do the build and the making of devices take on such machines?
3. Do the timed faults, the end after a tenth of the move and the merged report work?
