package replica

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestJudgeRow(t *testing.T) {
	a, b, erased := []byte("\x00a"), []byte("\x00b"), []byte{2}
	five := epoch.Publication{Next: 6, Versions: 1}
	current := labelState{versions: 1, value: a, published: five}
	imported := labelState{versions: 1, value: a, published: epoch.Publication{Versions: 1}}
	row := func(value []byte, revision uint64) protocol.Row {
		return protocol.Row{Value: value, Revision: revision}
	}
	naming := func(value []byte, revision uint64, versions kt.Version) protocol.Row {
		return protocol.Row{Value: value, Revision: revision, Replaces: true, Versions: versions}
	}
	for name, c := range map[string]struct {
		row     protocol.Row
		label   labelState
		step    rowStep
		outcome protocol.RowOutcome
	}{
		"a sign-up":                       {row: row(a, 0), step: addVersion},
		"another value than an import's":  {row: row(b, 9), label: imported, outcome: protocol.RowWritten},
		"an import's value":               {row: row(a, 0), label: imported, step: reviseOnly},
		"an import, named":                {row: naming(b, 0, 1), label: imported, step: addVersion},
		"moved with no mark":              {row: row(a, 6), label: labelState{versions: 1, value: a, published: five.WithoutValue()}, outcome: protocol.RowErased},
		"moved after a phone's write":     {row: row(a, 6), label: labelState{versions: 1, value: a, published: five.OfCopy(1, false)}, outcome: protocol.RowWritten},
		"a change":                        {row: row(b, 6), label: current, step: addVersion},
		"a change that names a version":   {row: naming(b, 6, 7), label: current, step: addVersion},
		"the same value":                  {row: row(a, 6), label: current, step: reviseOnly},
		"a repeat":                        {row: row(a, 5), label: current, outcome: protocol.RowUnchanged},
		"a late row":                      {row: row(a, 4), label: current, outcome: protocol.RowStale},
		"a revision used twice":           {row: naming(b, 5, 1), label: current, outcome: protocol.RowReused},
		"frozen":                          {row: row(a, 6), label: labelState{versions: 1, value: a, published: five, frozen: true}, step: awaitTombstone},
		"moved":                           {row: row(a, 6), label: labelState{versions: 2, published: five, left: true}, outcome: protocol.RowMoved},
		"erased":                          {row: row(a, 6), label: labelState{versions: 2, value: erased, published: five}, outcome: protocol.RowErased},
		"erased, and named":               {row: naming(a, 5, 2), label: labelState{versions: 2, value: erased, published: five}, step: addVersion},
		"erased, and named by a late row": {row: naming(a, 4, 2), label: labelState{versions: 2, value: erased, published: five}, outcome: protocol.RowStale},
		"a phone wrote the same value":    {row: row(a, 5), label: labelState{versions: 2, value: a, published: five}, outcome: protocol.RowWritten},
		"a phone wrote again":             {row: naming(a, 6, 2), label: labelState{versions: 3, value: b, published: five}, outcome: protocol.RowWritten},
		"perhaps lost":                    {row: row(a, 1), label: labelState{loss: protocol.UnmarkedLoss}, outcome: protocol.RowRecovered},
		"perhaps lost, and named":         {row: naming(a, 1, 0), label: labelState{loss: protocol.UnmarkedLoss}, step: addVersion},
		"copied by release 0.6.0":         {row: row(a, 1), label: labelState{versions: 1, value: a, published: five.WithoutValue(), loss: protocol.UnmarkedLoss}, outcome: protocol.RowRecovered},
		"a phone's alone, after 0.6.0":    {row: row(a, 1), label: labelState{versions: 1, value: a, loss: protocol.UnmarkedLoss}, outcome: protocol.RowWritten},
		"written and moved, after 0.6.0":  {row: row(a, 6), label: labelState{versions: 1, value: a, published: five.OfCopy(1, false), loss: protocol.UnmarkedLoss}, outcome: protocol.RowWritten},
		"published since the loss":        {row: row(b, 6), label: labelState{versions: 1, value: a, published: five, loss: protocol.UnmarkedLoss}, step: addVersion},
	} {
		if step, outcome := judgeRow(&c.row, c.label); step != c.step || outcome != c.outcome {
			t.Errorf("%s: got step %d and outcome %d, want %d and %d", name, step, outcome, c.step, c.outcome)
		}
	}
}
