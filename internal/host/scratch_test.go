package host

import (
	"errors"
	"os"
	"testing"
)

func TestAScratchFileIsFreedWithItsLastNameAndHandle(t *testing.T) {
	for how, unname := range map[string]func(*Scratch) error{
		"removed": func(s *Scratch) error { return s.Remove("a") },
		"created again": func(s *Scratch) error {
			_, err := s.Create("a")
			return err
		},
		"renamed over": func(s *Scratch) error {
			_, err := s.Create("b")
			return errors.Join(err, s.Rename("b", "a"))
		},
	} {
		folder := t.TempDir()
		s := Dir(folder).NewScratch()
		defer s.Close()
		writer, err := s.Create("a")
		if err != nil {
			t.Fatal(err)
		}
		_, errWrite := writer.WriteAt([]byte("x"), 0)
		errClose := errors.Join(writer.Close(), writer.Close())
		reader, errOpen := s.Open("a")
		if err := errors.Join(errWrite, errClose, errOpen, s.Rename("a", "a"), unname(s)); err != nil {
			t.Fatal(err)
		}
		if size, err := reader.Size(); size != 1 || err != nil {
			t.Errorf("%s, an open file has %d bytes (%v)", how, size, err)
		}
		reader.Close()
		if _, err := reader.Size(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("%s and closed, the file still takes room (%v)", how, err)
		}
		if entries, _ := os.ReadDir(folder); len(entries) > 0 {
			t.Errorf("%s has a name", entries[0].Name())
		}
	}
}
