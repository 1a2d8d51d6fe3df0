package host

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestUsableMemoryIsTheLesserOfTheMachinesAndTheGroups(t *testing.T) {
	const machine = 64 << 30
	for _, c := range []struct {
		limit uint64
		err   error
		want  int64
	}{{4 << 30, nil, 4 << 30}, {128 << 30, nil, machine}, {math.MaxUint64, nil, machine}, {0, memlimit.ErrNoLimit, machine}} {
		if got := usable(machine, func() (uint64, error) { return c.limit, c.err }); got != c.want {
			t.Errorf("with a limit of %d (%v): %d, want %d", c.limit, c.err, got, c.want)
		}
	}
}
