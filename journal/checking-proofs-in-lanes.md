# Checking VRF proofs in vector lanes

## The problem

A mover checks the VRF proof of every copy. That was 165 of its 190 µs a label, or about four cores at 33,400 labels a second, on the machines that also run the sequencers.
The same check was nine tenths of a phone's lookup, and most of a sync, a `publish` and a `diff`. [The vector code](vector.md) only made proofs.

## Options

| Option | Result |
| --- | --- |
| One equation for a whole batch, as for Ed25519 signatures | Not possible. A proof carries the challenge and not the points U and V, so each must be computed to be hashed. |
| Check a sample of the copies | Not built. A tombstone cannot be taken back, and the check exists for the one label that a replica misplaces. |
| The prover's combs for H and Gamma | Not built. A comb takes 224 doublings to make, and here each point is multiplied only once. |
| **Eight proofs side by side, with windows of four bits and one run of doublings for V** | Chosen. U reads the combs of the generator and of the key, with one run of 31 doublings. |

These are µs a proof on one core of a crowded Zen 5, from one run of `go test ./kt/vrf -bench /./verify`. In that run making a proof took 28 and 45 µs, where a quiet machine gives 15 and 29.

| | Alone | In fours | In eights | 32 together |
| --- | ---: | ---: | ---: | ---: |
| Ed25519 | 116 | 44 | 25 | 26 |
| P-256 | 118 | 70 | 36 | 36 |

Verifying 500 searches, for labels of no version to three, fell from 153 to 43 ms (`BenchmarkSearchesTogether`).

## Why the verdicts are the portable code's

`VerifyAll` gives the portable code every claim that the lanes have not accepted. So the lanes can cause no wrong refusal, and it is enough to show that what they accept, the portable code accepts with the same output.
Both accept just if a hash of the key, H, Gamma, U and V gives the challenge, and they share the functions that hash. So it is enough that the lanes take no proof that the portable code cannot parse, and compute the same points.

1. **Parsing.** A proof of the wrong length, or with a response that is not below the group's order, is left out. Gamma must have a coordinate below p, must satisfy the curve's equation, and must encode back to its own bytes.
   The last test refuses Ed25519's negative zero, and each P-256 tag but 2 and 3. The key was parsed by the portable code, and passes the same tests.
2. **H** comes from the prover's code, which takes the first counter whose candidate is canonical, on the curve, and not the identity once the cofactor is cleared.
3. **The response** is spelled as 256 signs, which give s or s less the group's order. It multiplies only the generator and H, and both have that order.
4. **The challenge** multiplies Gamma and the key. In Ed25519 the key's holder can give either a part of order 8, and the portable code then accepts some proofs. A challenge taken modulo the prime order would accept others.
   So it is spelled as the integer −(c|1), and a lane whose c is even adds the point once more.
5. **Ed25519's formulas are complete** on the whole curve, the identity and the points of small order included.
6. **P-256's addition is wrong for two points with the same x,** and now an adversary chooses the points. That addition multiplies Z by the difference of the x, which is zero. Every later step multiplies Z by something, so it stays zero.
   Each table entry and each result then passes through `normalize`, which fails for a zero in any lane, and the whole batch is left out. The extra addition for an even challenge is computed in all lanes, but only a lane that keeps it can be spoiled by it.
   No point has order 2, so doubling has no exception. A U or V that is the identity is such a case, and the portable code judges it.
7. **Lanes do not mix.** The lane of an invalid Gamma computes on coordinates that mean nothing. The bounds on limbs follow from the order of operations and not from the values, and the formulas are the prover's.
   Proofs in the same lane of different groups share an inversion, which is right for any factors but zero, and zero leaves out the batch.

A dishonest log can make each batch fall back. That costs the verifier under a third more than the portable code alone with AVX-512, and under twice as much with AVX2.

## In the client

We weighed putting off every VRF check to the end of a round. But an Ed25519 output needs curve arithmetic before the tree's proof can be read, and a check that is put off can be forgotten.

So `Verifier.Precheck` runs first and judges nothing. It leaves valid proofs in a `Memo`, under a hash of the log's configuration, the label, the version and the proof. That is the entry which the ordinary check would have made.
Each response is then verified whole, as before. If the claims were misread, or an entry is evicted, the proof is just checked alone. A client with no `Memo` gets one for the round.

The code that gathers proofs stands behind the constant `kt.VectorBuild`, so the compiler leaves it out of phones' programs. The WebAssembly still grew by 3.3 kB, from types and three functions that are not inlined. It had also linked the constructors of private keys, and without those it is 8.6 kB smaller than before.

## Tests

A verdict on a made-up proof is "no" however wrong the arithmetic is, so a fuzzer that compares verdicts sees almost nothing. `FuzzRecompute` and the tests beside it compare the *points* with the curve libraries', for both fields and both sets of instructions.
They cover all eight points of small order in Gamma and in the key, coordinates around 0 and p, responses around the order, and scalars that steer P-256's running sum into a table's entry or the identity.
Package `vrf` then requires the lanes alone, with nothing to fall back on, to accept the RFC's examples and just those proofs with torsion that the portable code accepts.

Our first test of `Precheck` compared two verifiers that shared a memo, so it could not have failed. We noticed only because the benchmark beside it showed no gain.

We took seven checks out of the code, one at a time, and the tests caught six. The seventh ignored that a batch had been left out, which would accept a challenge made from blank points. A test now has that forgery.
The fuzzers ran 22,845 and 11,058 inputs, which is little: each input costs milliseconds.
