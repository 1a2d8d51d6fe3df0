package deploy

import (
	"cmp"
	"slices"
)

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
