package pki_test

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// handshake returns the two sides' errors.
func handshake(from, to *pki.Credentials) (dialling, accepting error) {
	return shake(from.Dialling(to.Identity.Name), to.Accepting())
}

func shake(from, to *tls.Config) (dialling, accepting error) {
	near, far := net.Pipe()
	near.SetDeadline(time.Now().Add(time.Second))
	far.SetDeadline(time.Now().Add(time.Second))
	accepted := make(chan error)
	go func() { accepted <- tls.Server(far, to).Handshake() }()
	return tls.Client(near, from).Handshake(), <-accepted
}

// A bubble's clock starts in the year 2000, as one with a flat battery does.
func TestASequencerWhoseClockWasResetStillMeetsItsPeers(t *testing.T) {
	var authority *pki.Authority
	var expired []byte
	sequencer, replica := layout.Identity{Name: "seq-1", Role: layout.Sequencer, Log: "old"}, layout.Identity{Name: "a-1", Role: layout.Replica, Log: "old"}
	year := time.Now().Year()
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(time.Date(year-4, 1, 1, 0, 0, 0, 0, time.UTC)))
		authority = must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{1}))))
		expired = must(authority.Issue(sequencer))
	})
	current, others := must(authority.Issue(sequencer)), must(authority.Issue(replica))
	synctest.Test(t, func(t *testing.T) {
		own, err := pki.ParseCredentials(current, authority.Certificate())
		if err != nil {
			t.Fatal(err)
		}
		if dialling, accepting := handshake(own, own); dialling != nil || accepting != nil {
			t.Errorf("a handshake gave %v and %v", dialling, accepting)
		}
		if dialling, _ := handshake(own, must(pki.ParseCredentials(expired, authority.Certificate()))); dialling == nil {
			t.Error("it took a certificate that had expired before its own was issued")
		}
		if _, err := pki.ParseCredentials(others, authority.Certificate()); err == nil {
			t.Error("a server may start, though it would take expired tokens")
		}
		if authority.Issued(current, sequencer) || !own.Untimely() {
			t.Error("a certificate from the future passes for a good one")
		}
	})
}

// To the node, that is just as if its certificate had expired.
func TestASequencerWhoseClockIsYearsAheadStillStarts(t *testing.T) {
	authority, later := must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{1})))), time.Now().AddDate(3, 0, 0)
	self := layout.Identity{Name: "seq-1", Role: layout.Sequencer, Log: "old"}
	pair, fellow := must(authority.Issue(self)), must(authority.Issue(layout.Identity{Name: "seq-2", Role: layout.Sequencer, Log: "old"}))
	var strangers []*pki.Credentials
	for _, id := range []layout.Identity{
		{Name: "operator", Role: layout.Operator}, {Name: "a-1", Role: layout.Replica, Log: "old"}, {Name: "seq-3", Role: layout.Sequencer, Log: "new"},
	} {
		strangers = append(strangers, must(pki.ParseCredentials(must(authority.Issue(id)), authority.Certificate())))
	}
	server := must(authority.Issue(strangers[1].Identity))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(later))
		own, err := pki.ParseCredentials(pair, authority.Certificate())
		if err != nil {
			t.Fatal(err)
		}
		if dialling, accepting := handshake(must(pki.ParseCredentials(fellow, authority.Certificate())), own); dialling != nil || accepting != nil {
			t.Errorf("a handshake gave %v and %v", dialling, accepting)
		}
		for _, stranger := range strangers {
			config := own.Dialling(self.Name)
			config.Certificates = []tls.Certificate{stranger.Certificate}
			if _, accepting := shake(config, own.Accepting()); accepting == nil {
				t.Errorf("it took the expired certificate of %s", stranger.Identity.Name)
			}
		}
		if _, err := pki.ParseCredentials(server, authority.Certificate()); err == nil || authority.Issued(pair, self) {
			t.Error("an expired certificate passes for a good one")
		}
	})
}

// Half way through a rotation, some sequencers have a new certificate and others one that is nearly spent.
func TestASequencerWithAWrongClockMeetsPeersOfAnyAge(t *testing.T) {
	at := func(months int, do func(t *testing.T)) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2020, time.Month(1+months), 1, 0, 0, 0, 0, time.UTC)))
			do(t)
		})
	}
	self, fellow := layout.Identity{Name: "seq-1", Role: layout.Sequencer, Log: "old"}, layout.Identity{Name: "seq-2", Role: layout.Sequencer, Log: "old"}
	var authority, foreign *pki.Authority
	at(-60, func(*testing.T) {
		authority, foreign = must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{1})))), must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{2}))))
	})
	issue := func(months int, by *pki.Authority, id layout.Identity) (pair []byte) {
		at(months, func(*testing.T) { pair = must(by.Issue(id)) })
		return pair
	}
	own := issue(0, authority, self)
	for name, peer := range map[string]struct {
		pair    []byte
		welcome bool
	}{
		"earlier": {issue(-20, authority, fellow), true}, "later": {issue(20, authority, fellow), true},
		"long expired": {issue(-25, authority, fellow), false}, "foreign": {issue(0, foreign, fellow), false},
	} {
		for _, clock := range []int{-120, 120} {
			at(clock, func(t *testing.T) {
				c := must(pki.ParseCredentials(own, authority.Certificate()))
				shown := must(tls.X509KeyPair(peer.pair, peer.pair))
				trusting := &tls.Config{
					Certificates: []tls.Certificate{shown}, InsecureSkipVerify: true, SessionTicketsDisabled: true,
					GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown, nil },
				}
				dialling, _ := shake(c.Dialling(fellow.Name), trusting)
				_, accepting := shake(trusting, c.Accepting())
				if (dialling == nil) != peer.welcome || (accepting == nil) != peer.welcome {
					t.Errorf("%d months off, the %s peer's handshakes gave %v and %v", clock, name, dialling, accepting)
				}
				if dialling, _ := shake(c.Dialling("seq-3"), trusting); dialling == nil {
					t.Errorf("%d months off, it took the %s peer for another node", clock, name)
				}
				if _, accepting := shake(&tls.Config{InsecureSkipVerify: true}, c.Accepting()); accepting == nil {
					t.Errorf("%d months off, it took a caller with no certificate", clock)
				}
			})
		}
	}
}
