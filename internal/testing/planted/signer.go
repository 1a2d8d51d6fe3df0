package planted

// Signing lists bugs in how a leader handles the signatures of a signer outside its process.
var Signing = []Bug{
	{"uncommitted-signature", []Edit{
		{"internal/sequencer/signer.go", "_, err = l.propose(ctx, &state.Signed{", "l.machine.feed.addHead(head)\n_, err = l.propose(ctx, &state.Signed{"},
		{"internal/sequencer/feed.go", "f.heads = append(f.heads, head)", "\nif head.Size() > f.start.Heads+kt.Size(len(f.heads)) {\nf.heads = append(f.heads, head)\n}\n"},
	}},
	{"unverified-signature", []Edit{
		{"internal/sequencer/signer.go", "return l.config.VerifyHead(head.Signed())", "return nil"},
	}},
}
