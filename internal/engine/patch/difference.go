package patch

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// move names the sets that one place has before and after a patch, by their IDs. They may be the same.
type move struct{ from, to uint64 }

// difference is what follows from a patch's replaced sets alone, whatever other sets its group has.
//
// It retains nothing. Whoever finds it has the very same sets, and so retains its rows.
type difference struct {
	moves    []move   // sorted
	changes  []change // settled
	compared int      // rows, which every group is charged for

	unsure []unsure // sorted by key
	tables Tables   // of those

	// What the first group found in its sets. Those of shared views are in the next group too.
	looks    []look
	mayHave  uint64 // a Bloom filter of their moves
	searched bool
}

// differences is those that a Maker has lately made. They are cut from a few lists, which are emptied together.
type differences struct {
	byHash map[uint64]int // places in all
	all    []difference
	large  difference // the latest, if that is too large to remember
	made   int        // since the Maker was new

	moves   []move
	changes []change
	unsure  []unsure
	looks   []look
	stays   []int32
}

// A tick's patches mostly follow each other, so it is enough to remember about as much as one tick brings.
var (
	rememberedRows   = threshold.New("rows of remembered differences", 12_000, 0, 16)
	sharedDifference = threshold.NewPath("differences that were made before")
)

func (ds *differences) makeRoom() {
	const perDifference, perLook = 8, 2 // about their sizes, in changes
	if ds.byHash == nil {
		ds.byHash = map[uint64]int{}
	}
	size := perDifference*len(ds.all) + len(ds.moves) + len(ds.changes) + perLook*len(ds.looks) + len(ds.stays)
	if rememberedRows.ExceededBy(size) {
		clear(ds.byHash)
		clear(ds.all)
		ds.all, ds.moves, ds.changes = ds.all[:0], ds.moves[:0], ds.changes[:0]
		ds.unsure, ds.looks, ds.stays = ds.unsure[:0], ds.looks[:0], ds.stays[:0]
	}
}

// keep adds some values to a list, and returns them as they lie there.
func keep[T any](list *[]T, values []T) []T {
	*list = append(*list, values...)
	return slices.Clip((*list)[len(*list)-len(values):])
}

// difference returns the difference of a patch's replaced sets, which is valid until the next call.
func (m *Maker) difference(sets *Sets) *difference {
	moves, hash := m.moves[:0], uint64(0)
	for _, r := range sets.Replaced {
		mv := move{r.Old.ID(), sets.After[r.Place].ID()}
		moves, hash = append(moves, mv), hash+mv.hash()
	}
	slices.SortFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.from, b.from)) })
	m.moves = moves
	ds := &m.recent
	if i, ok := ds.byHash[hash]; ok && slices.Equal(ds.all[i].moves, moves) {
		sharedDifference.Take()
		m.countEach(ds.all[i].compared)
		return &ds.all[i]
	}
	d := m.compare(sets)
	if len(d.changes) > mostKeptRows/2 {
		ds.large = d
		return &ds.large
	}
	ds.makeRoom()
	d.moves, d.changes, d.unsure = keep(&ds.moves, moves), keep(&ds.changes, d.changes), keep(&ds.unsure, d.unsure)
	ds.byHash[hash], ds.all, ds.made = len(ds.all), append(ds.all, d), ds.made+1
	return &ds.all[len(ds.all)-1]
}

func (mv move) hash() uint64 {
	const odd = 0x9e3779b97f4a7c15
	mixed := (mv.from*odd ^ mv.to) * odd
	return (mixed ^ mixed>>32) * odd
}

// compare returns a difference that lies in the Maker's buffers, and has no moves yet.
func (m *Maker) compare(sets *Sets) (d difference) {
	for _, r := range sets.Replaced {
		r.Old.Prefetch()
		sets.After[r.Place].Prefetch()
	}
	m.changes.reset()
	for _, r := range sets.Replaced {
		rows.Diff(r.Old, sets.After[r.Place], func(old, new rows.Row) {
			c := m.changes.entry(cmp.Or(new, old))
			c.old, c.new = cmp.Or(old, c.old), cmp.Or(new, c.new)
			d.compared++
			m.count(1, 0)
		})
	}
	m.unsure = m.unsure[:0]
	m.changes.settle(func(place int, r rows.Row) {
		u := unsure{r.Key, int32(place), TablesOf(rows.TableBit(r.Table()))}
		m.unsure, d.tables = append(m.unsure, u), d.tables|u.table
	})
	slices.SortFunc(m.unsure, func(a, b unsure) int { return cmp.Compare(a.key, b.key) }) // only collisions are not
	d.changes, d.unsure = m.changes.list, m.unsure
	return d
}

// countEach counts rows with the pauses that would come if they were counted one by one.
func (m *Maker) countEach(rows int) {
	for rows > 0 {
		some := min(rows, max(rowsBetweenPauses.Value()-m.rows, 1))
		m.count(some, 0)
		rows -= some
	}
}
