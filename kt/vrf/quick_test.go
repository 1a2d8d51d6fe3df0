package vrf

import "testing"

func TestQuickOutputIsP256sAlone(t *testing.T) {
	for _, s := range suites {
		private, _ := s.keys()
		e := private.Prove([]byte("input"))[0]
		if output, ok := QuickOutput(e.Proof); ok != (s.name == "p256") || ok && output != e.Output {
			t.Errorf("%s: got %x, %v", s.name, output, ok)
		}
	}
}
