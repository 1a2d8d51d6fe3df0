package api

// Forgetter is a Transport that keeps connections. A client calls Forget when the directory's certificate authorities change.
type Forgetter interface {
	// Forget gives up every connection and session, so that each later request goes to a server that has shown its certificate since.
	Forget()
}

// Forget calls that method, if the transport has it.
func Forget(t Transport) {
	if f, ok := t.(Forgetter); ok {
		f.Forget()
	}
}
