package barrier

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"
)

const (
	maxArrival = 1 << 20
	// maxReport is enough for a shard's report of about nine hours.
	maxReport = 64 << 20
	// holdLimit is how long an arrival waits for its answer to change. A thousand machines that polled would fill a core.
	holdLimit = 15 * time.Second
)

var reportName = regexp.MustCompile(`^[a-z]{1,20}-[0-9]{1,6}\.json$`)

// Server counts arrivals, and stores the reports that are handed in.
type Server struct {
	http.ServeMux
	reports string

	mu      sync.Mutex
	state   *state
	settled chan struct{}
}

// NewServer returns a server that stores reports in the given folder.
func NewServer(reports string) *Server {
	s := &Server{reports: reports, state: newState(), settled: make(chan struct{})}
	s.Handle("POST /arrivals", handler(maxArrival, s.arrive))
	s.Handle("POST /reports/{name}", handler(maxReport, s.store))
	return s
}

func handler(limit int64, serve func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := serve(w, r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}), limit)
}

func (s *Server) arrive(w http.ResponseWriter, r *http.Request) error {
	var a Arrival
	if err := json.NewDecoder(r.Body).Decode(&a); err != nil {
		return err
	}
	answer, settled := s.count(&a)
	if answer.Missing != nil {
		select {
		case <-settled:
		case <-r.Context().Done():
		case <-time.After(holdLimit):
		}
		answer, _ = s.count(&a)
	}
	return json.NewEncoder(w).Encode(answer)
}

// count also returns what is closed once some step has been passed, or has failed.
func (s *Server) count(a *Arrival) (standing, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	passed, failure := len(s.state.passed), s.state.failure
	answer := s.state.arrive(a, time.Now())
	if len(s.state.passed) > passed || s.state.failure != failure {
		close(s.settled)
		s.settled = make(chan struct{})
	}
	return answer, s.settled
}

func (s *Server) store(_ http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if !reportName.MatchString(name) {
		return fmt.Errorf("a report has a name such as drill-7.json, not %.40q", name)
	}
	report, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	// Another process may be reading the report that this one replaces.
	partial, err := os.CreateTemp(s.reports, ".partial-")
	if err != nil {
		return err
	}
	_, err = partial.Write(report)
	if err := errors.Join(err, partial.Close()); err != nil {
		return errors.Join(err, os.Remove(partial.Name()))
	}
	return os.Rename(partial.Name(), filepath.Join(s.reports, name))
}
