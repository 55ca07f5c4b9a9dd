package main

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/lab/spike/census"
)

func cpu() time.Duration {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// tablesOf also puts each key in front of its cells, if it is not there, since the spike has no schema.
func tablesOf(c *census.Census, copies int) []*row.Table {
	tables := make([]*row.Table, 64*copies)
	var apart [64]bool
	for _, r := range c.Rows[1:] {
		apart[r.Table%64] = apart[r.Table%64] || !bytes.HasPrefix(r.Cells, r.Key)
	}
	for i := 1; i < len(c.Rows); i++ {
		r := &c.Rows[i]
		if r.Table %= 64; r.Table == 0 {
			r.Key = row.Row{}.Append(r.Key)
		}
		if apart[r.Table] || r.Table == 0 {
			r.Cells = slices.Concat(r.Key, r.Cells)
		}
		for id := r.Table; int(id) < len(tables) && tables[id] == nil; id += 64 {
			n, _ := row.Row(r.Key).Count()
			tables[id] = &row.Table{ID: id, Key: []int{0, 1, 2, 3, 4}[:n]}
		}
	}
	return tables
}

// intern opens and closes every view on three cores: as today, and with each row once.
func intern(c *census.Census, copies int) {
	const workers = 3
	tables, total := tablesOf(c, copies), 0
	source := make([][]census.Row, len(c.Views)) // in the order of reading, since a view has just read what it keeps
	for i, v := range c.Views {
		for _, n := range v.Rows {
			r := c.Rows[n]
			r.Cells = slices.Clone(r.Cells)
			r.Key, total = r.Cells[:len(r.Key)], total+copies
			source[i] = append(source[i], r)
		}
	}
	distinct := len(c.Rows) * copies
	*c = census.Census{}
	each := func(name string, f func(worker, view int, shift uint32, read []census.Row)) {
		runtime.GC()
		var all sync.WaitGroup
		began := cpu()
		for w := range workers {
			all.Go(func() {
				for i := w; i < len(source)*copies; i += workers {
					f(w, i, uint32(i%copies*64), source[i/copies])
				}
			})
		}
		all.Wait()
		fmt.Printf("%-36s %4d ns a row\n", name, int(cpu()-began)/total)
	}
	collect := func() time.Duration { runtime.GC(); began := cpu(); runtime.GC(); return cpu() - began }

	t, held := newTable(distinct), make([][2]uint32, len(source)*copies)
	ws, base := [workers]*worker{t.worker(), t.worker(), t.worker()}, collect()
	members := func(view int) []uint64 { return mapped.As[uint64](t.memory[int(held[view][0])*8:])[:held[view][1]] }
	for round, ahead := range []bool{true, false, true, false, true} { // the first also faults the pages in
		each(fmt.Sprint("intern, fetching ahead: ", ahead), func(w, view int, shift uint32, read []census.Row) {
			held[view] = [2]uint32{ws[w].alloc(32 + 9*len(read)), uint32(len(read))}
			set := members(view)
			for i, r := range read {
				if set[i] = uint64(hasher.Key(r.Table+shift, r.Key)); ahead {
					slots, at := t.home(uint32(set[i]))
					mapped.Prefetch(&slots[at], 1)
				}
			}
			for i := 0; ahead && i < len(read); i++ {
				for slots, at := t.home(uint32(set[i])); slots[at] != 0; at = next(at, len(slots)) {
					if slots[at]>>36 == set[i]>>4 {
						mapped.Prefetch(t.header(uint32(slots[at])), 2)
						break
					}
				}
			}
			for i, r := range read {
				set[i] = ws[w].intern(uint32(set[i]), r.Table+shift, r.Key, r.Cells, r.Version)
			}
			slices.Sort(set)
		})
		if round == 0 {
			fmt.Printf("flat: %d MB; a collection takes %v more\n", (int(t.used.Load())+8*len(t.slots))>>20, collect()-base)
			began, marks, dead := cpu(), make([]uint64, t.used.Load()/16/64+1), 0
			for view := range held {
				for _, m := range members(view) {
					marks[uint32(m)/128] |= 1 << (uint32(m) / 2 % 64)
				}
			}
			for _, m := range t.slots {
				dead += int(^marks[uint32(m)/128] >> (uint32(m) / 2 % 64) & min(m, 1))
			}
			fmt.Println("marking and sweeping them ourselves:", cpu()-began, "dead:", dead)
		}
		each(fmt.Sprint("release, fetching ahead: ", ahead), func(w, view int, _ uint32, read []census.Row) {
			set := members(view)
			for i := 0; ahead && i < len(set); i++ {
				slots, at := t.home(uint32(set[i] >> 32))
				mapped.Prefetch(&slots[at], 1)
				mapped.Prefetch(t.header(uint32(set[i])), 1)
			}
			for _, m := range set {
				ws[w].release(m)
			}
			ws[w].giveBack(held[view][0], 32+9*len(read))
		})
		if slices.Max(t.slots) != 0 {
			panic("a row has leaked")
		}
	}

	cache, sets := rows.NewCache(1<<16), make([]*rows.Set, len(held))
	var packers [workers]rows.Packer
	var deltas [workers][]rows.Member
	var before, after runtime.MemStats
	base = collect()
	runtime.ReadMemStats(&before)
	for range 3 {
		each("today, with its collections", func(w, view int, shift uint32, read []census.Row) {
			list := deltas[w][:0]
			for _, r := range read {
				kept := cache.PackedRow(&packers[w], tables[r.Table+shift], r.Cells, r.Version)
				list = append(list, rows.Member{Hash: hasher.Key(r.Table+shift, r.Key), Count: 1, Row: kept})
			}
			packers[w].Finish(func(move func(**rows.Row)) {
				for i := range list {
					move(&list[i].Row)
				}
			})
			sets[view], _ = (*rows.Set)(nil).Apply(list)
			deltas[w] = list
		})
	}
	took := collect() - base
	runtime.ReadMemStats(&after)
	fmt.Printf("today: %d MB; a collection takes %v more\n", (after.HeapAlloc-before.HeapAlloc)>>20, took)
	runtime.KeepAlive(sets)
	runtime.KeepAlive(source)
}
