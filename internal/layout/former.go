package layout

import "slices"

// Servers names the replicas and the lookup servers, which are the nodes that answer a log's lookups.
func (l *Log) Servers() []string { return Names(slices.Concat(l.Replicas(), l.Lookups)) }

// Remember sets the FormerServers of a log that is being made, from the names of all that may still answer for it.
func (l *Log) Remember(mayAnswer []string) {
	listed := map[string]bool{}
	for _, name := range l.Servers() {
		listed[name] = true
	}
	l.FormerServers = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(mayAnswer))), func(name string) bool { return listed[name] })
}
