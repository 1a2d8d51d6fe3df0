//go:build !(goexperiment.simd && amd64 && !go1.27)

package vrf

const instructions, batchSize = "", portableBatch

func (k *edPrivate) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }

func (k *p256Private) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }
