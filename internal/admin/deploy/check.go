package deploy

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// operatorName is the name in the operator's certificate.
const operatorName = "operator"

const (
	minReserves = 0.001
	minMemory   = 64 << 20
	minPeriod   = Duration(10 * time.Millisecond)
	maxMistakes = 20
)

var (
	// Names become folders and DNS labels.
	namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)
)

// review collects the mistakes in a Spec.
type review struct {
	spec     *Spec
	locate   func(place) string
	mistakes []error
	taken    map[[2]string]place // by kind and name
}

func newReview(spec *Spec) *review { return &review{spec: spec, taken: map[[2]string]place{}} }

func (r *review) where(at place) string {
	if r.locate == nil {
		r.locate = r.spec.source.locator()
	}
	return r.locate(at)
}

// require records a mistake unless ok, which it returns.
func (r *review) require(ok bool, at place, format string, args ...any) bool {
	if !ok && len(r.mistakes) < maxMistakes {
		r.mistakes = append(r.mistakes, fmt.Errorf("%s: %s", r.where(at), fmt.Sprintf(format, args...)))
	}
	return ok
}

func (r *review) err() error { return errors.Join(r.mistakes...) }

func (r *review) unique(at place, kind, name string) {
	if first, taken := r.taken[[2]string{kind, name}]; taken {
		r.require(false, at, "the %s %q is already used at %s", kind, name, r.where(first))
	}
	r.taken[[2]string{kind, name}] = at
}

func (r *review) name(table place, kind, name string) {
	at := table.in("name")
	if r.require(name != "", at, "the %s is missing: add name = \"...\"", kind) &&
		r.require(namePattern.MatchString(name), at, "the %s %q must be at most 63 lower-case letters, digits and inner hyphens", kind, name) {
		r.unique(at, kind, name)
	}
}

// check finds what is wrong with the spec on its own.
func (r *review) check() {
	rate := r.spec.Tokens.Rate
	r.require(rate >= 0 && !math.IsInf(rate, 0), "tokens.rate", "rate must be a positive number of requests a second")
	r.require(len(r.spec.Logs) > 0, "log", "there is no log: add a [[log]] table")
	for i, l := range r.spec.Logs {
		r.log(logPlace(i), l.withDefaults())
		r.require(!l.Sealed || i+1 < len(r.spec.Logs), logPlace(i).in("sealed"), "a log cannot be sealed without a successor after it")
	}
	for _, m := range r.spec.Members() {
		r.node(m)
	}
	r.checkURLs()
	r.checkSigners()
	r.checkRegions()
}

func (r *review) log(at place, l *LogSpec) {
	r.name(at, "log name", l.Name)
	r.require(l.Suite.Valid(), at.in("suite"), "suite must be "+kt.SuiteNames)
	r.require(l.PartitionBits <= epoch.MaxBits, at.in("partition_bits"), "partition_bits must be at most %d", epoch.MaxBits)
	r.require(l.Period >= minPeriod, at.in("period"), "period must be at least %v", minPeriod)
	r.require(l.MaxBehind/2 >= l.Period, at.in("max_behind"), "max_behind must be at least two periods, or phones would reject current heads")
	n := len(l.Sequencers)
	r.require(n == 1 || n == 3 || n == 5 || n == 0 && l.Sealed, at.in("sequencers"), "log %q has %d sequencers: it needs 5, 3 or 1", l.Name, n)
	r.require(len(l.Cells) > 0 || l.Sealed, at, "log %q has no cell: add a [[log.cell]] table", l.Name)
	r.require(len(l.Cells) > 0 || len(l.Lookups) == 0, at.in("lookups"), "log %q has no cell for its lookup servers to follow: remove them", l.Name)
	r.auditor(at, l)
	for i, cell := range l.Cells {
		r.cell(at.in("cell").in(i), l, cell)
	}
}

func (r *review) cell(at place, l *LogSpec, cell *CellSpec) {
	r.name(at, l.Name+" log's cell name", cell.Name)
	n, most := len(cell.Replicas), 1<<min(l.PartitionBits, epoch.MaxBits)
	r.require(n > 0 && n <= most, at.in("replicas"), "cell %q has %d replicas: it needs from 1 to %d, the number of partitions", cell.Name, n, most)
	r.require(!cell.Lookups || cell.Upstream != "", at.in("lookups"), "cell %q cannot both vote and be a lookup cell: give it an upstream", cell.Name)
	for hops, upstream := 0, cell.Upstream; upstream != ""; hops++ {
		i := slices.IndexFunc(l.Cells, func(c *CellSpec) bool { return c.Name == upstream })
		if !r.require(i >= 0, at.in("upstream"), "log %q has no cell %q to follow", l.Name, upstream) ||
			!r.require(hops < len(l.Cells), at.in("upstream"), "the upstreams of cell %q form a loop: they must lead to a cell that has none", cell.Name) {
			return
		}
		upstream = l.Cells[i].Upstream
	}
}

func (r *review) node(m Member) {
	r.name(m.at, "node name", m.Name)
	r.require(m.Name != operatorName, m.at.in("name"), "the name %q is kept for the operator's credential", m.Name)
	r.address(m, "address", m.Address)
	if m.ServesPhones() {
		r.address(m, "public", m.Public)
	} else {
		r.require(m.Public == "", m.at.in("public"), "a %s serves no phones: remove public", m.Role)
	}
	if m.Metrics != "" {
		r.address(m, "metrics", m.Metrics)
	}
	r.require(m.Memory == 0 || m.Memory >= minMemory, m.at.in("memory"), "memory must be at least %dMiB", minMemory>>20)
	r.require(m.MirrorData == "" || m.Role == layout.Lookup && filepath.IsAbs(m.MirrorData), m.at.in("mirror_data"), "mirror_data is for lookup servers, and must be an absolute path")
	r.require(m.Overflow == "" || m.Role == layout.Replica && filepath.IsAbs(m.Overflow), m.at.in("overflow"), "overflow is for replicas, and must be an absolute path")
	r.require(m.Cores >= 0, m.at.in("cores"), "cores must not be negative")
	r.require(m.Reserves == 0 || minReserves <= m.Reserves && m.Reserves <= 1, m.at.in("reserves"), "reserves must be from %v to 1", minReserves)
}

func (r *review) address(m Member, key, address string) {
	at := m.at.in(key)
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	ip := net.ParseIP(host)
	wellFormed := err == nil && number > 0 && (ip != nil || hostPattern.MatchString(host))
	if r.require(address != "", at, `%s %q needs %s = "HOST:PORT"`, m.Role, m.Name, key) &&
		r.require(wellFormed, at, `%s %q is not of the form "HOST:PORT"`, key, address) &&
		r.require(!ip.IsUnspecified(), at, "%s %q cannot be dialled: give the machine's own name or address", key, address) {
		r.unique(at, "address", address)
	}
}
