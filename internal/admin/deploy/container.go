package deploy

import (
	"fmt"

	"keyferry.example/keyferry/internal/layout"
)

// ContainerLimit returns the limit under which a node has the given memory. A limit counts the
// cache of the node's files too, and a replica reads its data through that, so it needs as much again.
func ContainerLimit(role layout.Role, memory int64) int64 {
	if role == layout.Replica {
		return 2 * memory
	}
	return memory
}

// FitMemory gives a bundle's node the memory that fits a container's limit, whatever the cluster file says.
func (f *Folder) FitMemory(limit int64) error {
	role := f.Credentials().Identity.Role
	if least := ContainerLimit(role, minMemory); limit < least {
		return fmt.Errorf("a memory limit of %d bytes is too little: a %s needs at least %dMiB", limit, role, least>>20)
	}
	f.memory.Store(limit / ContainerLimit(role, 1))
	return nil
}
