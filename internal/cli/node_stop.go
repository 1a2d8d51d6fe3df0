package cli

import (
	"context"
	"log/slog"
	"time"
)

// stopLimit leaves a second of the promised 20 for the process to end.
const stopLimit = 19 * time.Second

// stopWithin returns when run does, or a limit after ctx has ended. The process must then exit. A long repair or a hung disk may
// heed no context, and a node's files survive a kill anywhere.
func stopWithin(ctx context.Context, limit time.Duration, logger *slog.Logger, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(limit):
		logger.Warn("leaving unfinished work to the next start")
		return nil
	}
}
