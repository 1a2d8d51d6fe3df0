package deploy

import (
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
)

// InitRehearsal is Init for a throwaway deployment whose log follows those of a live one. It takes only the
// names and configurations of the live logs, and makes its own authority. So neither deployment's nodes can call the other's.
func InitRehearsal(dir string, spec *Spec, live *Folder) error {
	r := newReview(spec)
	if r.check(); r.err() != nil {
		return r.err()
	}
	o := Options{create: true}
	return edit(dir, o, func(d *deployment) error {
		d.secrets.addLogs(spec, o)
		d.manifest = r.manifest(d.secrets)
		var logs []*layout.Log
		for _, l := range live.Layout().Logs {
			logs = append(logs, &layout.Log{
				Name: l.Name, Predecessor: l.Predecessor, Configuration: l.Configuration, PartitionBits: l.PartitionBits,
				Period: l.Period, IdleLease: l.IdleLease,
			})
		}
		d.manifest.Layout.Logs[0].Predecessor = logs[len(logs)-1].Name
		d.manifest.Layout.Logs = append(logs, d.manifest.Layout.Logs...)
		return erasurelog.LinkKeys(live.Dir, dir)
	})
}

// ErasureLogOf is ErasureLog for a rehearsal's folder, which holds a live deployment's records. It takes only their key from that deployment.
func (f *Folder) ErasureLogOf(live *Folder, o operator.Operator) *erasurelog.Log {
	keyed := &Folder{Dir: f.Dir}
	keyed.config.Store(&config{manifest: f.config.Load().manifest, keys: heldKeys{Operator: live.config.Load().keys.Operator}})
	return keyed.ErasureLog(o)
}
