package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
)

// A store that cannot be resharded while it is open is re-cut by its repair. That goes in steps,
// and each ends in a whole store: the replica drops what others vouch for, and
// gains what it lacks. Between steps it changes nothing, so it is as good a copy as if it had been stopped.

// present returns the range of the partitions that the folder has anything of.
func (s *Salvage) present(names []string) (r epoch.Range) {
	if s.Cursor().Epochs > 0 {
		r = s.held
	}
	return r.Span(rangeOfFiles(s.bits, names))
}

func rangeOfFiles(bits epoch.Bits, names []string) (r epoch.Range) {
	for p := range bits.All().End {
		if len(PartitionFiles(p, names)) > 0 {
			r = r.Span(p.Range())
		}
	}
	return r
}

// step takes the folder one store nearer to the partitions that the replica is given.
func (r *repair) step(ctx context.Context) error {
	names, err := ownFiles(r.disk)
	if err != nil {
		return err
	}
	have, given := r.present(names), r.Salvage.config.Range
	if r.held != given && r.isUnstarted(names) {
		return r.startAgain()
	}
	if have.Len() == 0 || given.Covers(have) {
		return r.run(ctx, given)
	}
	cell := r.donors.survey(ctx, layout.Names(r.Cell.Replicas))
	dropped, waits := r.handOver(ctx, have, names, cell)
	switch all := have.Span(given); {
	case dropped, isDiskError(waits): // which comes first, since the room may be needed
		return waits
	case all != have && all == wantedBeside(have, given):
		if err := r.run(ctx, all); err != nil {
			return fmt.Errorf("%w; %w", err, waits)
		}
		return nil
	}
	// Those who hand partitions to this replica may have come further, and be waiting for it in turn.
	for _, s := range cell {
		if s.held.Intersect(r.keeps).Len() > 0 {
			r.owed = max(r.owed, s.epochs)
		}
	}
	if r.owed > r.Cursor().Epochs || have != r.held || !r.isWhole() {
		return r.run(ctx, have)
	}
	return waits
}

// isUnstarted reports whether the folder has no more of its log than a first epoch that wrote nothing. No peer need have a
// head to copy then, since the first may be waiting for this replica's vote.
func (s *Salvage) isUnstarted(names []string) bool {
	first := s.journal.Last
	return rangeOfFiles(s.bits, names).Len() == 0 && !slices.Contains(names, LogFile) && s.Cursor().Heads == 0 && (first == nil || first.IsEmpty())
}

// startAgain gives an unstarted store its new range. An epoch that wrote nothing is the same for every range.
func (s *Salvage) startAgain() error {
	if first := s.journal.Last; first != nil {
		both := s.held.Span(s.config.Range) // so it fits either manifest
		if err := journal.Restart(s.disk, nil, []epoch.Epoch{{Header: first.Header, Range: both, Slices: make([]epoch.Slice, both.Len())}}); err != nil {
			return err
		}
	}
	return writeManifest(s.disk, s.config)
}

// isWhole reports whether the folder passes its check as a store, and has failed none since.
func (r *repair) isWhole() bool {
	if r.whole == nil {
		report, err := Check(r.host, r.disk, r.config.hashers(r.Head(), r.config.Workers))
		if r.whole = new(err == nil); *r.whole {
			r.checked.Store(&report.usage)
		}
	}
	if *r.whole && r.doubted.Load() {
		r.whole = new(false)
	}
	return *r.whole
}

// gains returns the partitions that the folder has nothing of yet, if it holds a store of others.
func (r *repair) gains() (partitions []epoch.Partition) {
	for p := r.config.Range.First; p < r.config.Range.End; p++ {
		if !r.held.Contains(p) && r.sizes[r.index(p)] == 0 && r.Cursor().Epochs > 0 {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// abandonGains gives back the room that an attempt took, if that was not enough, so that the change can be taken back.
// Those copies are in no store, so nobody has counted on them, and each stays unless a donor has just found its own sound.
func (r *repair) abandonGains(ctx context.Context) error {
	if r.wanted == 0 || len(r.gained) == 0 {
		return nil
	}
	names, err := ownFiles(r.disk)
	if err != nil {
		return err
	}
	var copies []claim
	for _, p := range r.gained {
		if len(PartitionFiles(p, names)) == 0 {
			continue
		}
		least, err := r.sizeOfCopy(p, names)
		if err != nil {
			return err
		}
		copies = append(copies, claim{part: p.Range(), least: least})
	}
	var files []string
	for _, c := range r.confirmedElsewhere(ctx, copies) {
		files = append(files, PartitionFiles(c.part.First, names)...)
	}
	length, err := lengthOf(r.disk, files)
	if err != nil {
		return err
	}
	r.wanted += length
	return remove(r.disk, files...)
}

// confirmedElsewhere returns those of some copies, of one partition each, that a donor confirms.
func (r *repair) confirmedElsewhere(ctx context.Context, copies []claim) (confirmed []claim) {
	own := historyOf(r.Head(), r.Cursor(), r.Chain())
	for _, donor := range r.donors.survey(ctx, r.peers()) {
		var claims []claim
		for _, c := range copies {
			if donor.has(c.part, c.least) && !slices.Contains(confirmed, c) {
				claims = append(claims, claim{donor, c.part, c.least})
			}
		}
		for _, run := range joinClaims(claims) {
			if r.ask(ctx, confirmCall, own, run, longestVouch) == nil {
				confirmed = append(confirmed, slices.DeleteFunc(slices.Clone(copies), func(c claim) bool { return !run.part.Covers(c.part) })...)
			}
		}
	}
	return confirmed
}

// journalIsInTheWay reports whether a gain has lacked room beside a journal whose changes are not yet saved. A replica
// that has partitions to drop leaves that room for the drop.
func (r *repair) journalIsInTheWay() bool {
	given := r.Salvage.config.Range
	return r.wanted > 0 && r.held.Len() > 0 && given != r.held && given.Covers(r.held) && r.journal.Start() < r.Cursor().Heads
}

// emptyJournal is a step that gives the journal's room to the gains. It takes nothing from others, so it ends at the
// store's own head, and that stays whole throughout. If it cannot be made, the gain goes on waiting for its own reason.
func (r *repair) emptyJournal(ctx context.Context, waits error) error {
	own := &repair{Salvage: r.Salvage, copier: copier{Sources: Sources{VerifyHead: r.VerifyHead}, donors: r.donors, folder: r.Salvage}, config: r.config}
	own.config.Range = r.held
	defer func(wanted int64) { r.wanted = wanted }(r.wanted)
	r.wanted = 0
	err := own.needRoomToSweep()
	if err == nil {
		err = own.gather(ctx)
	}
	if err == nil {
		return own.finish(ctx)
	}
	if err = errors.Join(err, own.dropLog()); isDiskError(err) {
		return err
	}
	return waits
}

// gainsFirst puts last the pieces of the store that is here, and returns where they start. It stays whole until they change.
func (r *repair) gainsFirst(pieces []epoch.Range) (ordered []epoch.Range, own int) {
	gained := slices.DeleteFunc(slices.Clone(pieces), r.held.Covers)
	return append(gained, slices.DeleteFunc(pieces, func(piece epoch.Range) bool { return !r.held.Covers(piece) })...), len(gained)
}

// needRoomToSweep leaves a store that is being re-cut as it is, unless there is room for what only its journal has.
func (r *repair) needRoomToSweep() error {
	if r.held == r.Salvage.config.Range && !r.isWide() {
		return nil
	}
	s, err := openReadOnly(r.host, r.disk, r.config.Workers, nil)
	if err != nil {
		return nil //nolint:nilerr // there is no store to spoil
	}
	defer s.Close()
	return r.needRoom(s.changeBytes())
}
