package recovery

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestALogThatCannotHoldTheLabelsIsNotFilled(t *testing.T) {
	r := &Recovery{Target: &layout.Log{Name: "new", PartitionBits: 1}}
	for labels, fits := range map[uint64]bool{protocol.MostVersions: true, 2 * protocol.MostVersions: false} {
		s := &source{log: &layout.Log{Name: "old"}, findings: findings{labels: labels}}
		if err := r.checkFits(t.Context(), &plan{sources: []*source{s}}); fits != (err == nil) || !fits && !strings.Contains(err.Error(), "partition_bits") {
			t.Errorf("%d labels gave %v", labels, err)
		}
	}
}
