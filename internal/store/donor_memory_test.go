package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// watchedReads is a disk that calls a function before each read.
type watchedReads struct {
	host.Disk
	reading func()
}

type watchedReadsFile struct {
	host.File
	reading func()
}

func (d watchedReads) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	return &watchedReadsFile{file, d.reading}, err
}

func (d watchedReads) Open(name string) (host.File, error) {
	file, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return &watchedReadsFile{file, d.reading}, nil
}

func (f *watchedReadsFile) ReadAt(to []byte, offset int64) (int, error) {
	f.reading()
	return f.File.ReadAt(to, offset)
}

// Each answer may take several MiB while it is made, so a donor that makes any number at once passes its memory.
func TestADonorMakesOnlyAFewFeedsAtOnce(t *testing.T) {
	const symptom, followers = "all were being answered at once", 32
	var holding atomic.Bool
	var reading, arrived atomic.Int64 // the latter counts the calls that are reading, or were refused
	all, release := context.WithTimeout(t.Context(), time.Minute)
	defer release()
	disk := watchedReads{sim.NewDisk(1), func() {
		if holding.Load() && all.Err() == nil {
			if reading.Add(1); arrived.Add(1) == followers {
				release()
			}
			<-all.Done()
		}
	}}
	m, mux := newModel(1, 1).grow(10, 10), new(rpc.Mux)
	s := open(t, disk, m.config(0))
	must(t, m.feed(s, m.size()))
	ServeClones(mux, func() *Store { return s })
	holding.Store(true)
	request := wire.Append(nil, &feedRequest{after: epoch.Cursor{Epochs: 1, Heads: 1}, part: s.Range()})
	var calls sync.WaitGroup
	for range followers {
		calls.Go(func() {
			_, err := mux.Serve(t.Context(), layout.Identity{Role: layout.Replica}, feedCall.Name, request)
			if isBusy(err) && arrived.Add(1) == followers { // it may refuse the excess
				release()
			}
		})
	}
	if calls.Wait(); reading.Load() >= followers {
		t.Errorf("%d followers called, and %s", followers, symptom)
	}
}
