package route

import (
	"bytes"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

// sharedBytes bounds a sharedAnswers, which starts again when it is full.
const sharedBytes = 16 << 20

// sharedAnswers keeps the latest head's answers about reserved labels. Every phone that monitors asks about
// those, and after a move millions ask the same at once. Users' labels are not treated so: a quicker
// answer would tell who has lately been looked for.
type sharedAnswers struct {
	mu      sync.RWMutex
	size    kt.Size // of the head
	results map[sharedQuestion]api.BatchResult
	bytes   int
}

// sharedQuestion is all that an answer depends on, at one head.
type sharedQuestion struct {
	op             api.Op
	body, tops     string
	closing, short bool
}

func sharedQuestionOf(q *query.Query) (_ sharedQuestion, shared bool) {
	if !q.Labelled || q.NeedsHolder() || len(q.Tops) > 0 {
		return sharedQuestion{}, false
	}
	return sharedQuestion{q.Op, string(q.Body), "", q.Closing, q.Short}, true
}

// recall answers one of the batch's queries from memory, and reports whether it could.
func (x *request) recall(i int) bool {
	question, shared := sharedQuestionOf(&x.items[i].Query)
	if !shared {
		return false
	}
	result, known := x.shared.get(x.question.At.Size, question)
	switch {
	case known && result.Err != nil:
		x.items[i].err = result.Err
	case known:
		x.keep(&x.items[i], result.Reply)
	}
	return known
}

// remember keeps the answers that other phones will want. That there is no next version is one.
// That the closing auditor has not signed is not, since it may sign at the same head.
func (x *request) remember(members []int) {
	for _, i := range members {
		question, shared := sharedQuestionOf(&x.items[i].Query)
		if result := x.items[i].result(); shared && (result.Err == nil || result.Err.Code == api.NotFound && !x.items[i].OwnerClose.Replayed) {
			x.shared.add(x.question.At.Size, question, result)
		}
	}
}

func (s *sharedAnswers) get(size kt.Size, question sharedQuestion) (_ api.BatchResult, known bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	result, known := s.results[question]
	return result, known && s.size == size
}

func (s *sharedAnswers) add(size kt.Size, question sharedQuestion, result api.BatchResult) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > s.size || s.bytes > sharedBytes {
		s.size, s.results, s.bytes = max(size, s.size), map[sharedQuestion]api.BatchResult{}, 0
	}
	if _, known := s.results[question]; size == s.size && !known {
		result.Body = bytes.Clone(result.Body) // or it would keep its whole batch alive
		s.results[question] = result
		s.bytes += queryCost + len(question.body) + len(question.tops) + len(result.Body)
	}
}
