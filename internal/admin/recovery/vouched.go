package recovery

import (
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// Vouch records that a log went on from a head by the operator's word.
type Vouch struct {
	Log  kt.Hash      `json:"log"`
	Size kt.Size      `json:"tree_size"`
	Time kt.Timestamp `json:"timestamp_ms"` // of that head
}

// checkVouches doubts the keepers of a log that was vouched for. If it had been restored, only operators' folders have the erasures that it lost.
// A trial cluster has just one such folder.
func (r *Recovery) checkVouches(p *plan) error {
	if r.Gathered || r.Unwitnessed || r.Stopped != nil || len(p.sources) == 0 {
		return nil
	}
	for _, v := range r.ErasureLog.Vouches() {
		log := r.Layout().LogWithID(v.Log)
		if log != nil && (slices.Contains(p.abandoned, log.Name) || slices.ContainsFunc(p.sources, func(s *source) bool { return s.log.Name == log.Name })) {
			return api.Errorf(api.Invalid, "an operator vouched for log %q at head %d, of %s. If it had been restored, its nodes have forgotten the erasures made between that head and the restore. "+
				"Copy every operator's erasures/ into this folder's, and say --erasures-gathered", log.Name, v.Size, time.UnixMilli(int64(v.Time)).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
