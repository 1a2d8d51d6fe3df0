// Package lanes does the curve arithmetic that makes or checks eight VRF proofs at once, one in each lane of the processor's
// vector registers. It is empty unless it is built with GOEXPERIMENT=simd by Go 1.26, whose
// simd/archsimd is not yet a stable interface.
//
// The layers are an arithmetic for each field and set of instructions (avx512*.go, avx2*.go), what any
// field can do with one (field.go), each curve's formulas, and the multiplications that both share.
//
// No branch or address depends on a secret scalar. Floating-point values are zero or normal, never
// subnormal, so those instructions take constant time too. There are two exceptions. Hashing to the
// curve takes a varying number of tries, as the RFC's suites require, and Prove reports whether
// P-256's addition met one of its exceptional cases, which a random scalar does with negligible chance.
package lanes
