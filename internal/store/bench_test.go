package store

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// Caches hide most of the cost of a small copy, so try -items 10000000 too.
var items = flag.Int64("items", 200_000, "rows in the largest table of the benchmarks")

const itemsInList = 500

// bench is a copy of items in lists, each with an owner and a tag, and with changes that go to the tops of the lists.
type bench struct {
	*Store
	random           *rand.Rand
	item, owner, tag *row.Table
	clock            int64
}

func numbers(values ...int64) (r row.Row) {
	var cell [8]byte
	for _, v := range values {
		r = r.Append(row.AppendInt(cell[:0], v))
	}
	return r
}

func numberKey(dst []byte, v int64) []byte {
	var cell [8]byte
	return (&row.Type{Kind: row.Int}).AppendSortKey(dst, row.AppendInt(cell[:0], v), false)
}

func newBench(b *testing.B) *bench {
	table := func(name string, columns int, key ...int) *row.Table {
		t := &row.Table{Name: name, Key: key}
		for i := range columns {
			t.Columns = append(t.Columns, row.Column{Name: string(rune('a' + i)), Type: row.Type{Kind: row.Int}})
		}
		return t
	}
	s, err := Open(b.TempDir())
	must(b, err)
	b.Cleanup(func() { must(b, s.Close()) })
	c := &bench{Store: s, random: rand.New(rand.NewPCG(1, 2)), clock: 1 << 50}
	c.item, c.owner, c.tag = table("item", 12, 0), table("owner", 6, 0), table("tag", 2, 0, 1)
	for _, column := range []int{1, 2} {
		c.item.Indexes = append(c.item.Indexes, &row.Index{Order: []row.Sort{{Column: column}, {Column: 3, Desc: true}}})
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), c.item, c.owner, c.tag})
	loader, err := s.Load(Origin{Epoch: row.Epoch{ID: "bench", Schema: schema}}, 1)
	must(b, err)
	sink := loader.Sink()
	for id := range *items {
		must(b, sink.Add(c.item, c.itemRow(id)))
		must(b, sink.Add(c.tag, numbers(id, id%10)))
		if id < c.owners() {
			must(b, sink.Add(c.owner, numbers(id, c.clock, c.clock, c.clock, c.clock, c.clock)))
		}
	}
	must(b, sink.Close())
	must(b, loader.Commit(b.Context()))
	return c
}

func (c *bench) lists() int64  { return *items/itemsInList + 1 }
func (c *bench) owners() int64 { return *items/25 + 1 }

func (c *bench) itemRow(id int64) row.Row {
	c.clock += 333
	n := c.clock
	return numbers(id, id*7919%c.lists(), c.random.Int64N(c.owners()), n, n, n, n, n, n, n, n, n)
}

// tick moves 25 of the latest fifth of the items to the tops of their lists.
func (c *bench) tick(b *testing.B) {
	ops := make([]row.Op, 25)
	for i := range ops {
		ops[i] = row.Op{Kind: row.Update, Table: c.item.ID, Row: c.itemRow(*items - 1 - c.random.Int64N(*items/5))}
	}
	tick, err := c.Apply([]row.Transaction{{Version: c.Version() + 1, Ops: ops}})
	must(b, err)
	tick.Snapshot.Release()
}

// board reads the top 50 of a list, and for each its owner and whether it has a certain tag.
func (c *bench) board(r Reader) {
	var buffers [2][32]byte
	low := numberKey(buffers[0][:0], c.random.Int64N(c.lists()))
	cursor := r.Scan(c.item.Indexes[1], low, append(low, 0xff), false)
	defer cursor.Close()
	for range 50 {
		if found, ok := cursor.Next(); ok {
			r.Get(c.owner, numberKey(buffers[1][:0], found.Row.Cell(2).Int()))
			r.Get(c.tag, numberKey(numberKey(buffers[1][:0], found.Row.Cell(0).Int()), 3))
		}
	}
}

// BenchmarkTick times the ticks alone. Flushes and merges run beside them, and show in a profile.
func BenchmarkTick(b *testing.B) {
	c := newBench(b)
	for b.Loop() {
		c.tick(b)
	}
}

// BenchmarkLargeCommit updates the first half of the items in ticks of 16,384, with flushes and merges beside them.
func BenchmarkLargeCommit(b *testing.B) {
	c := newBench(b)
	var pieces [][]row.Op
	for first := int64(0); first < *items/2; first += 16 << 10 {
		var ops []row.Op
		for id := range int64(16 << 10) {
			ops = append(ops, row.Op{Kind: row.Update, Table: c.item.ID, Row: c.itemRow(first + id)})
		}
		pieces = append(pieces, ops)
	}
	cpu := cores.TimeUsed()
	for b.Loop() {
		for i, ops := range pieces {
			tick, err := c.Apply([]row.Transaction{{Version: c.Version() + 1, Ops: ops, More: i < len(pieces)-1}})
			must(b, err)
			tick.Snapshot.Release()
		}
	}
	rows := float64(b.N * len(pieces) << 14)
	b.ReportMetric(float64(b.Elapsed())/rows, "ns/row")
	b.ReportMetric(float64(cores.TimeUsed()-cpu)/rows, "cpu-ns/row")
}

func BenchmarkBoard(b *testing.B) {
	c := newBench(b)
	for _, name := range []string{"fresh", "changed"} {
		b.Run(name, func(b *testing.B) {
			snapshot := c.Snapshot()
			defer snapshot.Release()
			for b.Loop() {
				r := snapshot.Reader()
				c.board(r)
				must(b, r.Close())
			}
		})
		for range *items / 250 {
			c.tick(b)
		}
	}
}

func BenchmarkCount(b *testing.B) {
	c := newBench(b)
	for range *items / 250 {
		c.tick(b)
	}
	snapshot := c.Snapshot()
	defer snapshot.Release()
	r := snapshot.Reader()
	for name, lists := range map[string]int64{"one list": 1, "half the table": c.lists() / 2} {
		b.Run(name, func(b *testing.B) {
			var low, high []byte
			for b.Loop() {
				first := c.random.Int64N(c.lists() / 2)
				low, high = numberKey(low[:0], first), numberKey(high[:0], first+lists)
				r.Count(c.item.Indexes[1], low, high)
			}
		})
	}
	must(b, r.Close())
}

// BenchmarkRead times each kind of read, from as many goroutines as -cpu says, in a table that has a large run, a small
// one and a memtable. Each reader serves 64 reads.
func BenchmarkRead(b *testing.B) {
	c := newBench(b)
	c.Want([]IndexSpec{{Table: c.item, Order: []row.Sort{{Column: 1}, {Column: 4, Desc: true}}}})
	must(b, c.AwaitIndexes(b.Context()))
	for round := range 2 {
		for range *items / 2500 {
			c.tick(b)
		}
		if round == 0 {
			must(b, c.Sync())
		}
	}
	snapshot := c.Snapshot()
	defer snapshot.Release()
	local := localsIn(snapshot, c.item)[0]
	scan := func(r Reader, x *row.Index, low, high []byte, reverse bool, limit int) {
		cursor := r.Scan(x, low, high, reverse)
		for _, ok := cursor.Next(); ok && limit > 1; _, ok = cursor.Next() {
			limit--
		}
		cursor.Close()
	}
	children := func(r Reader, x *row.Index, key []byte, parent int64, reverse bool, limit int) {
		key = numberKey(key, parent)
		scan(r, x, key, append(key, 0xff), reverse, limit)
	}
	for _, kind := range []struct {
		name string
		read func(r Reader, key []byte, id int64)
	}{
		{"get", func(r Reader, key []byte, id int64) { r.Get(c.item, numberKey(key, id)) }},
		{"get in a small table", func(r Reader, key []byte, id int64) { r.Get(c.owner, numberKey(key, id%500)) }},
		{"get nothing", func(r Reader, key []byte, id int64) { r.Get(c.tag, numberKey(numberKey(key, id), 11)) }},
		{"no child", func(r Reader, key []byte, id int64) { children(r, c.item.Indexes[2], key, c.owners()+id, false, 99) }},
		{"one child", func(r Reader, key []byte, id int64) { children(r, c.tag.Indexes[0], key, id, false, 99) }},
		{"25 children", func(r Reader, key []byte, id int64) { children(r, c.item.Indexes[2], key, id/25, false, 99) }},
		{"first of 500", func(r Reader, key []byte, id int64) { children(r, c.item.Indexes[1], key, id%c.lists(), false, 1) }},
		{"500 children", func(r Reader, key []byte, id int64) { children(r, c.item.Indexes[1], key, id%c.lists(), false, 999) }},
		{"500 in reverse", func(r Reader, key []byte, id int64) { children(r, c.item.Indexes[1], key, id%c.lists(), true, 999) }},
		{"first of 500, local", func(r Reader, key []byte, id int64) { children(r, local, key, id%c.lists(), false, 1) }},
		{"500 children, local", func(r Reader, key []byte, id int64) { children(r, local, key, id%c.lists(), false, 999) }},
		{"5000 by key", func(r Reader, key []byte, id int64) {
			scan(r, c.item.Indexes[0], numberKey(key, id%(*items-5000)), pastAll, false, 5000)
		}},
		{"5000 by key in reverse", func(r Reader, key []byte, id int64) {
			scan(r, c.item.Indexes[0], nil, numberKey(key, id%(*items-5000)+5000), true, 5000)
		}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				key := make([]byte, 0, 128)
				for more := true; more; {
					r := snapshot.Reader()
					for i := 0; i < 64 && more; i++ {
						if more = pb.Next(); more {
							kind.read(r, key, rand.Int64N(*items))
						}
					}
					must(b, r.Close())
				}
			})
		})
	}
}
