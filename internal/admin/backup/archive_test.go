package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/tile"
)

// moveAndSeal ends the first log.
func (r *rig) moveAndSeal() {
	ctx := r.Context()
	r.must(r.operator.Start(ctx, "old", operator.Pace{}))
	r.must(second(r.operator.Await(ctx, "old", func(operator.Progress) {})))
	r.must(second(r.operator.Seal(ctx, "old")))
}

// archiveOfSealedLog returns what `retire` would write, with the index last.
func (r *rig) archiveOfSealedLog() []archive.File {
	log := r.cluster.Layout().Logs[0]
	replica := log.Replicas()[0].Name
	prove := func(topic chain.Topic) []byte {
		question := &protocol.Question{Request: api.Request{Op: api.OpSearch, Body: topic.Request(log.ID()).Encode()}}
		answer, err := protocol.Ask.Call(r.Context(), r.cluster.Net(), replica, question, time.Minute)
		r.must(err)
		return answer.Body
	}
	w, err := archive.NewWriter(log.Config(), archive.Index{Sealed: prove(chain.TopicSealed), Successor: prove(chain.TopicSuccessor)})
	r.must(err)
	leaves, err := protocol.Leaves.Call(r.Context(), r.cluster.Net(), replica, &protocol.Span{End: w.Size()}, time.Minute)
	r.must(err)
	files := w.Add(*leaves)
	rest, index, err := w.Finish()
	r.must(err)
	return slices.Concat(files, rest, []archive.File{index})
}

// withoutCells returns the layout as it is once the first log's cells have left it.
func (r *rig) withoutCells() func() *layout.Cluster {
	revised, err := deploy.Open(r.cluster.Dir)
	r.must(err)
	r.Cleanup(revised.Close)
	revised.Layout().Logs[0].Cells = nil
	return revised.Layout
}

func TestARetiredLogGoesOnlyOnceTheBackupHasItsWholeArchive(t *testing.T) {
	t.Parallel()
	r := startRig(t, local.Shape{})
	r.moveAndSeal()
	files, dir := r.archiveOfSealedLog(), filepath.Join(r.cluster.Dir, deploy.ArchiveDir)
	publish := func() {
		for _, f := range files {
			r.must(durable.Save(filepath.Join(dir, f.Name), f.Content))
		}
	}
	for _, spoilt := range []archive.File{files[0], files[len(files)-1]} {
		for _, missing := range []bool{true, false} {
			place, job, path := Folder(t.TempDir()), r.job(), filepath.Join(dir, spoilt.Name)
			if publish(); missing {
				r.must(os.Remove(path))
			} else {
				flipped := slices.Clone(spoilt.Content)
				flipped[len(flipped)-1] ^= 1
				r.must(durable.Save(path, flipped))
			}
			if r.backUp(job, place); !missing {
				if _, err := r.open(place).Rehearse(t.Context(), r.cluster.Folder); err == nil || !strings.Contains(err.Error(), "is not whole") {
					t.Errorf("with a flipped bit in %s, the check gave %v", spoilt.Name, err)
				}
			}
			job.Layout = r.withoutCells()
			job.Layout().Logs[0].Retired = true
			if _, err := job.To(t.Context(), place); !api.Is(err, api.Unfinished) || len(r.open(place).manifest.logs) != 2 {
				t.Fatalf("with %s spoilt (missing: %v), the run gave %v, or dropped the log", spoilt.Name, missing, err)
			}
			if publish(); !missing {
				job.GiveUp = []string{deploy.ArchiveDir + "/" + spoilt.Name}
			}
			if s, err := job.To(t.Context(), place); err != nil || len(s.Logs) != 1 || !slices.Equal(s.RetainedLogs, []string{"old"}) {
				t.Fatalf("with the whole archive, the run gave %+v (%v)", s, err)
			}
		}
	}
}

func TestARunReportsDamageInALogThatItOnlyKeeps(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	job := r.job()
	r.backUp(job, place)
	job.Layout = r.withoutCells()
	r.must(place.Put(t.Context(), r.open(place).manifest.logs[0].partitions[0].layers[0][0].Name, []byte("rot")))
	if _, err := job.To(t.Context(), place); !errors.Is(err, ErrDamaged) || len(r.open(place).manifest.logs) != 2 {
		t.Errorf("the run gave %v, or dropped what is left of the log", err)
	}
}

func TestALogOfWhichANoticeKeepsNothingNeedsNoArchive(t *testing.T) {
	lost := &layout.Log{Configuration: kttest.New(kt.Ed25519, 1, time.Hour).Config.Encode()}
	for _, listed := range []bool{true, false} {
		notice := chain.Notice{Number: 1, Ends: []chain.End{{Log: kt.Hash{1}, Size: 1}}, Successor: chain.Successor{Configuration: kttest.New(kt.Ed25519, 2, time.Hour).Config.Encode()}}
		if listed {
			notice.Ends = append(notice.Ends, chain.End{Log: lost.ID()})
		}
		encoded, err := notice.Encode()
		if err != nil {
			t.Fatal(err)
		}
		err = verifyArchive(t.Context(), archive.FS(fstest.MapFS{archive.NoticeName: {Data: encoded}}), lost)
		if (err == nil) != listed || !listed && !errors.Is(err, errNoIndex) {
			t.Errorf("with the log listed: %t, got %v", listed, err)
		}
	}
}

func TestAnArchiveShrinksOnlyOnceANoticeEndsItsLogSooner(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	logs, dir := r.cluster.Layout().Logs, filepath.Join(r.cluster.Dir, deploy.ArchiveDir)
	// A recovery writes the tiles when it fills the next log, and the notice in a later step.
	endAt := func(size kt.Size) (publish func()) {
		leaves := make([]byte, 32*size)
		tree := tile.Builder{Emit: func(tile.Place, []kt.Hash) {}}
		for range size {
			tree.Append(kt.Hash{})
		}
		end := chain.End{Log: logs[0].ID(), Size: size, Root: tree.Finish()}
		w := archive.NewEndedWriter(end.Log, end.Size, end.Root)
		files := w.Add(leaves)
		rest, _, err := w.Finish()
		r.must(err)
		for _, f := range append(files, rest...) {
			r.must(durable.Save(filepath.Join(dir, f.Name), f.Content))
		}
		notice, err := (&chain.Notice{Number: 1, Ends: []chain.End{end}, Successor: chain.Successor{Configuration: logs[1].Configuration}}).Encode()
		r.must(err)
		return func() { r.must(durable.Save(filepath.Join(dir, archive.NoticeName), notice)) }
	}
	isWhole := func() {
		t.Helper()
		r.must(verifyArchive(t.Context(), r.open(place).manifest.archive(place), logs[0]))
	}
	endAt(600)()
	r.backUp(r.job(), place)
	publish := endAt(300)
	if _, err := r.job().To(t.Context(), place); err == nil || !strings.Contains(err.Error(), "finish that first") {
		t.Errorf("before the notice, the run gave %v", err)
	}
	isWhole()
	publish()
	r.backUp(r.job(), place)
	isWhole()
}
