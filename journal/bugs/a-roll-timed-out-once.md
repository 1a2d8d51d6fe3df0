# A roll timed out once

A lead, seen once in `make test-upgrade` while the machine of 32 cores had a load of 110. Nothing was kept of that run, so we do not know which call timed out.

It did not repeat. We rolled from 0.4.0 to 0f39b76 and back three times, and no phone got an error.

| Cores, shared with other work | The machine's load | Slowest lookup | Slowest update |
| --- | --- | --- | --- |
| 20 | 50 to 75 | 0.33 s | 0.59 s |
| 2 | 75 to 227 | 0.92 s | 0.78 s |
| 2 | 75 to 227 | 1.15 s | 1.67 s |

Three runs do not rule out a rare fault.
