package access

import (
	"cmp"
	"fmt"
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
	worth    float64 // the waste for each row of the table, when it became wanted; 0 if it is not wanted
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
	unusedFor     = 24 * time.Hour
	maxCandidates = 1024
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
	c := a.candidates[name]
	if c == nil {
		if len(a.candidates) >= maxCandidates {
			return
		}
		if c = new(candidate); a.candidates == nil {
			a.candidates = map[string]*candidate{}
		}
		a.candidates[name] = c
	}
	c.spec, c.waste = spec, c.waste+waste
	if c.worth == 0 && c.waste >= float64(buildWork*rows+leastBuild) {
		c.worth, c.lastUsed = c.waste/float64(rows+1), a.reviewed
		if a.Wake != nil {
			a.Wake()
		}
	}
}

// Declare replaces the indexes that the app's declared queries need (see Foresight). They are wanted for as long as they are
// declared, whether they are used or not, but after those whose worth traffic has shown.
func (a *Advisor) Declare(specs []store.IndexSpec) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.declared = specs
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
			c.lastUsed = now
		}
		c.waste /= float64(int(1) << min(halvings, 30))
		switch spec, fits := carryOver(c.spec, schema); {
		case !fits, c.worth > 0 && now-c.lastUsed > unusedFor, c.worth == 0 && c.waste < leastWaste:
			delete(a.candidates, name)
		case c.worth > 0:
			c.spec, wanted = spec, append(wanted, c)
		}
	}
	slices.SortFunc(wanted, func(p, q *candidate) int {
		return cmp.Or(cmp.Compare(q.worth, p.worth), cmp.Compare(specName(p.spec), specName(q.spec)))
	})
	for _, c := range wanted {
		specs = append(specs, c.spec)
	}
	for _, spec := range a.declared {
		if spec, fits := carryOver(spec, schema); fits {
			specs = appendSpec(specs, spec)
		}
	}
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
