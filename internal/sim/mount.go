package sim

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
)

// mountWatch is how often a node looks at its folder's path, even if it has nothing to write.
const mountWatch = 500 * time.Millisecond

// mountPoint is a path, whose every name is resolved on the disk that is there now.
type mountPoint struct{ host.Disk }

// RestartUnmounted starts the last program on the bare mount point of the machine's volume, which is the disk bare.
// The process may run or have ended when mount is called, and later ones get the volume.
func (m *Machine) RestartUnmounted(bare *Disk) (mount func()) {
	m.Kill()
	volume, program := m.Disk, m.program
	m.Disk = bare
	var path *mountPoint
	m.Start(func(ctx context.Context, env *role.Env) error {
		if m.Disk == volume {
			return program(ctx, env)
		}
		own := &mountPoint{env.Disk}
		path, env.Disk = own, host.Tether(own, func() error {
			if m.Disk == volume {
				return &fs.PathError{Op: "use", Path: m.Name, Err: host.ErrMoved}
			}
			return nil
		})
		return host.All(ctx, env.Host, func(ctx context.Context) error { return program(ctx, env) }, func(ctx context.Context) error {
			for host.Sleep(ctx, env.Host, mountWatch) == nil {
				if _, err := env.Disk.List(); errors.Is(err, host.ErrMoved) {
					return err
				}
			}
			return nil
		})
	})
	return func() {
		m.Disk, m.program = volume, program
		if m.Up() && path != nil {
			path.Disk, m.covered = volume.mount, bare
		}
	}
}
