# New tokens and connections are no dearer

[The figures of 0.7.0](figures-of-0.7.0.md) had a new token at 1.32 times its cost in 0.6.1, connections at 1.11 to 1.25, and monitoring at 1.07 to 1.16. **None of that repeats,** and we changed nothing.

Those runs had `--requests 6000`, which is 301 sessions, 61 monitors and 7 daily ones. The new token's case then lasts under a tenth of a second of the servers' time, which includes whatever head falls in it.

## Times

The three commits ran in turn, five times each, on three cores of a busy machine. A neighbour can add half to a run, so each figure is the least, with the median and the most.

    keyferry-fleet bench connection --labels 20000 --requests 40000
    keyferry-fleet bench monitor --labels 20000 --requests 60000

| Servers' time, µs | a4ed8516 (0.6.1) | a753aa65 (0.7.0) | 8e67650b |
| --- | ---: | ---: | ---: |
| A lookup | 107 (117, 132) | 69 (95, 116) | 70 (87, 122) |
| With a new token | 158 (225, 250) | 134 (153, 227) | 136 (140, 230) |
| On a new connection | 479 (567, 679) | 450 (525, 675) | 459 (464, 597) |
| On a resumed one | 399 (440, 556) | 388 (442, 541) | 398 (419, 624) |
| Three lookups, resumed, with a new token | 662 (730, 890) | 633 (710, 876) | 644 (670, 997) |
| Monitoring after two weeks | 946 (1,044, 1,072) | 945 (1,034, 1,160) | 942 (990, 1,126) |
| A day's monitoring of 100 moved contacts | 2,317 (2,504, 2,916) | 2,375 (2,494, 2,618) | 2,203 (2,297, 2,425) |

## Counts

- Verifying a new token by itself takes 68 µs in the median of seven runs, and 98 allocations, in all three.
- A connection takes one `getsockname` and five `setsockopt` in all three. The whole bench makes 10,288 writes to sockets in 0.6.1, and 10,317 now.
- Under `strace` the server yields three times as often as 0.6.1 does. In a plain profile, all yields are 0.4% of its time.

## Why the target of 500 µs stays missed

This divides the quietest session of 644 µs by the differences between the cases, and the connection's part by a profile.

| Part | µs |
| --- | ---: |
| Three lookups | 210 |
| The token, of which about seven tenths is its signature | 66 |
| X25519, twice | 90 |
| ML-KEM | 65 |
| The rest of TLS, and the socket | 175 |
| Not accounted for | 40 |

No safe step, nor all of them together, would save 144 µs. We built none of these, so each gain is an estimate.

- A table of multiples for each token key might save 30 µs. It would put our own verifier of signatures in front of every request.
- Reading the claims without `encoding/json` might save 15 µs, in the code that [once ignored their case](bugs/token-claims-ignored-case.md).
- Keep-alive options on the listener would save about 3 µs.
- `crypto/tls` has no place for a quicker X25519. Resuming with no key exchange, or without ML-KEM, [weakens TLS](resuming-tls.md).

Behind edges, servers pay for neither phones' connections nor most of their tokens.
