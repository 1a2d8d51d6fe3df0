package check

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

var logs = []string{"old", "new"}

// forge reads records of one label, separated by semicolons:
//
//	START END CLIENT put|get|fixed VALUE OUTCOME [LOG VERSION SIZE [ROOT TIMESTAMP]]
func forge(story string) (records []*Record) {
	for line := range strings.SplitSeq(story, ";") {
		var op, value string
		r, root := &Record{Label: "a", Op: Lookup}, 0
		n, _ := fmt.Sscan(line, &r.Start, &r.End, &r.Client, &op, &value, &r.Outcome, &r.Log, &r.Version, &r.TreeSize, &root, &r.Timestamp)
		if n < 11 {
			root, r.Timestamp = int(r.TreeSize), kt.Timestamp(r.TreeSize)
		}
		if r.Root, r.Fixed, r.Value = fmt.Sprintf("%064x", root), op == "fixed", []byte(value); op == "put" {
			r.Op = Update
		}
		records = append(records, r)
	}
	return records
}

func encode(tb testing.TB, records []*Record) *bytes.Buffer {
	var file bytes.Buffer
	w := NewRecorder(&file)
	for _, r := range records {
		w.Add(r)
	}
	if err := w.Flush(); err != nil {
		tb.Fatal(err)
	}
	return &file
}

func readAll(t *testing.T, o Options, files ...[]*Record) *Checker {
	t.Helper()
	o.Logs = logs
	c := New(o)
	for _, records := range files {
		if err := c.Read("story", encode(t, records)); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func expect(t *testing.T, c *Checker, want ...Rule) *Result {
	t.Helper()
	result, err := c.Finish()
	if got := slices.Sorted(maps.Keys(result.Broken)); err != nil || !slices.Equal(got, want) {
		t.Errorf("want %v broken, got %v (%v)\n%v", want, got, err, result)
	}
	return result
}

var stories = []struct {
	name, story string
	Options
	broken []Rule
}{
	{name: "a whole life", Options: Options{Coverage: Ever}, story: `-9 -9 a put x ok old 0 2; 1 2 b get x ok old 0 10; 2 3 a put y ok old 1 12;
		4 5 b get x ok old 0 11; 6 7 b get y ok new 0 3; 7 8 a put z ok new 1 5; 9 9 c fixed x ok old 0 20`},
	{name: "a sign-up behind the fence", story: "1 2 b get - absent old 0 1; 3 4 b get - absent new 0 1; 5 6 a put x ok new 0 3"},
	{name: "an update in doubt lands late", story: "0 1 a put x ok old 0 1; 1 2 a put y unknown; 3 4 b get x ok old 0 4; 5 6 b get y ok old 1 6"},
	{name: "an update in doubt lands unseen", story: "0 1 a put x ok old 0 1; 1 2 a put y unknown; 3 4 b put z ok old 2 4"},
	{name: "an update in doubt is seen only as the copy", story: "0 1 a put x ok old 0 1; 1 2 a put y unknown; 3 4 b get y ok new 0 4"},
	{name: "a repeat learns of its earlier success", story: "1 2 a put x unknown; 3 4 b put y ok old 1 4; 5 6 a put x refused; 7 8 a put x ok old 0 8"},
	{name: "an update is confirmed by its copy", story: "1 6 a put x ok new 0 4; 2 3 b get x ok old 0 3", Options: Options{Coverage: Ever}},
	{name: "a value returns", story: "0 1 a put x ok old 0 1; 1 2 a put y ok old 1 2; 2 3 a put x ok old 2 3"},
	{name: "a value from before the run is sent again", story: "0 1 b get x ok old 4 1; 2 3 a put x refused; 4 5 a put x unknown"},
	{name: "a look into the next log before the move", story: "0 1 a put x ok old 0 1; 1 2 b fixed - absent new 0 1; 3 4 a put y ok old 1 4; 5 6 b get y ok new 0 6"},
	{name: "racing updates", story: "0 5 a put x ok old 1 4; 1 4 b put y ok old 0 3"},
	{name: "a lookup overlaps the leaving", story: "1 3 a get x ok new 0 1; 2 4 b get x ok old 0 1"},
	{name: "another shard's updates", Options: Options{Coverage: OwnLabels}, story: "0 1 b get x ok old 0 1; 2 3 b get y ok old 3 3; 4 5 b get z ok new 0 1"},
	{name: "clocks within the tolerance", Options: Options{Tolerance: time.Second}, story: "2.5 3 a put x ok old 0 1; 1 2 b get x ok new 0 1; 2.9 3 c get x ok old 0 1"},

	{"two roots", "0 1 a get x ok old 0 5 1 5; 0 1 b get x ok old 0 5 2 5", Options{}, []Rule{OneHead}},
	{"two timestamps", "0 1 a get x ok old 0 5 1 5; 0 1 b get x ok old 0 5 1 6", Options{}, []Rule{OneHead}},
	{"no timestamp", "0 1 a get x ok old 0 5 1 0", Options{}, []Rule{Dated}},
	{"time goes back", "0 1 a get x ok old 0 5 1 9; 0 1 b get x ok old 0 6 2 8", Options{}, []Rule{Dated}},
	{"a false proof", "0 1 a get - invalid", Options{}, []Rule{Verified}},
	{"a saved update is lost", "0 1 a put x ok old 0 1; 1 2 a put y ok old 1 2; 3 4 b get x ok old 0 3", Options{}, []Rule{Kept}},
	{"a saved update is not in its own head", "0 1 a put x ok old 0 1; 3 4 b get - absent old 0 1", Options{}, []Rule{Kept}},
	{"a version that was read is lost", "0 1 c put y unknown; 0 1 a fixed y ok old 1 2; 3 4 b get x ok old 0 3", Options{}, []Rule{Kept}},
	{"a version has two values", "0 2 a put x ok old 0 1; 0 2 b put y ok old 0 2", Options{}, []Rule{OneOrder}},
	{"a later update gets an earlier version", "0 1 a put x ok old 1 5; 2 3 b put y ok old 0 6", Options{}, []Rule{OneOrder}},
	{"a replaced value passes for saved", "0 1 a put x ok old 0 1; 1 2 a put y ok old 1 2; 3 4 b put x ok old 0 4", Options{}, []Rule{OneOrder}},
	{"a head holds an update that was sent later", "0 1 b get - absent old 0 1; 1 2 c fixed x ok old 0 2; 3 4 a put x unknown", Options{}, []Rule{OneOrder}},
	{"a refused update shows", "0 1 a put x refused; 2 3 b get x ok old 7 3", Options{}, []Rule{Sent}},
	{"an update is applied twice", "0 1 a put x ok old 0 1; 2 3 b get x ok old 1 3", Options{}, []Rule{Once}},
	{"a repeat is applied twice", "0 1 a put x unknown; 1 2 b get x ok old 0 2; 3 4 a put x ok old 1 4", Options{Coverage: Ever}, []Rule{Once}},
	{"a repeat is applied twice, unseen", "0 1 b get w ok old 3 1; 1 2 a put x unknown; 3 4 a put x ok old 5 4", Options{}, []Rule{Sent}},
	{"a version comes from nowhere", "0 1 b get x ok old 0 1; 2 3 b get y ok old 1 3", Options{}, []Rule{Sent}},
	{"a first version comes from nowhere", "0 1 b get x ok old 0 1", Options{Coverage: Ever}, []Rule{Sent}},
	{"the copy is of an earlier value", "0 1 a put x ok old 0 1; 1 2 a put y ok old 1 2; 3 4 b get x ok new 0 1", Options{}, []Rule{Copied}},
	{"an update in a log that the label has left", "1 2 b get - absent new 0 1; 3 4 a put y ok old 0 4", Options{}, []Rule{Copied, OneOrder}},
	{"the copy vanishes", "0 1 b get x ok new 0 1; 3 4 b fixed - absent new 0 3", Options{}, []Rule{Kept}},
	{"the copy is missing", "0 1 b get x ok old 0 1; 3 4 b get - absent new 0 1", Options{}, []Rule{Copied}},
	{"an update replaces the copy", "0 1 b get x ok old 0 1; 3 4 a put y ok new 0 1", Options{}, []Rule{Copied}},
	{"an old value after the leaving", "1 2 a get x ok new 0 1; 2.1 4 b get x ok old 0 1", Options{}, []Rule{Left}},
	{"an old absence after the leaving", "1 2 a put x ok new 0 1; 2.1 4 b get - absent old 0 1", Options{}, []Rule{Left}},
	{"clocks beyond the tolerance", "1 2 a get x ok new 0 1; 3.1 4 b get x ok old 0 1", Options{Tolerance: time.Second}, []Rule{Left}},
}

func TestEachStoryBreaksExactlyItsRulesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			records := forge(s.story)
			for range 8 {
				cut := random.IntN(len(records))
				expect(t, readAll(t, s.Options, records[:cut], records[cut:]), s.broken...)
				random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			}
		})
	}
}

func TestAStaleLookupIsTiedToItsHead(t *testing.T) {
	records := forge("0 1 c get w ok old 0 9; 2 3 a put x ok old 0 10; 4 5 b get x ok old 0 8")
	records[0].Label = "other" // head 9 was signed before x was sent, so head 8 cannot hold it
	expect(t, readAll(t, Options{}, records), OneOrder)
}

func TestManyOverlappingUpdatesAreDecided(t *testing.T) {
	var story []string
	for v := range 300 {
		story = append(story, fmt.Sprintf("%d %[1]d a put x%d ok old %[2]d %d", v-400, v, v+1))
	}
	records := forge(strings.Join(story, ";"))
	expect(t, readAll(t, Options{Coverage: Ever}, records))
	expect(t, readAll(t, Options{Coverage: Ever}, records, forge("1 2 b put x7 ok old 7 400")), OneOrder)
}

func TestABadRecordIsNamed(t *testing.T) {
	for _, story := range []string{"0 1 a get x fine", "1 0 a get x refused", "0 1 a get x ok third 0 1", "0 1 a put x absent old 0 1"} {
		err := New(Options{Logs: logs}).Read("story", encode(t, forge("0 1 a get x refused;"+story)))
		if err == nil || !strings.HasPrefix(err.Error(), "story:2:") {
			t.Errorf("%s: error %v", story, err)
		}
	}
}

func FuzzAnyHistoryGetsAVerdict(f *testing.F) {
	for _, s := range stories {
		f.Add(encode(f, forge(s.story)).Bytes())
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if c := New(Options{Logs: logs}); c.Read("fuzz", bytes.NewReader(text)) == nil {
			if result, _ := c.Finish(); (result.Violations == 0) != (len(result.Examples) == 0) {
				t.Errorf("result: %v", result)
			}
		}
	})
}

// BenchmarkAMillionRecords checks 100,000 labels, each with one update and nine lookups.
func BenchmarkAMillionRecords(b *testing.B) {
	var records []*Record
	labels := benchsize.Of(100_000, 2000)
	for i := range 10 * labels {
		t, op := i/1000+1, "get"
		if i < labels {
			op = "put"
		}
		r := forge(fmt.Sprintf("%d %d a %s %0120d ok old 0 %d", t, t+1, op, 0, t))[0]
		r.Label, records = fmt.Sprint(i%labels), append(records, r)
	}
	text := encode(b, records).Bytes()
	for b.Loop() {
		c := New(Options{Logs: logs})
		err := c.Read("bench", bytes.NewReader(text))
		if result, undecided := c.Finish(); err != nil || undecided != nil || result.Violations > 0 {
			b.Fatal(err, undecided, result)
		}
	}
}
