package receipt

import (
	"io/fs"
	"math/rand/v2"
	"testing"
	"testing/fstest"
)

// unseekable hides every method of a file but those of fs.File.
type unseekable struct{ fs.FS }

func (u unseekable) Open(name string) (fs.File, error) {
	file, err := u.FS.Open(name)
	return struct{ fs.File }{file}, err
}

// The many cohorts of the last seeds leave each so few rows at a time that its file is opened again and again.
func TestCountAgreesWithASet(t *testing.T) {
	for seed := range uint64(40) {
		random, r, files := rand.New(rand.NewPCG(seed, 0)), new(Receipt), fstest.MapFS{}
		enrolled, closed := map[int]bool{}, map[int]bool{}
		cohorts := 1 + random.IntN(5)
		if seed >= 38 {
			cohorts = MaxCohorts
		}
		for i := range cohorts {
			c, o, kind := Cohort{}, Outcome{}, random.IntN(3)
			if kind > 0 {
				o.Exception = new(Exception)
			}
			roster, statements := []byte(CohortMagic), []byte(CohortMagic)
			for device := random.IntN(9); device < 200; device += 1 + random.IntN(9) {
				key := DeviceKey{byte(device)}
				c.Devices, enrolled[device], roster = c.Devices+1, true, append(roster, key[:]...)
				if kind == 0 {
					closed[device], roster = true, append(roster, make([]byte, len(Signature{}))...)
				} else if kind == 1 && device%3 == 0 {
					closed[device], o.Closed = true, o.Closed+1
					statements = append(append(statements, key[:]...), make([]byte, len(Signature{}))...)
				}
			}
			r.Cohorts, r.Outcomes = append(r.Cohorts, c), append(r.Outcomes, o)
			files[CohortFile(i)], files[ClosedFile(i)] = &fstest.MapFile{Data: roster}, &fstest.MapFile{Data: statements}
		}
		got, err := r.Count([]fs.FS{files, unseekable{files}}[seed%2])
		if want := (Count{uint64(len(enrolled)), uint64(len(closed))}); err != nil || got != want {
			t.Errorf("seed %d: counted %+v, not %+v: %v", seed, got, want, err)
		}
	}
}
