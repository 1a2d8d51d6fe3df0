package erasures

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// Nobody reads the record meanwhile, and no keeper restarts.
func TestARecordOutlivesDamageToEachCopyInTurn(t *testing.T) {
	for name, damage := range map[string]func(*sim.Disk){
		"its line":            func(d *sim.Disk) { d.FlipBit(FileName, 80) },
		"the line feed ahead": func(d *sim.Disk) { d.FlipBit(FileName, 6) },
		"an unreadable page":  func(d *sim.Disk) { d.Rot(FileName, 5) },
		"a shortened file": func(d *sim.Disk) {
			if file, err := d.Open(FileName); err != nil || file.Truncate(20) != nil {
				t.Error("the file was not shortened")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startKeepers(t)
			send(t, w, "record", "a")
			w.Sleep(time.Minute)
			for _, n := range Keepers(w.Layout) {
				disk := w.Machine(n.Name).Disk
				damage(disk)
				if w.Sleep(time.Minute); name != "an unreadable page" && Check(disk) != nil { // no write mends a simulated page
					t.Errorf("%s has not mended its file", n.Name)
				}
			}
			wantRecords(t, w, "abfc12345", "[record]")
		})
	}
}

func TestAScrubOverwritesNoLineThatItCannotReplace(t *testing.T) {
	w := startKeepers(t)
	send(t, w, "record", "a")
	w.Sleep(time.Minute)
	for _, n := range Keepers(w.Layout) {
		w.Machine(n.Name).Disk.FlipBit(FileName, 80)
	}
	disk := w.Machine("a").Disk
	damaged := disk.Snapshot()[FileName]
	if w.Sleep(5 * time.Minute); !bytes.Equal(disk.Snapshot()[FileName], damaged) {
		t.Fatal("the last trace of the record has gone")
	}
	disk.FlipBit(FileName, 80) // as when a fault in reading passes
	w.Sleep(2 * time.Minute)
	wantRecords(t, w, "abfc12345", "[record]")
}
