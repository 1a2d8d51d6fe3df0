# Vector code, in Go

## The problem

A moved label cost about 380 µs of VRF proofs, which was most of the move's 30 cores. The same proofs were
most of an import (about 260 µs a label, against a target of 108) and of a sync with absent labels (68 ms,
against 30). Separately, the SHA-256 of a 65-byte tree node was the hottest function of lookup servers and
verifiers. The project allows no assembly, so the tool was Go 1.26's experimental `simd/archsimd`.

All figures are for one core of a virtual Zen 5 unless they name a Zen 3. The Zen 5 was shared, at a load
average of 15 to 70 on 32 cores, and the same program's runs differed by up to a third. Where two versions are
compared, they were run in turn.

## Hashing nodes

| Option | On a path | Independent nodes | Kept |
| --- | --- | --- | --- |
| `crypto/sha256` | 125 ns | 127 ns | As the portable path |
| The SHA instructions, with the padded message built in registers (9d346b4) | 78 | 50 | Yes |
| Sixteen nodes in AVX-512 lanes, with transpositions (af49d83) | | 60 | No |

Counting instructions, we expected the lanes to be several times faster. But the processor already overlaps
independent nodes once they are short straight code, so callers need not batch at all. We did not tune the
lanes, whose transpositions are scalar. On a Zen 3, checking a search for a label of one version with its
proofs remembered went from 86 to 54 µs (7707804 against d1b7474, three runs each).

## Multiplying without a widening multiplication

The package has neither the 52-bit multiply-add nor, for 512-bit registers, the 32 × 32 → 64-bit
multiplication on which vector curve code is usually built. These were the options, for eight products in
Ed25519's field. The library takes 12 ns for one.

| Option | Products | Time | Kept |
| --- | --- | --- | --- |
| Ten limbs of 25.5 bits | 100 | 34 ns, in an earlier unchecked sketch | No |
| Twelve floating-point limbs, each product exact | 144 | Not built | No |
| Five limbs of 51 bits, by low bits and an estimate, in one pass (a26fccc) | 25, twice | 29 ns | No |
| The same in two passes (1b6d2c1) | 25, twice | 15 ns | For AVX-512 |
| Six floating-point limbs, split by a rounding constant, with Karatsuba (ecdf86c) | 27, twice | 40 ns | For AVX2 |

The idea that won is that a 64-bit integer multiplication gives a column's low bits exactly, and a
floating-point one gives its high bits roughly. Carrying the rough part leaves a small number, which the low
bits then determine. The estimate may be off by 2^60, so there is room for sums that are not carried and for
the factor 19.

One pass read better, but took twice as long. Go allocates only 15 of the 32 vector registers, and the
function made 90 vector moves. Two functions nearly fit. That took a proof from 19 to 12 µs for Ed25519, and from 36
to 25 for P-256.

Go 1.26.8 fuses two bitwise operations into `VPTERNLOGQ`, and then fails to assemble it if an operand is in
memory. So selection uses permutations and sums. That fault stops the build, but it is a reason to keep
comparing the compiled code with the portable path in the tests.

## P-256 pays too

We feared that it would not, since its library is assembly. Its reduction makes a multiplication 25 ns for
eight. But with our own formulas the [comb](vrf.md) that had lost on the library's complete addition can be
used, with Jacobian doublings and affine tables, and 32 proofs share two inversions. Both curves use the one comb.

The Jacobian addition is wrong for equal points. Complete formulas would make a doubling 13 multiplications
for 8, so we did not build them. The wrong case gives Z = 0, which every later step keeps, and the shared
inversion sees it. The batch then goes to the portable code. A test builds scalars that meet the case.

## AVX2 as well

We had assumed that every machine had AVX-512, until a benchmark on another machine showed no gain: it was a
Zen 3. The arithmetic for AVX2 needs another representation, so the curves' formulas now call theirs through an
interface, and no longer fuse their additions. That costs the AVX-512 path 2 to 3 µs a proof (12.6 to 14.6 and
25.7 to 28.9), or about 0.3 core of a move. We accepted it because many servers have only AVX2.

With AVX-512 turned off, the Zen 5 took 33 and 52 µs a proof, and we expected the like of the Zen 3. It took
108 and 149, hardly better than the portable code. We blamed spills to Go's unaligned stack, removed them all,
and gained nothing. A profile on the Zen 3 then put over half the time in addition. It converted its multiplier
with a scalar SSE instruction, which the Zen 5 does not mind next to 256-bit code. A table of five multipliers
brought the Zen 3 to 55 and 92 µs. We should have profiled first.

## Filling the lanes

Eight proofs take as long as one, so a batch of fewer than two (Ed25519) or three (P-256) is proved portably,
and with AVX2 one of fewer than four or six. Half of all tries at hashing to the curve fail, so each round
gives the lanes that would be idle to the next counters of the inputs that are left.

Moves and imports already took turns of 16 labels, and now decide them all before they prove any. A past is
proved 256 writes at a time. For a sync the router first finds the absent labels and proves them together.
That reads a present label's record twice, but no answer waits for another.

## Result

| | Portable | AVX-512 | Zen 3, portable proofs | Zen 3, AVX2 |
| --- | --- | --- | --- | --- |
| Ed25519 proof, µs | 98 | 15 | 138 | 55 |
| P-256 proof, µs | 101 | 29 | 170 | 92 |
| Import, Ed25519, µs | 257 | 84 | 384 | 202 |
| Import, P-256, µs | 272 | 109 | 396 | 258 |
| Sync of 500, Ed25519, ms | 68 | 28 | 100 | 57 |
| Sync of 500, P-256, ms | 75 | 33 | 112 | 81 |

Imports and syncs are medians of three runs at 30,000 labels. The AVX-512 column was measured some minutes after
the portable one. Before the interface, and run in turn with it, its last four figures were 68, 99, 24 and 33.

At 4 million labels with Ed25519, one run gave 76 µs for an import and 29.5 ms for a sync, and one before the
interface 72 µs and 24.3 ms. So both targets are met with AVX-512, the sync's narrowly, and missed with AVX2.

## Timing

We timed 40,000 batches of eight on the AVX-512 code of 1b6d2c1, each drawn at random from two classes: key and
nonces all 1, or all random. Leaving out the slowest tenth, Welch's t was 0.1 for Ed25519 and 2.0 for P-256,
where 4.5 is the usual sign of a leak. On so noisy a machine that excludes only differences over about 0.5%. We
have not timed the AVX2 code. The real argument is the construction: no branch or address depends on a scalar,
and no floating-point value is subnormal.

## What is left

A single lookup of an absent label still makes one portable proof. Proofs that arrive together could share
lanes, at the price of waiting. Checking proofs is not vectorised. The generator's multiple uses the same comb
as the others, where a larger table would save perhaps a tenth. Intel's processors have not been measured, and
their 64-bit vector multiplication is slower than AMD's.
