package rpc

// Screen has mux refuse the call as soon as it is read, if screen fails. The refusal then costs no task.
// The connection's reader runs screen, so it must not block. A request that does not parse is left to the handler.
func (m Method[Q, A]) Screen(mux *Mux, screen func(*Q) error) {
	mux.screens.Store(m.Name, func(request []byte) error {
		if q, err := decode[Q](request); err == nil {
			return screen(q)
		}
		return nil
	})
}

func (mux *Mux) screen(method string, request []byte) error {
	if mux.Refusal != nil {
		if err := mux.Refusal(); err != nil {
			return err
		}
	}
	if screen, set := mux.screens.Load(method); set {
		return screen.(func([]byte) error)(request)
	}
	return nil
}
