//go:build cgo

package pkcs11

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	p11 "github.com/miekg/pkcs11"
)

// HSM implements signer.Service. It makes one call to the module at a time, which is ample for a head a second.
type HSM struct {
	options Options
	module  *p11.Ctx

	turn     chan struct{}                // holds one value during a call, and guards the rest
	sessions map[string]p11.SessionHandle // logged in, by the token's label; nil until the module is initialised
	// refused has the PIN that each token last refused. A few more tries with it could lock the token.
	refused map[string]string
}

// Load loads the module. It logs in at the first call, so a signer can start while its HSM is away.
func Load(o Options) (*HSM, error) {
	module := p11.New(o.Module)
	if module == nil {
		return nil, fmt.Errorf("%s is not a PKCS#11 library that can be loaded", o.Module)
	}
	return &HSM{options: o, module: module, turn: make(chan struct{}, 1), refused: map[string]string{}}, nil
}

// use calls do with a session. After any failure the next call starts afresh, since modules differ in how they report a lost HSM.
func (h *HSM) use(ctx context.Context, t Token, do func(p11.SessionHandle) ([]byte, error)) (output []byte, err error) {
	if t.Label == "" {
		return nil, errors.New("this signer only unwraps, since it has no --token")
	}
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	session, err := h.session(t)
	if err == nil {
		output, err = do(session)
	}
	if err != nil {
		h.sessions = nil
		_ = h.module.Finalize() // it may never have been initialised
		return nil, fmt.Errorf("the token %q: %w", t.Label, err)
	}
	return output, nil
}

func (h *HSM) session(t Token) (p11.SessionHandle, error) {
	if session, open := h.sessions[t.Label]; open {
		return session, nil
	}
	content, err := os.ReadFile(t.PINFile)
	if err != nil {
		return 0, err
	}
	pin := strings.TrimRight(string(content), "\r\n")
	if pin == "" || pin == h.refused[t.Label] {
		return 0, fmt.Errorf("the PIN in %s is empty or was refused, so no login is tried until it changes", t.PINFile)
	}
	if h.sessions == nil {
		if err := h.module.Initialize(); err != nil {
			return 0, err
		}
		h.sessions = map[string]p11.SessionHandle{}
	}
	slot, err := h.slotOf(t.Label)
	if err != nil {
		return 0, err
	}
	session, err := h.module.OpenSession(slot, p11.CKF_SERIAL_SESSION|p11.CKF_RW_SESSION)
	if err != nil {
		return 0, err
	}
	if err = h.module.Login(session, p11.CKU_USER, pin); errors.Is(err, p11.Error(p11.CKR_PIN_INCORRECT)) {
		h.refused[t.Label] = pin
	}
	h.sessions[t.Label] = session
	return session, err
}

func (h *HSM) slotOf(label string) (uint, error) {
	slots, err := h.module.GetSlotList(true)
	if err != nil {
		return 0, err
	}
	for _, slot := range slots {
		if info, err := h.module.GetTokenInfo(slot); err == nil && info.Label == label {
			return slot, nil
		}
	}
	return 0, errors.New("no slot holds it")
}
