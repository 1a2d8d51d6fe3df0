// Package lanes does the curve arithmetic of eight VRF proofs at once, one in each 64-bit lane of the
// AVX-512 registers. It is empty unless it is built with GOEXPERIMENT=simd by Go 1.26, whose
// simd/archsimd is not yet a stable interface.
//
// No branch or address depends on a secret scalar. Floating-point values are zero or normal, never
// subnormal, so those instructions take constant time too. There are two exceptions. Hashing to the
// curve takes a varying number of tries, as the RFC's suites require, and Prove reports whether
// P-256's addition met one of its exceptional cases, which a random scalar does with negligible chance.
package lanes
