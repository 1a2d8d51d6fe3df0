package read

import (
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

// ProveAbsent sets the Absence of those searches whose labels have no version at a size that v has
// reached. No record holds that step, and evaluating many together is several times cheaper than leaving
// each to its own answer. The step is right whatever the answer turns out to need.
func (r *Path) ProveAbsent(searches []*query.Query, v *follow.View, size kt.Size, yield func()) {
	defer r.contain(new(error)) // each answer then evaluates its own
	var (
		absent []*query.Query
		labels []kt.LabelVersions
		first  = []kt.Version{0}
	)
	for _, q := range searches {
		if r.holdings.IsAbsent(v, q.Hash, size) {
			absent, labels = append(absent, q), append(labels, kt.LabelVersions{Label: q.Label, Versions: first})
		}
		yield()
	}
	for i, steps := range r.holdings.VRF().StepsForAll(labels, yield) {
		absent[i].Absence = &steps[0]
	}
}
