package deploy

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// carryFormerWitnesses sets FormerWitnesses in each log that can still sign. Before is nil for a new cluster.
func carryFormerWitnesses(before, after *layout.Cluster) {
	for _, was := range cmp.Or(before, new(layout.Cluster)).Logs {
		log := after.Log(was.Name)
		if log == nil || len(log.Sequencers) == 0 {
			continue
		}
		log.FormerWitnesses = slices.Clip(was.FormerWitnesses)
		if names := layout.Names(was.Witnesses); len(names) > 0 && !slices.Equal(names, layout.Names(log.Witnesses)) {
			log.FormerWitnesses = append(log.FormerWitnesses, names)
		}
	}
}

func removesWitness(before, after *layout.Log) bool {
	return slices.ContainsFunc(before.Witnesses, func(w *layout.Node) bool { return !slices.Contains(layout.Names(after.Witnesses), w.Name) })
}

// formerFolders returns manifest.FormerFolders for the revision after one.
func formerFolders(before, next *manifest) map[string][]string {
	all := map[string][]string{}
	for name, now := range next.Resources {
		former := slices.DeleteFunc(append(slices.Clone(before.FormerFolders[name]), before.Resources[name].secondFolder()), func(folder string) bool {
			return folder == "" || folder == now.secondFolder()
		})
		if len(former) > 0 {
			all[name] = former
		}
	}
	return all
}

func (r Resources) secondFolder() string { return cmp.Or(r.Overflow, r.MirrorData) }

// FormerFolders returns a node's earlier settings of overflow or mirror_data.
func (f *Folder) FormerFolders(node string) []string { return f.config.Load().FormerFolders[node] }
