package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt/chain"
)

const (
	publishedLabels = 24
	rowsPerBatch    = 12
	publishPause    = 200 * time.Millisecond
	// One of the published labels is erased this often, and its conflict is then resolved.
	publishedErasurePause = 5 * time.Second
)

// source is an account service's database. It has the latest revision of each published label.
type source [publishedLabels]atomic.Uint64

func (as *accounts) publishedLabel(i int) []byte {
	return fmt.Appendf(nil, "published-%d-%d", as.Seed, i)
}

// row returns one revision of a label. Every other revision has the same value, so a row often changes only the revision.
func (as *accounts) row(i int, revision uint64) publish.Row {
	return publish.Row{Label: as.publishedLabel(i), Value: fmt.Appendf(nil, "key %d", revision*(revision%2)), Revision: revision}
}

// startPublishing has two publishers race through every fault, while their labels are looked up and erased. It returns a function that stops them.
func (as *accounts) startPublishing(ctx context.Context) (stop func()) {
	rows := new(source)
	publisher := func(n uint64) func(context.Context) {
		return func(going context.Context) {
			for random := rand.New(rand.NewPCG(as.Seed, 1<<59+n)); going.Err() == nil; {
				as.publishUntilCrash(going, rows, random)
			}
		}
	}
	return drill.Background(ctx, publisher(0), publisher(1), func(going context.Context) {
		for as.Sleep(going, publishPause) == nil {
			contact, err := client.New(as.options)
			for i := 0; i < publishedLabels && err == nil; i++ {
				err = as.lookup(going, phone.Phone{Client: contact}, &account{label: as.publishedLabel(i)})
			}
		}
	}, func(going context.Context) {
		for i := 0; as.Sleep(going, publishedErasurePause) == nil; i++ {
			_ = as.erase(going, &account{label: as.publishedLabel(i % (publishedLabels / 2))}) // the history has its outcome
		}
	})
}

// publishUntilCrash is one life of a publisher, which ends in the middle of a call.
func (as *accounts) publishUntilCrash(ctx context.Context, rows *source, random *rand.Rand) {
	ctx, crash := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(15*time.Second))))
	defer crash()
	p := &publish.Publisher{Operator: as.Site.Operator, Left: func() []chain.End { return nil }}
	p.Survey(ctx)
	defer drill.Background(ctx, func(going context.Context) { _ = p.Watch(going) })() // it cannot fail
	var conflicts [publishedLabels]publish.Place
	for as.Sleep(ctx, publishPause) == nil {
		batch, records, labels := make([]publish.Row, rowsPerBatch), make([]*check.Record, rowsPerBatch), make([]int, rowsPerBatch)
		for k := range batch {
			i := random.IntN(publishedLabels)
			latest := rows[i].Add(random.Uint64N(3))
			if batch[k] = as.row(i, latest-min(random.Uint64N(6), latest)); batch[k].Revision == latest {
				batch[k].Replaces = conflicts[i]
			}
			labels[k], records[k] = i, as.begin(check.Publish, "publisher", batch[k].Label)
		}
		results, lie := p.Publish(ctx, batch)
		if lie != nil {
			as.Record.Violate("%s: %v", check.Verified, lie)
		}
		for k, result := range results {
			if as.published(records[k], batch[k], result); result.Outcome == publish.Conflict {
				conflicts[labels[k]] = result.Replaces
			}
		}
	}
}

func (as *accounts) published(r *check.Record, row publish.Row, result publish.Result) {
	r.Value, r.Revision, r.Outcome = row.Value, row.Revision, check.Unknown
	if row.Replaces != (publish.Place{}) {
		r.Replaces = row.Replaces.String()
	}
	if result.Outcome == publish.Saved || result.Outcome == publish.Unchanged {
		r.Outcome, r.Log, r.Version = check.OK, result.Log, *result.Version
	}
	as.end(r, nil)
}
