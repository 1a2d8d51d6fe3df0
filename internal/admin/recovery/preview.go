package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// Ending is where a recovery would end one log.
type Ending struct {
	Log  string  `json:"log"`
	Size kt.Size `json:"tree_size"` // zero if the log is lost
	Root string  `json:"root"`
	// Labels and Dropped are zero for a log that would not be read. Dropped counts the later heads that some copy has.
	Labels  uint64  `json:"labels"`
	Dropped kt.Size `json:"dropped_heads"`
}

// Preview makes the checks of Fill and changes nothing. It leaves out those that ask the target, unless that is running.
func (r *Recovery) Preview(ctx context.Context, running bool) ([]Ending, error) {
	p, err := r.loadProgress()
	if err != nil {
		return nil, err
	}
	if p.Notice != nil {
		return r.endings(&plan{notice: p.Notice}), r.checkChoices(p.Notice)
	}
	if running {
		if err := r.checkTarget(ctx); err != nil {
			return nil, err
		}
	}
	plan, err := r.plan(ctx)
	defer plan.close()
	if err == nil && running {
		err = r.checkUnfilled(ctx, plan)
	}
	if err != nil {
		return nil, err
	}
	return r.endings(plan), nil
}

// checkUnfilled is commitTo without its write.
func (r *Recovery) checkUnfilled(ctx context.Context, plan *plan) error {
	heads, err := plan.heads()
	if err != nil {
		return err
	}
	switch recorded, err := r.Read(ctx, r.Target.Name, topicFilling.Label(r.Target.ID())); {
	case api.Is(err, api.NotFound):
		return nil
	case err == nil && !bytes.Equal(recorded, heads):
		return r.errOtherHeads()
	default:
		return err
	}
}

func (r *Recovery) endings(p *plan) (endings []Ending) {
	for _, log := range r.earlier() {
		end, _ := p.notice.End(log.ID())
		e := Ending{Log: log.Name, Size: end.Size, Root: fmt.Sprintf("%x", end.Root)}
		if i := slices.IndexFunc(p.sources, func(s *source) bool { return s.log == log }); i >= 0 {
			e.Labels, e.Dropped = p.sources[i].labels, p.sources[i].survivors[0].Head().Size()-end.Size
		}
		endings = append(endings, e)
	}
	return endings
}
