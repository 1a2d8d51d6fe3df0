package retire

import (
	"context"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt/receipt"
)

// BenchmarkLayouts compares the journal with a file that has a slot for each device, which would
// need no sorting afterwards. Both take the first statements of a wave, in a cohort of -devices.
func BenchmarkLayouts(b *testing.B) {
	const statements = 1 << 18
	wave := func(b *testing.B, add func(mark) error) {
		check(b, host.Each(host.OS{}, statements, phonesAtOnce, func(i int) error {
			return add(newMark(scatter(i, *benchDevices), receipt.Signature{1}))
		}))
		b.ReportMetric(statements/b.Elapsed().Seconds(), "statements/s")
	}
	b.Run("journal", func(b *testing.B) {
		disk := host.Dir(b.TempDir())
		check(b, createJournal(disk, "j"))
		j, err := openJournal(host.OS{}, disk, "j", uint32(*benchDevices))
		check(b, err)
		defer j.file.Close()
		wave(b, func(m mark) error { return j.add(context.Background(), m) })
	})
	b.Run("slots", func(b *testing.B) {
		file, err := host.Dir(b.TempDir()).Create("s")
		check(b, err)
		defer file.Close()
		check(b, file.Truncate(int64(*benchDevices)*int64(markSize)))
		rounds := host.NewRounds(host.OS{}, func(marks []mark) (struct{}, error) {
			for _, m := range marks {
				if _, err := file.WriteAt(m[:], int64(m.index())*int64(markSize)); err != nil {
					return struct{}{}, err
				}
			}
			return struct{}{}, file.Sync()
		})
		wave(b, func(m mark) error {
			_, _, err := rounds.Join(context.Background(), m, host.Forever)
			return err
		})
	})
}
