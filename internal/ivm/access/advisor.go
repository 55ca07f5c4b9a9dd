package access

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Advisor decides which indexes a node should build in its own copy.
//
// A lookup that has read far more than it found reports that waste, together with the indexes that would have served it
// best. An index is wanted once the recent waste that is laid to it exceeds the cost of building it, and until it has
// gone unused for a day. So the node builds what its real traffic needs, and nothing for a query that is fast enough. It
// also builds, before there is any traffic, the indexes that the declared queries cannot do without.
//
// If there is no room for all, those of declared queries that are in use come first, so that no other query can take
// theirs. The learned ones follow, by the most waste that each has had, which fades while it goes unused.
//
// Any goroutine may use an Advisor. The nil Advisor ignores all reports.
type Advisor struct {
	// Wake, if set, is called when a further index has become wanted. It must not block.
	Wake func()
	// Earlier, if it is set before any use, is what Learned returned in an earlier process.
	Earlier []byte

	mu         sync.Mutex
	candidates map[string]*candidate
	declared   []store.IndexSpec
	reviewed   time.Duration
}

type candidate struct {
	spec     store.IndexSpec
	waste    float64 // in work, halving every wasteHalfLife
	worth    float64 // the most waste so far for each row of the table; 0 if traffic has not made it wanted
	declared bool
	needed   bool // it is declared, and has been used or missed since
	used     atomic.Bool
	lastUsed time.Duration
}

const (
	leastWaste    = 256     // that one lookup reports
	painfulWaste  = 1 << 14 // a lookup that wastes this much is slow enough to notice, so it counts many times
	painFactor    = 8
	buildWork     = 4      // for each row of the table
	leastBuild    = 20_000 // so that tiny tables get no index for a single lookup
	wasteHalfLife = time.Minute
	worthHalfLife = time.Hour // of an index that is not used
	unusedFor     = 24 * time.Hour
	maxCandidates = 1024
	mostZoned     = 8 // indexes of a table
)

func specName(s store.IndexSpec) string {
	name := fmt.Sprint(s.Table.Name, s.Trigram, s.Words)
	for _, column := range s.Order {
		name += fmt.Sprintf(" %d %t %t %q", s.Table.ColumnAt(column.Column).ID, column.Desc, column.NullsLow, string(column.Path))
		if c := s.Table.Computed(column.Column); c != nil {
			name += c.Key
		}
	}
	return name
}

// Regret reports work that would have been saved if a source had the indexes that it lacks.
func (r *Reader) Regret(s *Source, waste int) {
	a := r.Advisor
	if r.Tuning.Greedy {
		waste = painfulWaste
	}
	if a == nil || waste < leastWaste {
		return
	}
	if waste >= painfulWaste {
		waste *= painFactor
	}
	for _, spec := range s.Missing(r) {
		a.add(spec, float64(waste), r.Store.Rows(spec.Table))
	}
}

func (a *Advisor) add(spec store.IndexSpec, waste float64, rows int) {
	name := specName(spec)
	a.mu.Lock()
	defer a.mu.Unlock()
	zoned := isZoned(spec)
	if a.candidates[name] == nil && len(a.candidates) >= maxCandidates>>count(zoned) {
		return
	}
	c := a.candidate(name, spec)
	isNews := c.declared && !c.needed
	c.spec, c.waste, c.needed = spec, c.waste+waste, c.declared
	if c.worth > 0 || c.waste >= float64(buildWork*rows+leastBuild) && (!zoned || a.hasRoomForZone(spec.Table)) {
		isNews = isNews || c.worth == 0
		c.worth, c.lastUsed = max(c.worth, c.waste/float64(rows+1)), a.reviewed
	}
	if isNews && a.Wake != nil {
		a.Wake()
	}
}

// isZoned reports whether an index is of one time zone. Its queries can do with the index that all zones share, so it gets only the
// room that all others leave.
func isZoned(spec store.IndexSpec) bool { return firstZoned(spec.Table, spec.Order) >= 0 }

// hasRoomForZone bounds such indexes, since each costs every write. The caller owns mu.
func (a *Advisor) hasRoomForZone(t *row.Table) bool {
	zoned := 0
	for _, c := range a.candidates {
		zoned += count(c.worth > 0 && c.spec.Table.Name == t.Name && isZoned(c.spec))
	}
	return zoned < mostZoned
}

// candidate adds one if there is none. The caller owns mu.
func (a *Advisor) candidate(name string, spec store.IndexSpec) *candidate {
	if a.candidates == nil {
		a.candidates = map[string]*candidate{}
	}
	if a.candidates[name] == nil {
		a.candidates[name] = &candidate{spec: spec}
	}
	return a.candidates[name]
}

// Declare replaces the indexes that the app's declared queries need (see Foresight). They are wanted for as long as they are
// declared. Those that no query has needed come last.
func (a *Advisor) Declare(specs []store.IndexSpec) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.declared = specs
	for _, c := range a.candidates {
		c.declared = false
	}
	for _, spec := range specs {
		a.candidate(specName(spec), spec).declared = true
	}
}

// Wanted returns the indexes that the node should have, the most valuable first. Now is any clock that only grows.
func (a *Advisor) Wanted(now time.Duration, schema *row.Schema) (specs []store.IndexSpec) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Earlier != nil {
		a.recall(now, schema)
	}
	halvings := (now - a.reviewed) / wasteHalfLife
	a.reviewed += halvings * wasteHalfLife
	var wanted []*candidate
	for name, c := range a.candidates {
		if c.used.Swap(false) {
			c.lastUsed, c.needed = now, true
		}
		c.waste, c.needed = c.waste/float64(int(1)<<min(halvings, 30)), c.needed && c.declared
		if idle := now - c.lastUsed; c.worth > 0 && (idle > unusedFor || idle > worthHalfLife && isZoned(c.spec)) {
			c.worth, c.waste = 0, 0
		}
		switch spec, fits := carryOver(c.spec, schema); {
		case !fits, !c.declared && c.worth == 0 && c.waste < leastWaste:
			delete(a.candidates, name)
		case c.worth > 0 || c.needed:
			c.spec, wanted = spec, append(wanted, c)
		}
	}
	worth := func(c *candidate) float64 { return math.Ldexp(c.worth, -int((now-c.lastUsed)/worthHalfLife)) }
	slices.SortFunc(wanted, func(p, q *candidate) int {
		return cmp.Or(count(q.needed)-count(p.needed), cmp.Compare(worth(q), worth(p)),
			cmp.Compare(specName(p.spec), specName(q.spec)))
	})
	for _, c := range wanted {
		specs = append(specs, c.spec)
	}
	for _, spec := range a.declared {
		if spec, fits := carryOver(spec, schema); fits {
			specs = appendSpec(specs, spec)
		}
	}
	slices.SortStableFunc(specs, func(p, q store.IndexSpec) int { return count(isZoned(p)) - count(isZoned(q)) })
	return specs
}

// carryOver restates an index for the table that a migration has put in the place of its own.
func carryOver(spec store.IndexSpec, schema *row.Schema) (_ store.IndexSpec, fits bool) {
	t := schema.Table(spec.Table.Name)
	if t == nil || t == spec.Table {
		return spec, t != nil
	}
	order := slices.Clone(spec.Order)
	for i := range order {
		if order[i].Column = spec.Table.Follow(order[i].Column, t); order[i].Column < 0 {
			return spec, false
		}
	}
	spec.Table, spec.Order = t, order
	return spec, true
}

// usage returns the flag by which scans say that they use an index, or nil if the Advisor did not ask for that index.
func (a *Advisor) usage(index *row.Index) *atomic.Bool {
	if a == nil || index.Number < len(index.Table.Indexes) {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.candidates[specName(store.IndexSpec{Table: index.Table, Order: index.Order})]; c != nil {
		return &c.used
	}
	return nil
}

func (a *Advisor) searched(spec store.IndexSpec) {
	if a == nil {
		return
	}
	name := specName(spec)
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.candidates[name]; c != nil {
		c.used.Store(true)
	}
}
