//go:build !(goexperiment.simd && amd64 && !go1.27)

package vrf

// Vector reports whether proofs are made with vector instructions.
func Vector() bool { return false }

func (k *edPrivate) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }

func (k *p256Private) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }
