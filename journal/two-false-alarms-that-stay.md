# Two false alarms that no client can remove

Each stays in the known issues. For each, an honest history and a harmful one give the phone the same inputs. So a client that is silent
in the first is silent in the second.

## A value that the service skips

The phone has verified A, and expects B, which revokes a stolen key.

| History | The log holds |
| --- | --- |
| The tablet changes the account to T before the service has published B. T is made from B, and the service publishes only T. | A, then T |
| The service or the log drops B. The thief's device adds a key to A, which gives T. | A, then T |

Values are opaque bytes to the client, so T may be the same in both, and so may every head and proof. The service's row revision is no
help: phones do not see it, and whoever drops B could also choose it. Only the user can tell, from the keys in T, and the alarm makes the user
look. Turning it into a plain change whenever another version follows would let any thief who writes once hide a dropped revocation.
A service avoids the alarm by publishing each value that a phone has asked for.

## A contact that was last looked up by 0.6.0

That release kept the digest of the value V, and not its opening. After a lossy recovery the label has a later version, and its copy
is erased or is barred by the scope `lookup-latest`. The phone is shown only the copy's commitment.

| History | The copy commits to |
| --- | --- |
| The recovery kept V, and the owner then replaced it. | V |
| The recovery went back to a revoked U, and a device that slept through the loss edited it. | U |

A commitment is an HMAC that includes a random opening of 16 bytes. Without that opening, nobody can tell a commitment to V from one to U, which
is the very property that keeps erased and barred values private. The earlier logs do not help, since their archives hold no labels, and a head that
was lost proves nothing about one label. So the flag stays. It now lasts until the user has checked the label, as every other flag does.
