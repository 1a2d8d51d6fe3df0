package receipt_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"keyferry.example/keyferry/kt/receipt"
)

// partial is the story's receipt if cohort "awake" is excepted, and only some rows closed.
func (s *story) partial(closed [][]byte) *receipt.Receipt {
	r := s.receipt()
	r.Outcomes[0] = receipt.Outcome{
		Exception: receipt.Except(s.operator, r.Log, r.Cohorts[0], "lost"),
		Closed:    uint32(len(closed)), Statements: root(closed, receipt.SignedRow),
	}
	return r
}

func (s *story) publishPartial(r *receipt.Receipt, closed [][]byte) fstest.MapFS {
	files, keys := s.publish(&r.Enrolment, r), []byte(receipt.CohortMagic)
	for _, row := range s.awake {
		keys = append(keys, row[:receipt.KeyRow]...)
	}
	files[receipt.CohortFile(0)].Data = keys
	files[receipt.ClosedFile(0)] = &fstest.MapFile{Data: append([]byte(receipt.CohortMagic), bytes.Join(closed, nil)...)}
	return files
}

func TestCountOfAnExceptedCohortCannotBeInflated(t *testing.T) {
	a := newStory().awake
	for name, c := range map[string]struct {
		closed [][]byte
		more   uint32
		want   string
	}{
		"honest":                     {[][]byte{a[0], a[2], a[4]}, 0, ""},
		"a count without statements": {a[:2], 1, "cut short"},
		"everyone":                   {a, 0, "malformed"},
		"one device twice":           {[][]byte{a[1], a[1]}, 0, "repeats a device"},
		"a stranger":                 {[][]byte{newStory().row(newKey(99), newStory().final)}, 0, "not in the roster"},
		"another's signature":        {[][]byte{slices.Concat(a[0][:32], a[1][32:])}, 0, "not its device's statement"},
	} {
		s := newStory()
		r := s.partial(c.closed)
		r.Outcomes[0].Closed += c.more
		recorded, err := receipt.Verify(s.publishPartial(r, c.closed), s.configs(), nil)
		if c.want == "" && (err != nil || recorded.Closed(0) != 3) {
			t.Errorf("%s: %v", name, err)
		} else if c.want != "" && (!errors.Is(err, receipt.ErrInvalid) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestDeviceOfAnExceptedCohortChecksThatItIsCounted(t *testing.T) {
	s := newStory()
	closed := s.awake[2:4]
	r := s.partial(closed)
	summary, err := receipt.ParseRecord(r.Record())
	if err != nil || summary.Settles(r.Enrolment.Encode(), s.final) != nil {
		t.Fatal("the summary does not settle its own list:", err)
	}
	m, statement := membership("awake", s.awake, 3), membership("awake", closed, 1)
	m.Partial, m.Rank, m.InStatements = true, 1, statement.InStatements
	device, answer := receipt.DeviceKey(s.awake[3]), m.Append(r.Extracts()[0])
	if got, err := summary.Standing(device, answer); err != nil || !slices.Equal(got, []receipt.Standing{{Log: r.Log, Cohort: "awake"}}) {
		t.Fatalf("got %v, %v", got, err)
	}
	// The last is from a device that did sign, but that the receipt leaves out.
	late := membership("awake", s.awake, 4)
	late.Partial, late.Rank, late.InStatements = true, 1, statement.InStatements
	if _, err := summary.Standing(receipt.DeviceKey(s.awake[4]), late.Append(r.Extracts()[0])); !errors.Is(err, receipt.ErrInvalid) {
		t.Errorf("a device that is not counted: %v", err)
	}
	for at := range answer {
		answer[at] ^= 1
		if _, err := summary.Standing(device, answer); !errors.Is(err, receipt.ErrInvalid) {
			t.Fatalf("byte %d: %v", at, err)
		}
		answer[at] ^= 1
	}
	r.Cohorts[1].Devices++
	if summary.Settles(r.Enrolment.Encode(), s.final) == nil {
		t.Error("the summary settles another list")
	}
}
