package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/kt"
)

// Ending is where a recovery would end one log.
type Ending struct {
	Log  string  `json:"log"`
	Size kt.Size `json:"tree_size"` // zero if the log is lost
	Root string  `json:"root"`
	// The rest are zero for a log that would not be read. Dropped counts the later heads that a copy or a witness has.
	Time    time.Time `json:"time,omitzero"`
	Labels  uint64    `json:"labels"`
	Dropped kt.Size   `json:"dropped_heads"`
	Copies  []string  `json:"copies,omitempty"`
}

// Preview makes the checks of Fill and changes nothing. It leaves out those that ask the target, unless that is running.
func (r *Recovery) Preview(ctx context.Context, running bool) (ends []Ending, _ error) {
	_, p, err := r.prepare(ctx, running)
	defer p.close()
	if err != nil {
		return nil, err
	}
	for _, log := range r.earlier() {
		end, _ := p.notice.End(log.ID())
		e := Ending{Log: log.Name, Size: end.Size, Root: fmt.Sprintf("%x", end.Root)}
		if s := p.source(log.Name); s != nil && end.Size > 0 && slices.ContainsFunc(s.survivors, s.reaches) {
			e.Time, e.Labels, e.Dropped = s.reaching().timeOf(end.Size.Last()).UTC(), s.labels, r.lookBeyond(ctx, s).heads
			for _, v := range s.survivors {
				e.Copies = append(e.Copies, v.name)
			}
		}
		ends = append(ends, e)
	}
	return ends, nil
}
