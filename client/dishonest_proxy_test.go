package client_test

// Accidents that must change no verdict in the search for dishonest logs: a proxy that withholds values, a balancer that
// sends an update twice, and a disk that is full during Expect.

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

var (
	blankMove    = deviceMove("blank", (*traceWorld).blank)
	doubleMove   = deviceMove("double", (*traceWorld).double)
	fullDiskMove = deviceMove("full-disk", (*traceWorld).expectOnAFullDisk)
)

// hider says which replaced values a proxy withholds: none, all, or those whose last byte is even or odd.
type hider int

func (h hider) hides(value string) bool { return h == 1 || int(value[len(value)-1])%2 == int(h)-2 }

// blank has every replaced value withheld from a phone's next call, or about half of them.
func (w *traceWorld) blank(m traceMove) string {
	p := w.phones[w.device(m)]
	p.next.hides, p.blanked = hider(1+m.variant%3), true
	return fmt.Sprintf("a proxy will withhold %s replaced values from %s", [...]string{"all", "the even", "the odd"}[m.variant%3], p.name)
}

func (w *traceWorld) double(m traceMove) string {
	p := w.phones[w.device(m)]
	p.next.doubled = true
	return "a balancer will send the next write of " + p.name + " twice, the second time with too many headers"
}

// proxy returns a way to deliver a request through whatever stands between a phone and a log during one call.
func (m mishaps) proxy(d *directory, url string, request *api.Request, deliver func() (*api.Reply, error)) func() (*api.Reply, error) {
	switch {
	case m.doubled && isWrite(*request):
		return func() (*api.Reply, error) {
			_, _ = deliver()
			return nil, api.Errorf(api.TooLarge, "the headers are too long")
		}
	case m.hides > 0:
		return func() (*api.Reply, error) { return d.blanking(m.hides.hides)(url, request, deliver) }
	}
	return deliver
}

// expectOnAFullDisk asks the account service for nothing, since the expectation was not stored.
func (w *traceWorld) expectOnAFullDisk(traceMove) string {
	p := w.phones[ownerPhone]
	if !p.joined {
		return ""
	}
	p.disk.failAt = p.disk.saves + 1
	if p.Expect(ctx, []byte(tracedLabel), []byte("never asked for"), w.now.Add(day)) == nil {
		w.breaks("the owner was told that an expectation is stored, and it is not")
	}
	p.died()
	return "the owner's Expect meets a full disk"
}

// hiddenAlarm is shown a trace that has ended with no alarm. It describes the fault, if the trace has an alarm about a copy
// or an expected value once its proxies are left out.
func hiddenAlarm(start *directory, trace []traceMove) string {
	direct := slices.DeleteFunc(slices.Clone(trace), func(m traceMove) bool { return m.kind == blankMove })
	if len(direct) == len(trace) {
		return ""
	}
	if lie := playTrace(start, direct, false).lie; lie == client.LieCopy || lie == client.LieUnpublished {
		return "a withheld value has hidden an alarm"
	}
	return ""
}

// proxied has others write the label while its owner expects values, and perhaps has it move. No version is erased, and no
// log goes, so the owner can read every value in the end.
func (r traceDraw) proxied(honest bool) []traceMove {
	other := []traceMove{play(ownMove, tabletPhone), play(updateMove, tabletPhone)}
	if !honest {
		other = []traceMove{{kind: publishMove, variant: publishForged}}
	}
	soon, newest := traceMove{kind: expectMove, variant: dueInADay}, traceMove{kind: publishMove}
	look := func() []traceMove {
		return []traceMove{r.move(blankMove, ownerPhone), r.move(drawFrom(r, monitorMove, monitorMove, ownMove), ownerPhone)}
	}
	var scenes [][]traceMove
	for _, step := range finished(steps(0, declareMove, copyMove, sealMove)[:r.IntN(4)]) {
		if step.kind == copyMove && !honest {
			step.variant = r.IntN(3)
		}
		scenes = append(scenes, []traceMove{step})
	}
	for range 2 + r.IntN(5) {
		scene := drawFrom(r, other, other, look(), []traceMove{r.move(waitMove, 0)}, slices.Concat([]traceMove{soon, newest}, r.maybe(other...)))
		switch {
		case !r.oneIn(4):
		case honest:
			scene = drawFrom(r, []traceMove{{kind: fullDiskMove}}, []traceMove{play(doubleMove, ownerPhone), play(updateMove, ownerPhone), play(repeatMove, ownerPhone)})
		default:
			scene = slices.Concat([]traceMove{soon}, other, []traceMove{r.move(waitMove, 0)}, r.maybe(newest))
		}
		scenes = slices.Insert(scenes, r.IntN(len(scenes)+1), scene)
	}
	begin := []traceMove{play(updateMove, ownerPhone), shortWait, play(monitorMove, ownerPhone)}
	return slices.Concat(r.maybe(r.pad(0)), begin, slices.Concat(scenes...), look())
}
