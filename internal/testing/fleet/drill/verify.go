package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/kt/archive"
)

// proofPatience is how long a log may take to prove one head, once the run is over.
const proofPatience = time.Minute

// verify runs the independent check on the finished history, and adds its violations to the run's.
func (s *Session) verify(ctx context.Context, setup measure.Setup) error {
	file, err := os.Open(s.History)
	if err != nil {
		return err
	}
	defer file.Close()
	checker := check.New(check.Options{Logs: s.Site.Logs(), Coverage: coverage(setup)})
	if err := checker.Read(filepath.Base(s.History), file); err != nil {
		return err
	}
	var logs []check.Public
	for _, log := range s.Site.Layout().Logs {
		urls := layout.URLs(log.Replicas())
		first := s.Shard.Index % len(urls) // which gets all of this shard's questions
		logs = append(logs, check.Public{Configuration: log.Configuration, URLs: slices.Concat(urls[first:], urls[:first])})
	}
	unproven := checker.Prove(ctx, s.Site.Options().Transport, logs, proofPatience)
	if checker.Retired() {
		files := archive.FS(os.DirFS(filepath.Join(s.Dir, deploy.ArchiveDir)))
		unproven = errors.Join(unproven, checker.ProveArchive(ctx, files, logs[0]))
	}
	result, undecided := checker.Finish()
	s.Say("the independent check: %s", result.Summary())
	s.Record.Note(func(run *measure.Run) {
		run.Violations += result.Violations
		run.Examples = append(result.Examples, run.Examples...)
	})
	return errors.Join(unproven, undecided)
}

func coverage(setup measure.Setup) check.Coverage {
	switch {
	case setup.Drill == "replay":
		return check.Ever
	case setup.Shards > 1:
		return check.OwnLabels
	}
	return check.SinceStart
}
