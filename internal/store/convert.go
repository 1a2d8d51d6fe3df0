package store

import (
	"context"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func convertAll(h host.Host, disk host.Disk, config Config, names []string) ([]string, error) {
	return names, nil
}
func isUnconverted(p epoch.Partition, names []string) bool { return false }
func (s *shelf) openUnconverted(p epoch.Partition, names []string) (*content, error) {
	panic("unconverted")
}
func (r *repair) downloadOld(ctx context.Context, donor string, to *shelf) error {
	panic("unconverted")
}
func refuseOldCopies(mux *rpc.Mux) {}

func (r *repair) oldLengthAt(ctx context.Context, donor string, p epoch.Partition) (int64, error) {
	panic("unconverted")
}
