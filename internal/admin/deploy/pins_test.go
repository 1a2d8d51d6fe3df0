package deploy

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

// sealedAfter returns a log that named its successor in entry 20, and added some empty entries before its seal.
func sealedAfter(padding int) *kttest.Log {
	const window = 7 * 24 * time.Hour
	log, next := kttest.New(kt.Ed25519, byte(padding), window), kttest.New(kt.Ed25519, 200, window).Config
	record := func(topic chain.Topic, value []byte) {
		log.Put(topic.Label(log.Config.Hash()), chain.Value{Kind: chain.KindRecord, Bytes: value}.Encode())
		log.Commit(time.Second)
	}
	log.Advance(20, time.Second)
	record(chain.TopicSuccessor, must(chain.Successor{Configuration: next.Encode()}.Encode()))
	log.Advance(padding, time.Second)
	record(chain.TopicSealed, new(next.Hash())[:])
	return log
}

func writeArchiveIndex(t *testing.T, dir string, log *kttest.Log) {
	prove := func(topic chain.Topic) []byte {
		proof, _, _ := log.Answer("search", topic.Request(log.Config.Hash()).Encode(), false)
		return proof
	}
	w := must(archive.NewWriter(log.Config, archive.Index{Sealed: prove(chain.TopicSealed), Successor: prove(chain.TopicSuccessor)}))
	source, _ := log.Readers(nil)
	for i := range uint64(log.Size()) {
		w.Add(new(source.Log.Subtree(0, i))[:])
	}
	_, index, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if err := saveForWeb(filepath.Join(dir, ArchiveDir, index.Name), index.Content); err != nil {
		t.Fatal(err)
	}
}

func TestThePublicFileKeepsAPinForEachSeal(t *testing.T) {
	dir := deployed(t, small, small)
	f, hasty, padded := open(t, dir), sealedAfter(1), sealedAfter(20)
	retired := []*layout.Log{{Name: "hasty", Configuration: hasty.Config.Encode()}, {Name: "padded", Configuration: padded.Config.Encode()}}
	writeArchiveIndex(t, dir, hasty)
	_, err := f.ExamineSeals(t.Context(), retired, nil)
	wantError(t, err, "the seal of log padded could not be examined")

	writeArchiveIndex(t, dir, padded)
	for range 2 {
		for _, seal := range must(f.ExamineSeals(t.Context(), nil, retired)) {
			if err := f.AddPin(seal.Pin); err != nil || seal.Confirmed != (seal.Name == "padded") {
				t.Fatalf("pinning %+v: %v", seal, err)
			}
		}
	}
	wantError(t, f.AddPin(PinOf(retired[1], hasty.Head())), "shows another final head")
	if err := initText(dir, Options{}, small, small); err != nil {
		t.Fatal(err)
	}
	want := []client.Pin{{Log: hasty.Config.Hash(), Size: hasty.Size(), Root: hasty.Head().Root}, {Log: padded.Config.Hash(), Size: padded.Size(), Root: padded.Head().Root}}
	if got := f.ClientOptions().Pins; !slices.Equal(got, want) {
		t.Errorf("the command's phones have the pins %v, want %v", got, want)
	}
	public := must(ReadPublic(filepath.Join(dir, PublicFile)))
	public.Archive = "https://static.example"
	if got := must(client.ParseBundleOver(nil, encode(public))).Pins; !slices.Equal(got, want) {
		t.Errorf("an app has the pins %v, want %v", got, want)
	}
}
