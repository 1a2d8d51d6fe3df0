package operator

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// Ending is what the later logs record of a log's end. Each outranks the one before.
type Ending int

// The endings.
const (
	Unended   Ending = iota
	Abandoned        // a recovery notice sends phones past it
	Ended            // they hold its final head, so it can have a receipt even after such a notice
)

// Unsealed is the trouble and the way on for a log that has Ended, although its own nodes lack the seal.
const Unsealed = "a later log records its seal, so its disks are from before that, and hold keys that have since been replaced. " +
	"Stop its nodes, take its sequencers out of the cluster file, and give its replicas sealed copies, as with `keyferry backup unpack --replica`. " +
	"If there is none, take its cells out too, with `keyferry init --lost`"

// Ending asks some logs that come after one, each once. Each seal hands the records on, so any of them may be the one
// that knows. Beside what those that answered know, it returns the error of any that did not.
func (o Operator) Ending(ctx context.Context, log *layout.Log, later []*layout.Log) (Ending, error) {
	found := make([]Ending, len(later)+1)
	err := host.Each(o.Host, len(later), len(later), func(i int) (err error) {
		found[i], err = o.endingIn(ctx, log, later[i])
		return err
	})
	return slices.Max(found), err
}

func (o Operator) endingIn(ctx context.Context, log, in *layout.Log) (Ending, error) {
	labels := [][]byte{chain.TopicFinal.Label(log.ID())}
	for target := in; target != nil && target.Name != log.Name; target = o.Layout().Log(target.Predecessor) {
		labels = append(labels, chain.TopicRecovery.Label(target.ID()))
	}
	for i, label := range labels {
		switch _, err := o.readOnce(ctx, in, label); {
		case err == nil && i == 0:
			return Ended, nil
		case err == nil:
			return Abandoned, nil
		case !api.Is(err, api.NotFound):
			return Unended, api.Errorf(api.Unavailable, "log %q did not answer: %v", in.Name, err)
		}
	}
	return Unended, nil
}
