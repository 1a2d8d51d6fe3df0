# A cheaper VRF

## The problem

Moving a label takes two Ed25519 proofs, so 40 million labels take 80 million. P-256 proofs bound
absent labels and building a past. Checking proofs is most of a phone's work: a search for a label of one
version verifies in 302 µs, and in 59 µs when its two proofs are remembered.

Our first version (ff5efb1) was RFC 9381 written plainly on the curve libraries. We kept to their public
group operations, with no curve formulas or assembly of our own.

## What we tried

| Idea | Where | Kept |
| --- | --- | --- |
| A signed comb, so that the key's and the nonce's multiples of one point share 224 doublings | Ed25519 proving | Yes |
| The same comb (da6ac4b) | P-256 proving | No |
| One inversion for many encodings, and none to check that an encoding is canonical | Ed25519 | Yes |
| The same for P-256 | | Not possible: the library hides coordinates. |
| A table of the log's key, so that multiplying it by the challenge is 32 additions | Checking, both | Yes |
| One run of doublings for the other two multiplications. The library had padded the 128-bit challenge to 256. | Checking, P-256 | Yes |

## Figures

The machine was shared, and separate benchmark runs of the same code differed by up to 80%. So we
linked all three versions into one program and alternated them call by call. These are medians of 3,000
calls, in µs a proof, at a load average over 70 on 32 cores.

| | Plain | Comb for both | Kept |
| --- | --- | --- | --- |
| Ed25519, prove two at once | 182 | 160 | 158 |
| Ed25519, check | 161 | 118 | 118 |
| P-256, prove | 148 | 157 | 147 |
| P-256, check | 188 | 116 | 117 |

On the machine when it was nearly idle, the best of five runs of `go test ./kt/vrf -bench .` went, at da6ac4b, from
133 to 103 µs for Ed25519 proving, from 143 to 76 for its check, and from 153 to 93 for the P-256 check.
P-256 proving went from 113 to 121 with the comb.

## Wrong guesses

Counting field operations, we expected the comb and batching to take about 30% off an Ed25519 proof. They
take 13 to 23%. The library's public doubling computes a coordinate that its internal one skips, and in
a profile its checks for uninitialised points were 7% of the time and table selection 13%.

For P-256 we expected 10%, and lost 6%. That library's public addition also computes a doubling, to be
complete in constant time, and a comb trades doublings for additions.

Five other shapes of comb were within the noise or slower, so we kept two tables of four teeth.

## What is left

One P-256 proof is no faster than the plain version. Going further meant our own field arithmetic, which
at the time meant assembly. [Eight proofs at once](vector.md) came later, in Go, for batches. The code
described here remains the reference, and makes single proofs.

The comb has no branch or index that depends on a scalar. That is by construction: we have not measured
its timing. `FuzzMultiplications` compares each of our multiplications with the library's.
