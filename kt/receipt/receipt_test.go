package receipt_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
)

func TestHonestReceiptVerifies(t *testing.T) {
	s := newStory()
	var done, total uint64
	recorded, err := receipt.Verify(s.tell(), s.configs(), func(d, t uint64) { done, total = d, t })
	if err != nil {
		t.Fatal(err)
	}
	if recorded.In != s.next.Config.Hash() || recorded.Head.Root != s.next.Head().Root || done != 7 || total != 7 {
		t.Errorf("recorded in %x at %d, after %d of %d rows", recorded.In, recorded.Head.Size, done, total)
	}
	if _, err := receipt.Verify(newStory().tell(), s.configs()[:1], nil); !errors.Is(err, receipt.ErrUnknownLog) {
		t.Errorf("without the successor's configuration: %v", err)
	}
}

func TestAReceiptMayHaveAnotherSignatureOfTheRecordedHead(t *testing.T) {
	s := newStory()
	r := s.receipt()
	s.final.Signature = append([]byte{^r.Final.Signature[0]}, r.Final.Signature[1:]...) // the record's is not what proves the seal
	if _, err := receipt.Verify(s.publish(&r.Enrolment, r), s.configs(), nil); err != nil {
		t.Error(err)
	}
}

func TestEveryChangedFieldIsNoticed(t *testing.T) {
	s := newStory()
	files := s.tell()
	refused := func(what string) {
		t.Helper()
		_, err := receipt.Verify(files, s.configs(), nil)
		if !errors.Is(err, receipt.ErrInvalid) && !errors.Is(err, receipt.ErrUnknownLog) && !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	for _, name := range []string{receipt.ReceiptFile, receipt.ProofsFile, receipt.CohortFile(0), receipt.CohortFile(1)} {
		file := files[name]
		whole := file.Data
		for at := range whole {
			if at > 8 && at%23 != 0 && name != receipt.ReceiptFile {
				continue // no field of a row is so short, and package kt changes every field of a proof
			}
			whole[at] ^= 1
			refused(fmt.Sprintf("%s, byte %d", name, at))
			whole[at] ^= 1
		}
		for _, file.Data = range [][]byte{nil, whole[:len(whole)-1], whole[:len(whole)-32], slices.Concat(whole, []byte{0}), slices.Concat(whole, whole[5:])} {
			refused(fmt.Sprintf("%s at %d bytes", name, len(file.Data)))
		}
		delete(files, name)
		refused("without " + name)
		file.Data, files[name] = whole, file
	}
}

// In each story the operator and the new log work together, so every commitment and proof is in order.
func TestLyingOperatorIsCaught(t *testing.T) {
	amended := func(amend func(*story, *receipt.Receipt)) func(*story) fstest.MapFS {
		return func(s *story) fstest.MapFS {
			r := s.receipt()
			amend(s, r)
			return s.publish(&s.receipt().Enrolment, r)
		}
	}
	withRows := func(change func(*story)) func(*story) fstest.MapFS {
		return func(s *story) fstest.MapFS { change(s); return s.tell() }
	}
	withProofs := func(change func(*story, *receipt.Proofs)) func(*story) fstest.MapFS {
		return func(s *story) fstest.MapFS {
			files, proofs := s.tell(), s.proofs()
			change(s, proofs)
			files[receipt.ProofsFile].Data = proofs.Encode()
			return files
		}
	}
	// With this key, the neutral point, this signature is valid for every message.
	anybody := slices.Concat([]byte{1}, make([]byte, 31), []byte{1}, make([]byte, 63))
	for name, c := range map[string]struct {
		tell func(*story) fstest.MapFS
		want string
	}{
		"another device's signature": {withRows(func(s *story) { copy(s.awake[2][32:], s.awake[1][32:]) }), "row 3 is not its device's"},
		"a statement counted twice":  {withRows(func(s *story) { s.awake[2] = s.awake[1] }), "row 3 repeats a device"},
		"a key anyone can sign for":  {withRows(func(s *story) { s.awake = [][]byte{anybody} }), "row 1 is not its device's"},
		"an earlier head's statement": {withRows(func(s *story) {
			s.awake = [][]byte{s.row(newKey(1), s.old.At(3).Head())}
		}), "row 1 is not its device's"},
		"an earlier head as the final one": {withRows(func(s *story) {
			s.final = s.old.At(3).Head()
			s.awake = [][]byte{s.row(newKey(1), s.final)}
		}), "another head"},
		"a cohort left out": {amended(func(_ *story, r *receipt.Receipt) {
			r.Cohorts, r.Outcomes = r.Cohorts[:1], r.Outcomes[:1]
		}), "enrolment record differs"},
		"a sleeper struck off the roster": {func(s *story) fstest.MapFS {
			frozen := s.receipt().Enrolment
			s.awake = s.awake[1:]
			return s.publish(&frozen, s.receipt())
		}, "enrolment record differs"},
		"a stranger in a sleeper's place": {func(s *story) fstest.MapFS {
			r := s.receipt()
			s.awake[0] = s.row(newKey(99), s.final)
			slices.SortFunc(s.awake, bytes.Compare)
			r.Outcomes = s.receipt().Outcomes
			return s.publish(&r.Enrolment, r)
		}, "not the roster"},
		"other statements than the evidence has": {amended(func(_ *story, r *receipt.Receipt) {
			r.Outcomes[0].Statements[0]++
		}), "not those that the receipt commits to"},
		"an exception by someone else": {amended(func(_ *story, r *receipt.Receipt) {
			r.Outcomes[1].Exception = receipt.Except(newKey(99), r.Log, r.Cohorts[1], "why not")
		}), "did not sign the exception"},
		"another cohort's exception": {amended(func(_ *story, r *receipt.Receipt) { r.Outcomes[0] = r.Outcomes[1] }), "did not sign the exception"},
		"a sleeping cohort as finished": {amended(func(_ *story, r *receipt.Receipt) {
			r.Outcomes[1] = receipt.Outcome{Statements: r.Cohorts[1].Roster}
		}), "cut short"},
		"a receipt that is not the recorded one": {func(s *story) fstest.MapFS {
			files, r := s.tell(), s.receipt()
			r.Outcomes[1].Exception = receipt.Except(s.operator, r.Log, r.Cohorts[1], "a nicer reason")
			files[receipt.ReceiptFile].Data = r.Encode()
			return files
		}, "receipt record differs"},
		"a list frozen twice": {func(s *story) fstest.MapFS {
			put(s.next, chain.TopicEnrolment, s.old.Config.Hash(), []byte("the first"))
			return s.tell()
		}, "enrolment label"},
		"recorded in a log that is not the successor": {func(s *story) fstest.MapFS {
			s.next = kttest.New(kt.Ed25519, 9, time.Hour)
			return s.tell()
		}, "proof of the final record"},
		"a log that went on after its seal": {withRows(func(s *story) { s.old.Commit(time.Second) }), "another head than the one that the log was sealed with"},
		"no seal":                           {withProofs(func(_ *story, p *receipt.Proofs) { p.Seals = nil }), "malformed"},
		"one record's proof for another":    {withProofs(func(_ *story, p *receipt.Proofs) { p.Receipt = p.Enrolment }), "proof of the receipt record"},
		"proofs from two heads": {withProofs(func(s *story, p *receipt.Proofs) {
			s.next.Commit(time.Second)
			p.Receipt = s.proofs().Receipt
		}), "different heads"},
	} {
		s := newStory()
		configs := s.configs()
		files := c.tell(s)
		_, err := receipt.Verify(files, append(configs, s.next.Config), nil)
		if !errors.Is(err, receipt.ErrInvalid) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestLargestRecordsFitInOneValue(t *testing.T) {
	r := newStory().receipt()
	r.Cohorts, r.Outcomes = nil, nil
	for i := range receipt.MaxCohorts {
		c := receipt.Cohort{Name: fmt.Sprintf("%0*d", receipt.MaxName, i), Devices: receipt.MaxDevices}
		r.Cohorts = append(r.Cohorts, c)
		r.Outcomes = append(r.Outcomes, receipt.Outcome{Exception: receipt.Except(newKey(0), r.Log, c, strings.Repeat("x", receipt.MaxReason))})
		if count := i + 1; count != 128 && count != 129 && count != receipt.MaxCohorts {
			continue
		}
		list := r.Enrolment.Encode()
		summary, err := receipt.ParseRecord(r.Record())
		_, wholeErr := receipt.Parse(r.Encode())
		if err != nil || wholeErr != nil || summary.Settles(list, r.Final) != nil || max(len(list), len(r.Record())) > api.MaxValue {
			t.Errorf("%d cohorts in %d bytes: %v, %v", i+1, len(r.Record()), err, wholeErr)
		}
	}
}

func TestNamesAndReasonsArePlainText(t *testing.T) {
	for _, text := range []string{"", "  ", "two\nlines", "\x1b[2J", "\xff", strings.Repeat("x", receipt.MaxReason+1)} {
		if receipt.CheckName(text) == nil || receipt.CheckReason(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if err := receipt.CheckName("Téléphones <b>& 平板</b>"); err != nil {
		t.Error(err)
	}
}

func TestDeviceChecksHowItWasCounted(t *testing.T) {
	s := newStory()
	r := s.receipt()
	for name, rows := range map[string][][]byte{"awake": s.awake, "drawer": s.drawer} {
		for i, row := range rows {
			device, answer := receipt.DeviceKey(row), membership(name, rows, i).Append(nil)
			want := receipt.Standing{Log: r.Log, Cohort: name, Exception: map[string]string{"drawer": "out of support"}[name]}
			if got, err := r.Standing(device, answer); err != nil || !slices.Equal(got, []receipt.Standing{want}) {
				t.Fatalf("%s %d: %v, %v", name, i, got, err)
			}
			lies := [][]byte{answer[:len(answer)-1], slices.Concat(answer, answer), membership(name, rows, (i+1)%len(rows)).Append(nil)}
			for at := range answer {
				lies = append(lies, slices.Clone(answer))
				lies[len(lies)-1][at] ^= 1
			}
			for n, lie := range lies {
				if _, err := r.Standing(device, lie); !errors.Is(err, receipt.ErrInvalid) {
					t.Fatalf("%s %d, lie %d: %v", name, i, n, err)
				}
			}
		}
	}
}

func TestDeviceNoticesAStatementThatItNeverMade(t *testing.T) {
	s := newStory()
	copy(s.awake[0][32:], s.awake[1][32:])
	m := membership("awake", s.awake, 0)
	for _, m.InStatements = range [][]byte{m.InStatements, nil} {
		if _, err := s.receipt().Standing(receipt.DeviceKey(s.awake[0]), m.Append(nil)); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	s := newStory()
	r, device := s.receipt(), receipt.DeviceKey(s.awake[0])
	f.Add(r.Encode())
	f.Add(s.partial(s.awake[:2]).Encode())
	f.Add(s.partial(s.awake[:2]).Record())
	f.Add(r.Enrolment.Encode())
	f.Add(receipt.Sign(newKey(1), r.Log, s.final).Encode())
	f.Add(receipt.Inquiry{Log: r.Log, Device: device}.Encode())
	f.Add(membership("awake", s.awake, 0).Append(nil))
	f.Fuzz(func(t *testing.T, in []byte) {
		roundTrip(t, in, receipt.Parse)
		roundTrip(t, in, receipt.ParseEnrolment)
		roundTrip(t, in, receipt.ParseRecord)
		roundTrip(t, in, receipt.ParseStatement)
		roundTrip(t, in, receipt.ParseInquiry)
		if got, _ := r.Standing(device, in); len(got) > 0 && !slices.Equal(got, []receipt.Standing{{Log: r.Log, Cohort: "awake"}}) {
			t.Fatalf("false standing %v", got)
		}
	})
}

func roundTrip[T interface{ Encode() []byte }](t *testing.T, in []byte, parse func([]byte) (T, error)) {
	if v, err := parse(in); err == nil && !bytes.Equal(v.Encode(), in) {
		t.Fatalf("%T has two encodings", v)
	}
}

func FuzzFolder(f *testing.F) {
	s := newStory()
	files := s.tell()
	names := []string{receipt.ProofsFile, receipt.CohortFile(0), receipt.CohortFile(1)}
	for i, name := range names {
		f.Add(uint8(i), files[name].Data)
	}
	f.Fuzz(func(t *testing.T, which uint8, content []byte) {
		name, changed := names[int(which)%len(names)], maps.Clone(files)
		changed[name] = &fstest.MapFile{Data: content}
		if _, err := receipt.Verify(changed, s.configs(), nil); err == nil && !bytes.Equal(content, files[name].Data) {
			t.Fatalf("accepted another %s", name)
		}
	})
}
