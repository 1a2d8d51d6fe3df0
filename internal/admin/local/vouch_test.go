package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

// restart stops every node, and then does as `keyferry up` does.
func (r *rig) restart(shape local.Shape) error {
	r.must(r.Down(r.Context()))
	again, err := local.Up(r.Context(), r.Dir, shape)
	if err == nil {
		again.Close()
		r.settle()
		r.update()
	}
	return err
}

func TestALogWithNoWitnessRestartsOnlyOnTheOperatorsWord(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Unwitnessed: true})
	if err := r.restart(local.Shape{}); !errors.Is(err, local.ErrUnwitnessed) {
		t.Fatalf("with no word, a restart gave %v", err)
	}
	r.must(r.restart(local.Shape{Vouch: true}))
}

func TestAFolderFromBeforeWitnessesGainsOneOnTheOperatorsWord(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Unwitnessed: true})
	r.must(os.Remove(filepath.Join(r.Dir, "local.version")))
	for range 2 {
		if err := r.restart(local.Shape{}); !errors.Is(err, local.ErrUnwitnessed) {
			t.Fatalf("with no word, a restart gave %v", err)
		}
	}
	r.must(r.restart(local.Shape{Vouch: true}))
	if witnesses := r.Layout().Logs[0].Witnesses; len(witnesses) != 1 {
		t.Fatalf("the log has %d witnesses", len(witnesses))
	}
	r.must(r.restart(local.Shape{}))
}
