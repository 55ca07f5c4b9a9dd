package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// ladder is an index in which every view has the one key of a table, and a range of its ranks.
type ladder struct {
	*Index[int]
	table  *row.Table
	order  []row.Sort
	keys   []Key
	owners []Owner
	ranks  [][2]int // of each view; the first is above the second once it is removed
}

func newLadder(t testing.TB) *ladder {
	l := &ladder{Index: NewIndex[int](4), table: storetest.IntTable("run", 1, []string{"id", "rank"}), order: []row.Sort{{Column: 1}}}
	template := NewTemplate(Template{Table: l.table, Order: l.order})
	l.AddTemplates([]*Template{template}, 1)
	l.keys = []Key{template.Key(rows.Hasher{}, nil, 0)}
	t.Cleanup(l.Close)
	return l
}

func (l *ladder) bounds(ranks [2]int) Range {
	key := func(rank int) []byte { return AppendOrder(nil, l.table, l.order, storetest.IntRow(0, rank)) }
	return Range{Point(key(ranks[0]), 0), Point(key(ranks[1]), 0xff)}
}

func (l *ladder) open(from, to int) {
	o := l.NewOwner(len(l.owners))
	l.owners, l.ranks = append(l.owners, o), append(l.ranks, [2]int{from, to})
	l.SetRange(o, l.bounds([2]int{from, to}))
	l.Add(o, l.keys)
}

type viewNumbers []int

func (n *viewNumbers) Hit(view int, _ Changes) int { *n = append(*n, view); return 1 }
func (n *viewNumbers) Passed(int)                  {}

// reach returns the views that a new row reaches, and the work of finding them.
func (l *ladder) reach(rank int) (found viewNumbers, work int) {
	b, c := change(l.table, nil, storetest.IntRow(0, rank)), new(Cursor[int])
	l.Begin(b)
	l.Start(c, b)
	work = l.Match(c, &found, math.MaxInt)
	slices.Sort(found)
	return found, work
}

func TestAChangeFindsEveryRangeInACrowdAndPassesOverMostOthers(t *testing.T) {
	const views, changes, ranks = 4000, 5000, 1 << 20
	l, random, total := newLadder(t), rand.New(rand.NewPCG(1, 1)), 0
	open := func() { from := random.IntN(ranks); l.open(from, from+random.IntN(1000)) }
	for range views {
		open()
	}
	for range changes {
		rank := random.IntN(ranks)
		switch i := random.IntN(len(l.owners)); {
		case l.ranks[i][0] > l.ranks[i][1]:
		case random.IntN(8) == 0:
			l.RemoveOwner(l.owners[i])
			l.ranks[i] = [2]int{1, 0}
			open()
		default:
			l.ranks[i][1] = l.ranks[i][0] + random.IntN(5000)
			l.SetRange(l.owners[i], l.bounds(l.ranks[i]), l.keys...)
			rank = l.ranks[i][1]
		}
		var want viewNumbers
		for view, r := range l.ranks {
			if r[0] <= rank && rank <= r[1] {
				want = append(want, view)
			}
		}
		got, work := l.reach(rank)
		if missing := slices.DeleteFunc(want, func(v int) bool { return slices.Contains(got, v) }); len(missing) > 0 {
			t.Fatalf("rank %d does not reach the views %v", rank, missing)
		}
		total += work - len(got)
	}
	if scan := views / 16; total/changes > scan/5 {
		t.Errorf("a change takes %d units of work besides its hits, and looking at every view would take %d", total/changes, scan)
	}
}

// Most useful under the race detector.
func TestAViewThatAddsKeysWhileABatchIsMatchedIsFoundOneWayOrTheOther(t *testing.T) {
	l := newLadder(t)
	for view := range 2000 {
		var begun atomic.Pointer[Batch]
		var matched viewNumbers
		var both sync.WaitGroup
		missed := false
		both.Go(func() {
			b, c := change(l.table, nil, storetest.IntRow(0, view)), new(Cursor[int])
			l.Begin(b)
			begun.Store(b)
			l.Start(c, b)
			l.Match(c, &matched, math.MaxInt)
		})
		both.Go(func() {
			if l.open(view, view); begun.Load() != nil {
				l.Missed(begun.Load(), nil, l.keys, l.bounds(l.ranks[view]), func(int) { missed = true })
			}
		})
		if both.Wait(); !missed && !slices.Contains(matched, view) {
			t.Fatalf("view %d was not found", view)
		}
	}
}

func BenchmarkAChangeAmongRanges(b *testing.B) {
	l, random := newLadder(b), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		from := random.IntN(1 << 20)
		l.open(from, from+1000)
	}
	for b.Loop() {
		l.reach(random.IntN(1 << 20))
	}
}
