package replica

import (
	"keyferry.example/keyferry/kt"
)

// reservedReader is the kt.LabelReader and the kt.PrefixReader for one answer about a reserved label.
type reservedReader struct {
	label  *reservedLabel
	record reservedRecord
	size   kt.Size
	vrf    *kt.VRFKey
	prefix kt.PrefixReader
}

func (r *reservedReader) Count() int {
	if len(r.record.value) == 0 || r.record.position.Size() > r.size {
		return 0
	}
	return 1
}

func (r *reservedReader) Position(kt.Version) kt.Position { return r.record.position }

func (r *reservedReader) Commitment(v kt.Version) kt.Hash {
	return kt.Commit(r.record.opening, r.label.name, v, r.record.value)
}

func (r *reservedReader) Value(kt.Version) (kt.Opening, []byte, bool) {
	return r.record.opening, r.record.value, true
}

func (r *reservedReader) Step(v kt.Version) kt.Step {
	if steps := &r.label.steps; uint64(v) < uint64(len(steps)) {
		return steps[v]
	}
	return r.vrf.Step(r.label.name, v)
}

func (r *reservedReader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	missing := r.label.recall(queries, paths)
	if len(missing) == 0 {
		return nil
	}
	read := make([]kt.Path, len(missing))
	asked := make([]kt.PathQuery, len(missing))
	for i, at := range missing {
		asked[i] = queries[at]
	}
	if err := r.prefix.ReadPaths(asked, read); err != nil {
		return err
	}
	for i, at := range missing {
		copyPath(&paths[at], read[i])
	}
	r.label.keep(asked, read)
	return nil
}

func (l *reservedLabel) keep(queries []kt.PathQuery, paths []kt.Path) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.paths == nil || len(l.paths) >= mostReservedPaths {
		l.paths = map[kt.PathQuery]kt.Path{}
	}
	for i, q := range queries {
		l.paths[q] = paths[i]
	}
}

// recall fills in the paths that are known, and returns the indexes of the others.
func (l *reservedLabel) recall(queries []kt.PathQuery, paths []kt.Path) (missing []int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i, q := range queries {
		if path, ok := l.paths[q]; ok {
			copyPath(&paths[i], path)
		} else {
			missing = append(missing, i)
		}
	}
	return missing
}

// copyPath shares no memory, since a prover writes over its paths in its next answer.
func copyPath(to *kt.Path, from kt.Path) {
	from.Siblings = append(to.Siblings[:0], from.Siblings...)
	*to = from
}
