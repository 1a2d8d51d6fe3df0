# Two ways in which a phone lost a write

## A repeat, or a revocation?

After a lost reply, a device remembered that its value had turned up in the log, so that a repeat of the call would not
save it twice. It remembered that until some call with the same value came. Suppose that the app never repeats, because
`Own` shows the value, and that months later an intruder adds a key. The user removes it, which gives the same bytes as
before. Release 0.2.0 reported that as saved, and sent nothing.

Our first thought was to compare with the answer that `Replace` is given. That leaves `Update`, which has none, and a
`Replace` of an old answer. For those, a repeat and a revocation are the same call with the same arguments, so no rule can serve both.
We chose by the harm: a value saved twice is visible, and a lost revocation is not.

So an earlier call's value counts only if a catch-up in this call shows that it is still the latest. Otherwise the call is an
ordinary update, which is sent if the device knew of the other version, and is a conflict if it did not. A true repeat pays for
that catch-up. `client/repeat_test.go` crosses three ways to call with five things that the device may have learned.

## A cut file, or a torn save?

The state file was a list of frames, and a broken last one was dropped as a crash's doing. A file cut in half looks
exactly like that, so the device silently stopped watching the labels in the lost half. Nothing after the cut can tell the two apart,
so the length has to be kept before it. We timed 200 saves of 1 kB onto 2,000 records of 200 bytes, three times, on a virtual disk with ext4:

| A save | Time | Finds a cut |
| --- | ---: | --- |
| Appends and syncs, as before | 0.16 to 0.21 ms | no |
| Also writes the length into the header, and syncs again | 0.25 to 0.44 ms | yes |
| Rewrites the file and renames it | 2.1 to 2.8 ms | yes |

We took the second. Rewriting is simpler, but its cost grows with the contacts, and nearly every lookup saves. One sync for both
writes is not enough, since the header could reach the disk before the frame, and a crash would then look like damage.
Putting back a whole older copy of the file still cannot be detected on the device.

## What the first rule missed

"The device knew of the other version" was too loose. In 11 of 50,000 simulation seeds a call lost its reply, saw both its own version and a later one while it followed
a moved label, and was then refused by the new log. The app had been told of neither, and its repeat wrote over the other device's value. No drill had shown it.

Now a call succeeds as soon as its version is proven, wherever the label has gone. Our first fix left out "proven", and an older test caught that. And whenever a call
meets another device's version but fails before it can say so, its repeat ends in a conflict. We first applied that only to calls that had sent something, and then let a failed call with another value clear it. Other readers showed both gaps. Applying it to every value gave conflicts to apps that `Monitor` had already told, so we did not. That second rule is kept only in memory, so after a restart the repeat is still an ordinary update.
