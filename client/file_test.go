package client_test

import (
	"errors"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/client"
)

func TestAClosedFileCannotUndoItsSuccessorsSaves(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	openAndSave := func(key string) *client.File {
		f, err := client.OpenFile(path)
		check(t, err)
		check(t, errors.Join(f.Save([]client.Record{{Key: key, Value: []byte("value")}}), f.Close()))
		return f
	}
	first := openAndSave("first")
	openAndSave("second")
	if err := first.Save([]client.Record{{Key: "late", Value: []byte("value")}}); !errors.Is(err, client.ErrState) {
		t.Errorf("a save after Close gave %v", err)
	}
	if records, _ := openAndSave("third").Load(); len(records) != 3 || records[1].Key != "second" {
		t.Errorf("the file holds %q", records)
	}
}
