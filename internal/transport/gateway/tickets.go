package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// Each key seals one day's session tickets, and opens them for the week that TLS allows.
const (
	ticketPeriod  = 24 * time.Hour
	ticketPeriods = 7
)

// ticketKeys keeps a TLS configuration's session ticket keys the same as those of every other server
// with the same secret. They need no agreement but on the date.
type ticketKeys struct {
	config *tls.Config
	secret func() [32]byte
	last   atomic.Pointer[ticketEra]
}

type ticketEra struct {
	secret [32]byte
	period int64
}

// refresh leaves TLS its own keys, which last as long as the process, if there is no secret.
func (k *ticketKeys) refresh(now time.Time) {
	era := ticketEra{k.secret(), now.Unix() / int64(ticketPeriod.Seconds())}
	if last := k.last.Load(); era.secret == [32]byte{} || last != nil && *last == era {
		return
	}
	// The first seals. The second is for a server whose clock is ahead.
	keys := [][32]byte{era.key(0), era.key(1)}
	for back := range int64(ticketPeriods) {
		keys = append(keys, era.key(-1-back))
	}
	k.config.SetSessionTicketKeys(keys)
	k.last.Store(new(era))
}

func (e ticketEra) key(offset int64) [32]byte {
	mac := hmac.New(sha256.New, e.secret[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(e.period+offset)))
	return [32]byte(mac.Sum(nil))
}

// shareTickets makes a configuration use the keys of a secret, which may change.
func shareTickets(config *tls.Config, secret func() [32]byte) *tls.Config {
	if secret == nil {
		return config
	}
	keys := &ticketKeys{config: config, secret: secret}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		keys.refresh(time.Now())
		return nil, nil //nolint:nilnil // which keeps the configuration
	}
	return config
}
