package patch

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/protocol"
)

var schema = row.NewSchema([]*row.Table{
	row.Ledger(), storetest.IntTable("a", 1, []string{"id", "value"}), storetest.IntTable("b", 1, []string{"id", "value"}),
})

type item struct {
	table uint32
	key   string
}

// replica is the naive model: every row that some set has, by its key.
type replica map[item]rows.Row

func itemOf(r rows.Row) item { return item{r.Table(), string(r.KeyCells())} }

func union(sets []rows.Set) replica {
	all := replica{}
	for _, set := range sets {
		for m := range set.All() {
			all[itemOf(m.Row)] = m.Row
		}
	}
	return all
}

func (r replica) digest() (sum uint32) {
	for item, held := range r {
		sum += protocol.Hash(item.table, held.Cells())
	}
	return sum
}

// check fails unless a patch has exactly what differs between two replicas. It may also put a row that resend allows.
func check(t *testing.T, what string, p *protocol.Patch, moved int, from, to replica, resend func(rows.Row) bool) {
	t.Helper()
	puts, deletes, gained := map[item]string{}, map[item]string{}, 0
	for item, r := range to {
		if old := from[item]; old.IsZero() || string(old.Cells()) != string(r.Cells()) || resend != nil && resend(r) {
			puts[item] = string(r.Cells())
		}
		if from[item].IsZero() {
			gained++
		}
	}
	for item := range from {
		if to[item].IsZero() {
			deletes[item] = item.key
		}
	}
	same := func(items protocol.Items, count int, want map[item]string) bool {
		got := map[item]string{}
		for table, cells := range items.All() {
			got[item{table, string(row.Row{}.Append(row.Row(cells).Cell(0)))}] = string(cells)
		}
		listed, _ := items.Count()
		return listed == len(want) && count == listed && maps.Equal(got, want)
	}
	if !same(p.Puts, p.PutCount, puts) || !same(p.Deletes, p.DeleteCount, deletes) || p.Digest != to.digest() || moved != gained+len(deletes) {
		t.Fatalf("%s: got %d puts, %d deletes, %d moved keys and the digest %d; want %d, %d, %d and %d",
			what, p.PutCount, p.DeleteCount, moved, p.Digest, len(puts), len(deletes), gained+len(deletes), to.digest())
	}
}

// world is a database, and views that each hold some of its rows.
type world struct {
	*rand.Rand
	hasher  rows.Hasher
	cache   *rows.Table
	version uint64
	db      []rows.Row
	views   []rows.Set
}

func (w *world) write(i int) {
	w.db[i] = w.cache.Intern(schema.Tables[1+i%2], storetest.IntRow(i/2, w.IntN(3)), w.version)
}

// step changes some rows, and then the views: rows enter and leave them, and now and then a whole view comes or goes.
func (w *world) step() {
	w.version++
	for range w.IntN(4) {
		w.write(w.IntN(len(w.db)))
	}
	w.views = slices.Clone(w.views)
	for i, set := range w.views {
		if w.IntN(10) == 0 {
			set = rows.Set{}
		}
		toggled := map[int]bool{}
		for range w.IntN(1+len(w.db)>>w.IntN(8)) * w.IntN(2) {
			toggled[w.IntN(len(w.db))] = true
		}
		var changes []rows.Member
		for j, r := range w.db {
			old := set.Version(r)
			if !old.IsZero() {
				changes = append(changes, rows.Member{Count: -1, Row: old})
			}
			if (!old.IsZero()) != toggled[j] {
				changes = append(changes, rows.Member{Count: 1, Row: r})
			}
		}
		w.views[i], _ = w.cache.Apply(set, changes)
	}
	if i, j := w.IntN(len(w.views)), w.IntN(len(w.views)); w.IntN(10) == 0 {
		w.views[i] = w.views[j] // two queries share a view
	}
}

func between(before, after []rows.Set) *Sets {
	sets := &Sets{After: after}
	for place, old := range before {
		sets.Tables = append(sets.Tables, TablesOf(after[place].Tables()))
		if old != after[place] {
			sets.Replaced = append(sets.Replaced, Replaced{place, old})
		}
	}
	return sets
}

func TestAPatchIsTheDifferenceBetweenTwoUnions(t *testing.T) {
	var m Maker // one for all, as on a node
	for seed := range uint64(66) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 1))}
		w.hasher = rows.Hasher{Seed: seed, Distinct: []uint64{0, 0, 1, 5}[w.IntN(4)]}
		w.db, w.views = make([]rows.Row, 2+w.IntN(150)), make([]rows.Set, 1+w.IntN(6))
		switch seed % 20 {
		case 0: // sets that grow to several pages, and shrink again
			w.hasher.Distinct, w.db = 0, make([]rows.Row, 1536)
		case 1: // many sets
			w.hasher.Distinct, w.db, w.views = 0, make([]rows.Row, 250), make([]rows.Set, 192)
		}
		w.cache = rows.NewTable(w.hasher)
		for i := range w.db {
			w.write(i)
		}
		var sketches Sketches
		for range 40 {
			before, version := w.views, w.version
			for range 1 + w.IntN(3) {
				w.step()
			}
			from, to := union(before), union(w.views)

			p := &protocol.Patch{Digest: from.digest()}
			sets := between(before, w.views)
			sketches.Fit(len(before))
			sets.Sketches = sketches
			check(t, "a change", p, m.Diff(p, sets), from, to, nil)

			var record Record
			m.Keys(&record, before)
			checkRecord(t, &record, before)
			p = new(protocol.Patch)
			check(t, "a resume", p, m.Resume(p, resume.ByKeys(record.Keys, version), schema, w.views), from, to,
				func(r rows.Row) bool { return r.Version() > version })

			p = &protocol.Patch{Digest: from.digest()}
			maps.DeleteFunc(from, func(held item, _ rows.Row) bool { return held.table != 1 })
			check(t, "a migration", p, m.Migrate(p, between(before, w.views), func(table uint32) bool { return table == 1 }), from, to, nil)
			m.Reset()
		}
	}
}

func checkRecord(t *testing.T, record *Record, sets []rows.Set) {
	t.Helper()
	got, want := map[item]uint32{}, map[item]uint32{}
	for table, key := range record.Keys.All() {
		got[item{table, string(key)}] = record.Counts[len(got)]
	}
	for _, set := range sets {
		for m := range set.All() {
			want[itemOf(m.Row)]++
		}
	}
	if !maps.Equal(got, want) || len(record.Counts) != len(want) {
		t.Fatalf("the record has %v, want %v", got, want)
	}
}

func TestAChangeAmongLargeViewsLooksAtFewRowsAndALargePatchPauses(t *testing.T) {
	const views, size = 10, 10_000
	cache := rows.NewTable(rows.Hasher{})
	members := func(from, to int) (list []rows.Member) {
		for id := from; id < to; id++ {
			r := cache.Intern(schema.Tables[1], storetest.IntRow(id, 0), 1)
			list = append(list, rows.Member{Count: 1, Row: r})
		}
		return list
	}
	before := make([]rows.Set, views)
	for i := range before {
		before[i], _ = cache.Apply(before[i], members(i*size, (i+1)*size))
	}
	after := slices.Clone(before)
	after[3], _ = cache.Apply(after[3], members(-1, 0))

	pauses := 0
	m := Maker{Pause: func(int, int) { pauses++ }}
	m.Diff(new(protocol.Patch), between(before, after))
	if looked, _ := m.Reset(); looked > 1+views || pauses > 0 {
		t.Errorf("one new row took %d looks and %d pauses", looked, pauses)
	}
	if m.Diff(new(protocol.Patch), between(make([]rows.Set, views), after)); pauses < views*size/4096 {
		t.Errorf("a patch of %d rows paused %d times", views*size, pauses)
	}
}

// Groups have some of the same views in different places, and have been sent different versions of them.
func TestGroupsShareADifferenceAndGetWhatEachWouldAlone(t *testing.T) {
	type group struct {
		views    []int
		sent     []rows.Set
		sketches Sketches
	}
	var pauses []int
	pause := func(rows, bytes int) { pauses = append(pauses, rows, bytes) }
	diff := func(m *Maker, sets *Sets, digest uint32) (p *protocol.Patch, moved int, frame []byte, price []int) {
		p, pauses = &protocol.Patch{Digest: digest}, nil
		moved = m.Diff(p, sets)
		frame = p.Append(nil)
		pause(m.Reset())
		return p, moved, frame, pauses
	}
	shared, patches := Maker{Pause: pause}, 0
	for seed := range uint64(40) {
		release := threshold.Lower(seed % 2 * seed)
		w := &world{Rand: rand.New(rand.NewPCG(seed, 2)), db: make([]rows.Row, 20+8*seed), views: make([]rows.Set, 5)}
		w.cache = rows.NewTable(rows.Hasher{Seed: seed, Distinct: []uint64{0, 0, 5}[seed%3]})
		for i := range w.db {
			w.write(i)
		}
		groups := make([]group, 20)
		for i := range groups {
			groups[i].views = w.Perm(len(w.views))[:3+w.IntN(3)]
			groups[i].sent = make([]rows.Set, len(groups[i].views))
		}
		for range 20 {
			w.step()
			for i := range groups[:len(groups)-w.IntN(4)] {
				g, after := &groups[i], []rows.Set(nil)
				for _, view := range g.views {
					after = append(after, w.views[view])
				}
				from, sets := union(g.sent), between(g.sent, after)
				_, _, alone, priceAlone := diff(&Maker{Pause: pause}, sets, from.digest())
				g.sketches.Fit(len(after))
				sets.Sketches = g.sketches
				p, moved, frame, price := diff(&shared, sets, from.digest())
				if err := p.Decode(frame); err != nil || !bytes.Equal(frame, alone) || !slices.Equal(price, priceAlone) {
					t.Fatalf("seed %d: a patch or its price (%v, alone %v) differs: %v", seed, price, priceAlone, err)
				}
				check(t, "a change", p, moved, from, union(after), nil)
				g.sent, patches = after, patches+1
			}
		}
		release()
	}
	if made := shared.recent.made; made > patches*3/4 {
		t.Errorf("%d patches took %d comparisons", patches, made)
	}
}

func TestAChangeOfASharedViewIsComparedOnceAndReadsFewOtherSets(t *testing.T) {
	const groups, ownSets, size = 200, 10, 50
	table, id := rows.NewTable(rows.Hasher{}), 0
	grow := func(set rows.Set, by int) rows.Set {
		var added []rows.Member
		for range by {
			id++
			added = append(added, rows.Member{Count: 1, Row: table.Intern(schema.Tables[1], storetest.IntRow(id, 0), 1)})
		}
		set, _ = table.Apply(set, added)
		return set
	}
	shared, own, sketches := grow(rows.Set{}, size), make([][]rows.Set, groups), make([]Sketches, groups)
	for g := range own {
		for range ownSets {
			own[g] = append(own[g], grow(rows.Set{}, size))
		}
		sketches[g].Fit(ownSets + 1)
	}
	var m Maker
	for commits := 1; commits <= 2; commits++ {
		next, read := grow(shared, 1), 0
		for g := range own {
			sets := between(append(slices.Clip(own[g]), shared), append(slices.Clip(own[g]), next))
			sets.Sketches = sketches[g]
			m.Diff(new(protocol.Patch), sets)
			read += len(m.looks)
		}
		if shared = next; m.recent.made != commits || commits > 1 && read > groups*ownSets/10 {
			t.Errorf("%d commits took %d comparisons, and the last read %d sets", commits, m.recent.made, read)
		}
	}
}
