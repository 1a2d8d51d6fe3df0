package bucket

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/admin/backup"
)

// flakyStore holds one object. It cuts its first download short, and loses the reply to its first write.
type flakyStore struct {
	mu          sync.Mutex
	content     []byte
	tag, writer string
	cut, lost   bool
	hides       bool // whether a removal only leaves a marker
}

func (s *flakyStore) ServeHTTP(w http.ResponseWriter, q *http.Request) {
	body, _ := io.ReadAll(q.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case q.Method == http.MethodDelete:
		w.Header().Set("X-Amz-Delete-Marker", fmt.Sprint(s.hides))
	case q.Method == http.MethodPut && q.Header.Get("If-Match") != s.tag:
		w.WriteHeader(http.StatusPreconditionFailed)
	case q.Method == http.MethodPut:
		s.content, s.tag, s.writer = body, fmt.Sprintf(`"%x"`, sha256.Sum256(body)), q.Header.Get("X-Amz-Meta-Writer")
		if !s.lost {
			s.lost = true
			panic(http.ErrAbortHandler)
		}
	case s.tag == "":
		w.WriteHeader(http.StatusNotFound)
	default:
		w.Header().Set("ETag", s.tag)
		w.Header().Set("X-Amz-Meta-Writer", s.writer)
		w.Header().Set("Content-Length", fmt.Sprint(len(s.content)))
		if !s.cut {
			s.cut = true
			w.Write(s.content[:1])
			return
		}
		w.Write(s.content)
	}
}

func openTwice(t *testing.T, store http.Handler) (a, b *Place) {
	settings := serve(t, store)
	setting := func(name string) string { return settings[name] }
	a, errA := Open("s3://vault", setting)
	b, errB := Open("s3://vault", setting)
	if err := errors.Join(errA, errB); err != nil {
		t.Fatal(err)
	}
	return a, b
}

func TestADownloadThatIsCutShortIsRepeated(t *testing.T) {
	place, _ := openTwice(t, &flakyStore{content: []byte("whole"), tag: `"1"`})
	if got, err := place.Get(t.Context(), "object"); err != nil || string(got) != "whole" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestASwapWhoseReplyIsLostSucceeds(t *testing.T) {
	place, rival := openTwice(t, &flakyStore{cut: true})
	if err := place.Swap(t.Context(), "root", nil, []byte("run 1")); err != nil {
		t.Error(err)
	}
	if err := rival.Swap(t.Context(), "root", nil, []byte("run 1")); !errors.Is(err, backup.ErrBusy) {
		t.Errorf("a rival with the same bytes got %v", err)
	}
}

func TestABucketThatOnlyHidesObjectsIsGivenNothing(t *testing.T) {
	store := &flakyStore{hides: true}
	place, _ := openTwice(t, store)
	if _, err := place.Lock(t.Context(), func() {}); !errors.Is(err, ErrVersioned) || store.tag != "" {
		t.Errorf("got %v, and the bucket has %q", err, store.content)
	}
}

func TestAHolderLearnsThatItsLockWasTaken(t *testing.T) {
	place, rival := openTwice(t, &flakyStore{cut: true, lost: true})
	lapsed := lapsingAt(time.Time{})
	if err := place.Swap(t.Context(), backup.LockName, nil, lapsed); err != nil || place.renew(t.Context(), time.Time{}) {
		t.Fatalf("it could not renew its own lock: %v", err)
	}
	unlock, err := rival.Lock(t.Context(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	lost := false
	place.hold(t.Context(), time.Millisecond, func() { lost = true })
	if lock, err := rival.Get(t.Context(), backup.LockName); !lost || !isHeld(lock, time.Now()) {
		t.Errorf("lost is %v, and the rival's lock is %q (%v)", lost, lock, err)
	}
}

func TestALockOutlastsARenewalWhoseReplyIsLost(t *testing.T) {
	store := &flakyStore{cut: true, tag: `"1"`}
	place, rival := openTwice(t, store)
	store.writer = place.writer
	for _, lapses := range []time.Time{time.Unix(1, 0), time.Unix(2, 0)} {
		taken := place.renew(t.Context(), lapses)
		if lock, err := rival.Get(t.Context(), backup.LockName); taken || string(lock) != string(lapsingAt(lapses)) {
			t.Errorf("taken is %v, and the lock is %q (%v)", taken, lock, err)
		}
	}
}

func TestTheClientWatchesItsConnections(t *testing.T) {
	server := httptest.NewServer(nil)
	defer server.Close()
	conn, err := newHTTPClient(time.Minute, nil).GetTransport().DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if _, watched := conn.(watchedConn); !watched {
		t.Fatalf("it has dialled a %T (%v)", conn, err)
	}
	conn.Close()
}

func TestOnlyAStallEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		conn, began := watchedConn{near, time.Minute}, time.Now()
		go io.Copy(io.Discard, far)
		go func() {
			for range 10 {
				time.Sleep(time.Minute / 2)
				conn.Write([]byte("part of an upload"))
			}
		}()
		if _, err := conn.Read(make([]byte, 1)); err == nil || time.Since(began) != 6*time.Minute {
			t.Errorf("the wait for a reply ended after %v with %v", time.Since(began), err)
		}
	})
}

// The renewals of the lock are such other requests.
func TestOtherRequestsDoNotKeepAStalledOneAlive(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/stalled" {
			<-q.Context().Done()
		}
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	client := newHTTPClient(time.Second, server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	get := func(path string) error {
		q, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil)
		reply, err := client.Do(q)
		if err != nil {
			return err
		}
		return reply.Body.Close()
	}
	go func() {
		for ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
			get("/lock")
		}
	}()
	if err := get("/stalled"); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the stalled request ended with %v", err)
	}
}

// A run that stops then lists and removes what it wrote, and would miss an upload that the store was still saving.
func TestACancelledUploadEndsOnlyOnceTheStoreHasAnswered(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var saved atomic.Int64
	place, _ := openTwice(t, http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		io.Copy(io.Discard, q.Body)
		cancel()
		time.Sleep(200 * time.Millisecond)
		saved.Add(1)
	}))
	if place.Put(ctx, "object", []byte("value")); saved.Load() != 1 {
		t.Error("the call ended while the store was saving")
	}
	if err := place.Put(ctx, "next", []byte("value")); !errors.Is(err, context.Canceled) || saved.Load() > 1 {
		t.Errorf("an upload after the cancellation gave %v", err)
	}
}

func TestAStoreThatNumbersUploadsIsRefusedOnlyIfItKeepsThem(t *testing.T) {
	for _, want := range []error{nil, ErrVersioned} {
		store := &flakyStore{lost: true, hides: want != nil}
		place, _ := openTwice(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			w.Header().Set("X-Amz-Version-Id", "7")
			store.ServeHTTP(w, q)
		}))
		if err := place.Put(t.Context(), "object", []byte("content")); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
