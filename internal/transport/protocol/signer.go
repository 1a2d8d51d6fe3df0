package protocol

// SignerState is how the signer beside a sequencer is doing.
type SignerState struct {
	// Works says that the last call to end gave a valid signature, however late.
	Works bool `json:"works"`
	// Trouble says how the signer is slow, absent or wrong, if it is.
	Trouble string `json:"trouble,omitempty"`
}

// Troubled reports whether there is a signer, and it has trouble.
func (s *SignerState) Troubled() bool { return s != nil && s.Trouble != "" }

// Failed reports whether that trouble is more than slowness.
func (s *SignerState) Failed() bool { return s.Troubled() && !s.Works }
