package move

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// Ending is what the later logs record of a log's end. Each is further than the one before.
type Ending int

// The endings.
const (
	Unended   Ending = iota
	Ended            // they hold its final head
	Abandoned        // a recovery notice sends phones past it
)

// Ending asks some logs that come after one, each once. Each seal hands the records on, so any of them may be the one
// that knows. Beside what those that answered know, it returns the error of any that did not.
func (o Operator) Ending(ctx context.Context, log *layout.Log, later []*layout.Log) (Ending, error) {
	type question struct {
		in     *layout.Log
		label  []byte
		proves Ending
	}
	var questions []question
	for _, in := range later {
		questions = append(questions, question{in, chain.TopicFinal.Label(log.ID()), Ended})
		for target := in; target != nil && target.Name != log.Name; target = o.Layout().Log(target.Predecessor) {
			questions = append(questions, question{in, chain.TopicRecovery.Label(target.ID()), Abandoned})
		}
	}
	found := make([]Ending, len(questions))
	err := host.Each(o.Host, len(questions), len(questions), func(i int) error {
		_, err := o.readOnce(ctx, questions[i].in, questions[i].label)
		if err == nil {
			found[i] = questions[i].proves
		} else if !api.Is(err, api.NotFound) {
			return api.Errorf(api.Unavailable, "log %q did not answer: %v", questions[i].in.Name, err)
		}
		return nil
	})
	ending := Unended
	for _, e := range found {
		ending = max(ending, e)
	}
	return ending, err
}
