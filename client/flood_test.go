package client_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func (d *disk) size() (bytes int) {
	for _, record := range d.records {
		bytes += len(record)
	}
	return bytes
}

func TestAThiefsLargeVersionsLeaveTheOwnersStateSmall(t *testing.T) {
	const versions, most = 560, 29 << 20 // the bound on changes, and the claims of one round
	for name, then := range map[string]func(*phone){
		"in a running log": func(*phone) {},
		"in a sealed log":  func(p *phone) { p.d.migrate() },
	} {
		for _, awaits := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", with a value expected"}[awaits], func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone()
					p.update("alice", "mine")
					if p.monitor(); awaits {
						check(t, p.Expect(ctx, []byte("alice"), []byte("later"), d.now().Add(365*day)))
					}
					value := func(i int) string { return fmt.Sprintf("%0*d", api.MaxValue, i) }
					for i := range versions {
						if d.set("alice", value(i)); i%40 == 0 {
							d.pass(window+time.Hour, 1)
						}
					}
					then(p)
					greatest := 0
					p.disk.saving = func() { greatest = max(greatest, p.disk.size()) }
					report, err := p.Monitor(ctx)
					if check(t, err); greatest > most {
						t.Errorf("the state reached %d MiB", greatest>>20)
					}
					kept := report.Changes[:len(report.Changes)-1]
					if last := report.Changes[len(kept)]; last.Caveat != client.CaveatFlooded || last.Version != 1 || string(last.Label) != "alice" {
						t.Fatalf("the last of %d changes is version %d, with the caveat %q", len(report.Changes), last.Version, last.Caveat)
					}
					for i, change := range kept {
						if string(change.Value) != value(versions-len(kept)+i) {
							t.Fatalf("change %d is not among the thief's latest", i)
						}
					}
					p.restart()
					check(t, second(p.Replace(ctx, report.Owned[0], []byte("revoked"))))
					check(t, p.Acknowledge(ctx, report))
					p.monitor()
				})
			})
		}
	}
}

func TestAnOldReportDoesNotAcknowledgeChangesThatWereDroppedSince(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		flood := func() client.Report {
			for range 390 {
				d.set("alice", string(make([]byte, api.MaxValue)))
			}
			report, err := p.Monitor(ctx)
			check(t, err)
			return report
		}
		old := flood()
		flood()
		check(t, p.Acknowledge(ctx, old))
		report, err := p.Monitor(ctx)
		if check(t, err); report.Changes[len(report.Changes)-1].Caveat != client.CaveatFlooded {
			t.Error("nothing stands for the changes that were dropped")
		}
	})
}
