package phone

import (
	"errors"
	"strings"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

var label = []byte("a")

// answer is absent if value is empty. Its root follows from its size.
func answer(log int, size kt.Size, version kt.Version, value string) *client.Answer {
	head := client.Head{Log: client.Log{Index: log}, SignedRoot: kt.SignedRoot{TreeHead: kt.TreeHead{Size: size}, Root: kt.Hash{byte(size)}}}
	return &client.Answer{Head: head, Label: label, Found: value != "", Version: version, Value: []byte(value)}
}

// story returns a ledger in which the old log saved "one" at size 10 and "two" at size 20,
// "lost" was refused, and "maybe" has no outcome.
func story(t *testing.T) *Ledger {
	l := &Ledger{Prior: func(*client.Answer) error { return errors.New("prior") }}
	err := errors.Join(
		l.Save(l.Send(label, []byte("one")), answer(0, 10, 1, "one")),
		l.Save(l.Send(label, []byte("two")), answer(0, 20, 2, "two")))
	if err != nil {
		t.Fatal(err)
	}
	l.Refuse(l.Send(label, []byte("lost")))
	l.Send(label, []byte("maybe"))
	return l
}

func expect(t *testing.T, err error, prefix string) {
	t.Helper()
	if (err == nil) != (prefix == "") || err != nil && !strings.HasPrefix(err.Error(), prefix) {
		t.Errorf("got %v, want %q", err, prefix)
	}
}

func TestLookupsAreJudgedByTheirHeads(t *testing.T) {
	for name, c := range map[string]struct {
		*client.Answer
		verdict string
	}{
		"the latest":                 {answer(0, 20, 2, "two"), ""},
		"stale, at an old head":      {answer(0, 19, 1, "one"), ""},
		"before its save was seen":   {answer(0, 19, 2, "two"), ""},
		"an unsettled update":        {answer(0, 30, 3, "maybe"), ""},
		"the copy":                   {answer(1, 5, 0, "two"), ""},
		"from before any update":     {answer(0, 9, 0, "past"), "prior"},
		"absent before any update":   {answer(0, 9, 0, ""), "prior"},
		"stale, at a new head":       {answer(0, 20, 1, "one"), "P1"},
		"the past, at a new head":    {answer(0, 10, 0, "past"), "P1"},
		"absent":                     {answer(0, 10, 0, ""), "P1"},
		"absent from the new log":    {answer(1, 5, 0, ""), "P1"},
		"another value in its place": {answer(0, 20, 2, "maybe"), "P1"},
		"a refused update":           {answer(0, 30, 3, "lost"), "P1"},
		"an update applied twice":    {answer(0, 30, 3, "two"), "P1"},
		"a copy of an earlier value": {answer(1, 5, 0, "one"), "P1"},
		"a copy that was made twice": {answer(1, 5, 1, "two"), "P1"},
		"a value that nobody sent":   {answer(0, 30, 3, "forged"), "P1"},
	} {
		t.Run(name, func(t *testing.T) { expect(t, story(t).Current(c.Answer, 0), c.verdict) })
	}
}

func TestTheOldLogIsWrongOnlyForLookupsThatBeganAfterAMoveWasSeen(t *testing.T) {
	l := story(t)
	early := l.Floor(label)
	expect(t, l.Current(answer(1, 5, 0, "two"), early), "")
	expect(t, l.Current(answer(0, 20, 2, "two"), early), "")
	expect(t, l.Current(answer(0, 20, 2, "two"), l.Floor(label)), "P3")
}

func TestOneSizeHasOneRoot(t *testing.T) {
	forked := answer(0, 20, 2, "two")
	forked.Root[1]++
	expect(t, story(t).Current(forked, 0), "P2")
}

func TestOneVersionHasOneValue(t *testing.T) {
	l := story(t)
	expect(t, l.Save(l.Send(label, []byte("rival")), answer(0, 21, 2, "rival")), "P1")
}

func TestAnEarlierVersionWithTheSameBytesIsNotASave(t *testing.T) {
	l := story(t)
	expect(t, l.Save(l.Send(label, []byte("one")), answer(0, 21, 1, "one")), "P1")
}

func TestFixedVersionsMayBeOldButNotWrong(t *testing.T) {
	expect(t, story(t).Fixed(answer(0, 30, 1, "one")), "")
	expect(t, story(t).Fixed(answer(0, 30, 1, "two")), "P1")
}

func TestAnAnswerIsOutdatedUntilItsHeadHasEverySave(t *testing.T) {
	l := story(t)
	if !l.Outdated(answer(0, 19, 1, "one")) || l.Outdated(answer(0, 20, 2, "two")) || l.Outdated(answer(1, 1, 0, "two")) {
		t.Error("only the first of the three is outdated")
	}
}
