# A slow name or a dead first address was never got past

Nodes gave a name, a connection and a handshake 3 s together. With the first name server silent a name takes 5 s, and each try
began again, so a restarted sequencer never came back. Phones set no limit on a dial, so Go gave all of it to a name's first address.

Both came from one cause: each place that dials had its own `net.Dialer`. They now share `transport/peer/dial`. A lookup outlives the dial
that began it, the last addresses stand in after 250 ms, and addresses are raced 250 ms apart.

A longer limit was the other choice. It would have slowed the discovery of every dead node, and only moved the threshold.
`net.Dialer` races only IPv6 against IPv4, and gives each further address at least 2 s, which is a search's whole limit.

With one of two name servers silent, a restarted sequencer is now ready and the log goes on signing. Before, neither happened in 45 s.
