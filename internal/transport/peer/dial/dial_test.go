package dial

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type fakeConn struct {
	net.Conn
	address string
	open    *atomic.Int64
}

func (c fakeConn) Close() error { c.open.Add(-1); return nil }

// fake returns a dialer whose addresses are words for what they do.
func fake(lookUp func() ([]string, error)) (*dialer, *atomic.Int64) {
	open := new(atomic.Int64)
	return &dialer{
		lookUp: func(ctx context.Context, _ string) ([]string, error) {
			addresses, err := lookUp()
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return addresses, err
		},
		connect: func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "silent:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing:1":
				return nil, syscall.ECONNREFUSED
			case "far:1":
				time.Sleep(time.Second)
			}
			open.Add(1)
			return fakeConn{address: address, open: open}, nil
		},
	}, open
}

func reach(t *testing.T, d *dialer) (string, time.Duration, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	began := time.Now()
	conn, err := d.dial(ctx, "tcp", "kt.test:1")
	if err != nil {
		return "", time.Since(began), err
	}
	return strings.TrimSuffix(conn.(fakeConn).address, ":1"), time.Since(began), conn.Close()
}

func TestTheFirstAddressThatAnswersIsUsed(t *testing.T) {
	for _, test := range []struct {
		addresses, want string
		took            time.Duration
		err             error
	}{
		{"near far", "near", 0, nil},
		{"refusing near", "near", 0, nil},
		{"silent silent near", "near", 2 * stagger, nil},
		{"far near", "near", stagger, nil},
		{"far silent", "far", time.Second, nil},
		{"refusing refusing", "", 0, syscall.ECONNREFUSED},
		{"silent", "", 3 * time.Second, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, open := fake(func() ([]string, error) { return strings.Fields(test.addresses), nil })
			got, took, err := reach(t, d)
			if time.Sleep(time.Minute); got != test.want || took != test.took || !errors.Is(err, test.err) || open.Load() != 0 {
				t.Errorf("%s: got %q and %v after %v, with %d connections left open", test.addresses, got, err, took, open.Load())
			}
		})
	}
}

func TestASlowNameServerDelaysOnlyTheFirstConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := fake(func() ([]string, error) { time.Sleep(5 * time.Second); return []string{"near"}, nil })
		if _, _, err := reach(t, d); err == nil || !strings.Contains(err.Error(), "yet to resolve") {
			t.Errorf("at first: %v", err)
		}
		for _, want := range []time.Duration{2 * time.Second, stagger, stagger} {
			if _, took, err := reach(t, d); err != nil || took != want {
				t.Errorf("got %v after %v, not a connection after %v", err, took, want)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestEarlierAddressesLastUntilANameServerSaysOtherwise(t *testing.T) {
	var addresses []string
	var failure error
	d, _ := fake(func() ([]string, error) { return addresses, failure })
	synctest.Test(t, func(t *testing.T) {
		for i, step := range []struct {
			addresses []string
			failure   error
			want      string
		}{
			{[]string{"near"}, nil, "near"},
			{[]string{"far"}, nil, "far"},
			{nil, &net.DNSError{IsTimeout: true}, "far"},
			{nil, &net.DNSError{IsNotFound: true}, ""},
		} {
			addresses, failure = step.addresses, step.failure
			if got, _, err := reach(t, d); got != step.want {
				t.Errorf("step %d reached %q, with %v", i, got, err)
			}
		}
	})
}
