package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger shows Raft's running commentary only to those who ask for debugging.
// Raft logs no command's content.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
