package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/engine/group"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/lab/spike/census"
	"github.com/levada-sync/levada/protocol"
)

const largestCounted, roundSize = 512, 256

func threadTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

type flatSet struct {
	ref, size uint32
	tables    uint64
}

// term is one row of a delta.
type term struct {
	key, old, new, oldSum, newSum, table uint32
}

type flatGroup struct {
	slots  []flatSet
	counts []uint32 // a key is there once for each counted set that has it
	large  uint64   // the places that are not counted, modulo 64
	digest uint32
}

type maker struct {
	*table
	words         []uint64
	tables        []*row.Table
	memo          map[[2]uint32][]term
	room, merged  []term
	deltas        [][]term
	puts, deletes protocol.Items
	key           row.Row
}

func (m *maker) members(s flatSet) []uint64 { return m.words[s.ref:][:s.size] }

func (m *maker) between(from, to flatSet) []term {
	if d, ok := m.memo[[2]uint32{from.ref, to.ref}]; ok {
		return d
	}
	start := len(m.room)
	for a, b := m.members(from), m.members(to); len(a)+len(b) > 0; {
		var old, new uint64
		switch {
		case len(a) > 0 && len(b) > 0 && a[0] == b[0]:
			a, b = a[1:], b[1:]
			continue
		case len(b) == 0 || len(a) > 0 && a[0]>>32 < b[0]>>32:
			old, a = a[0], a[1:]
		case len(a) == 0 || b[0]>>32 < a[0]>>32:
			new, b = b[0], b[1:]
		default:
			old, new, a, b = a[0], b[0], a[1:], b[1:]
		}
		t := term{key: uint32((old | new) >> 32), old: uint32(old), new: uint32(new)}
		if old != 0 {
			id, cells, _ := m.item(t.old)
			t.table, t.oldSum = id, protocol.Hash(id, cells)
		}
		if new != 0 {
			id, cells, _ := m.item(t.new)
			t.table, t.newSum = id, protocol.Hash(id, cells)
		}
		m.room = append(m.room, t)
	}
	m.memo[[2]uint32{from.ref, to.ref}] = m.room[start:]
	return m.room[start:]
}

func (g *flatGroup) home(key uint32) int { return int(uint64(key) * uint64(len(g.counts)) >> 32) }

func (g *flatGroup) add(key uint32) {
	i := g.home(key)
	for g.counts[i] != 0 {
		i = next(i, len(g.counts))
	}
	g.counts[i] = key
}

func (g *flatGroup) find(key uint32) (i int) {
	for i = g.home(key); g.counts[i] != 0 && g.counts[i] != key; {
		i = next(i, len(g.counts))
	}
	return i
}

func (g *flatGroup) remove(key uint32) {
	i := g.find(key)
	for j := next(i, len(g.counts)); g.counts[j] != 0; j = next(j, len(g.counts)) {
		if mayMove(g.home(g.counts[j]), i, j) {
			g.counts[i], i = g.counts[j], j
		}
	}
	g.counts[i] = 0
}

func (m *maker) holds(g *flatGroup, t *term) bool {
	if g.counts != nil && g.counts[g.find(t.key)] != 0 {
		return true
	}
	for place := 0; g.large != 0 && place < len(g.slots); place++ {
		if s := g.slots[place]; g.large>>(place%64)&1 != 0 && s.tables&rows.TableBit(t.table) != 0 {
			set, i := m.members(s), int(uint64(t.key)*uint64(s.size)>>32)
			for i > 0 && uint32(set[i]>>32) > t.key {
				i--
			}
			for i < len(set)-1 && uint32(set[i]>>32) < t.key {
				i++
			}
			if uint32(set[i]>>32) == t.key {
				return true
			}
		}
	}
	return false
}

func (m *maker) patch(g *flatGroup, places []int, views []int32, now []flatSet) (items int) {
	m.merged, m.deltas, m.puts, m.deletes = m.merged[:0], m.deltas[:0], m.puts[:0], m.deletes[:0]
	for _, place := range places {
		d := m.between(g.slots[place], now[views[place]])
		m.deltas, m.merged = append(m.deltas, d), append(m.merged, d...)
		for i := 0; g.counts != nil && i < len(d); i++ {
			if d[i].old == 0 || d[i].new == 0 {
				mapped.Prefetch(&g.counts[g.home(d[i].key)], 1)
			}
		}
	}
	all := m.merged
	if len(places) > 1 {
		slices.SortFunc(all, func(a, b term) int { return cmp.Compare(a.key, b.key) })
		all = all[:0]
		for _, t := range m.merged {
			if n := len(all) - 1; n < 0 || all[n].key != t.key {
				all = append(all, t)
			} else {
				a := &all[n]
				a.old, a.new, a.oldSum, a.newSum = cmp.Or(a.old, t.old), cmp.Or(a.new, t.new), a.oldSum|t.oldSum, a.newSum|t.newSum
			}
		}
	}
	for i := range all {
		if t := &all[i]; t.old == 0 && m.holds(g, t) {
			t.old, t.oldSum = t.new, t.newSum
		}
	}
	for i, place := range places {
		if g.slots[place] = now[views[place]]; g.large>>(place%64)&1 != 0 {
			continue
		}
		for _, t := range m.deltas[i] {
			if t.old == 0 {
				g.add(t.key)
			} else if t.new == 0 {
				g.remove(t.key)
			}
		}
	}
	for i := range all {
		t := &all[i]
		if t.old == t.new || t.new == 0 && m.holds(g, t) {
			continue
		}
		_, cells, item := m.item(cmp.Or(t.new, t.old))
		if t.new == 0 {
			m.key = m.tables[t.table].AppendKey(m.key[:0], cells)
			m.deletes = m.deletes.Append(t.table, m.key)
		} else if t.oldSum != t.newSum { // the product compares the cells, once, when it makes the delta
			m.puts = append(m.puts, item...)
		} else {
			continue
		}
		g.digest, items = g.digest+t.newSum-t.oldSum, items+1
	}
	return items
}

// patches replays the node's repairs, and makes every patch in four ways, which must agree.
func patches(c *census.Census, copies int) {
	runtime.LockOSThread()
	tables, w, cache := tablesOf(c, copies), newTable(len(c.Rows)*copies).worker(), rows.NewCache(1<<16)
	words, n := mapped.As[uint64](w.memory), len(c.Views)
	sets, flat, most := make([]*rows.Set, n*copies), make([]flatSet, n*copies), make([]int, n)
	apply := func(view int, changes [][2]int32) {
		var list []rows.Member
		for _, pair := range changes {
			for side, number := range pair {
				if r := c.Rows[number]; number != 0 {
					t := tables[r.Table+uint32(view/n*64)]
					list = append(list, rows.Member{Hash: hasher.Key(t.ID, r.Key), Count: int32(2*side - 1), Row: cache.Row(t, r.Cells, r.Version)})
				}
			}
		}
		sets[view], _ = sets[view].Apply(list)
		s := flatSet{ref: w.alloc(32 + 9*sets[view].Len())}
		for m := range sets[view].All() {
			words[s.ref+s.size] = w.intern(m.Hash, m.Row.Table(), m.Row.Key(), m.Row.Cells(), m.Row.Version())
			s.size, s.tables = s.size+1, s.tables|rows.TableBit(m.Row.Table())
		}
		slices.Sort(words[s.ref:][:s.size])
		flat[view] = s
	}
	for view := range sets {
		var changes [][2]int32
		for _, r := range c.Views[view%n].Rows {
			changes = append(changes, [2]int32{0, r})
		}
		apply(view, changes)
		most[view%n] = len(changes)
	}
	slices.SortStableFunc(c.Repairs, func(a, b census.Repair) int { return cmp.Compare(a.Tick, b.Tick) })
	size := slices.Clone(most)
	for _, r := range c.Repairs {
		for _, pair := range r.Changes {
			size[r.View] += int(min(pair[1], 1) - min(pair[0], 1))
			most[r.View] = max(most[r.View], size[r.View])
		}
	}
	repairs := c.Repairs
	for ; repairs[0].Tick <= c.First; repairs = repairs[1:] {
		for i := range copies {
			apply(int(repairs[0].View)+i*n, repairs[0].Changes)
		}
	}

	type old struct {
		sent      []*rows.Set
		directory group.Directory
		digest    uint32
	}
	count := len(c.Groups) * copies
	var today group.Maker
	olds, views, subscribers := make([]old, count), make([][]int32, count), make([][][2]int, len(sets))
	names := []string{"counts, published delta", "counts, a difference for each round", "no counts, published delta", "today"}
	var groups [3][]flatGroup
	for g := range count {
		for _, v := range c.Groups[g/copies] {
			if !c.Views[v].Ended {
				v += int32(g % copies * n)
				subscribers[v] = append(subscribers[v], [2]int{g, len(views[g])})
				views[g], olds[g].sent = append(views[g], v), append(olds[g].sent, sets[v])
			}
		}
		today.List(&olds[g].directory, olds[g].sent)
		for way := range groups {
			f, room := flatGroup{slots: mapped.As[flatSet](w.memory[int(w.alloc(16*len(views[g])+8))*8:])[:len(views[g])]}, 32
			for place, v := range views[g] {
				if f.slots[place] = flat[v]; most[int(v)%n] > largestCounted || way == 2 {
					f.large |= 1 << (place % 64)
				} else {
					room += most[int(v)%n] * 3 / 2
				}
			}
			if way != 2 {
				f.counts = mapped.As[uint32](w.memory[int(w.alloc(4*room))*8:])[:room]
			}
			for place, s := range f.slots {
				for i := uint32(0); i < s.size && f.large>>(place%64)&1 == 0; i++ {
					f.add(uint32(words[s.ref+i] >> 32))
				}
			}
			groups[way] = append(groups[way], f)
		}
	}

	runtime.GC()
	debug.SetGCPercent(-1)
	m, stale := maker{table: w.table, words: words, tables: tables, memo: map[[2]uint32][]term{}}, make([][]int, count)
	tick := c.First
	for half, beat := range []int64{1, 6} {
		var took [4]time.Duration
		var items [4]int
		var publishing time.Duration
		var replaced []group.Replaced
		made, published := 0, 0
		for turn := 0; tick < c.First+(c.Last-c.First)*int64(half+1)/2; turn++ {
			var dirty []int
			var changed []int
			var before []flatSet
			seen := map[int]bool{}
			for tick += beat; len(repairs) > 0 && repairs[0].Tick <= tick; repairs = repairs[1:] {
				for i := range copies {
					v := int(repairs[0].View) + i*n
					if !seen[v] {
						seen[v], changed, before = true, append(changed, v), append(before, flat[v])
						for _, s := range subscribers[v] {
							if stale[s[0]] = append(stale[s[0]], s[1]); len(stale[s[0]]) == 1 {
								dirty = append(dirty, s[0])
							}
						}
					}
					apply(v, repairs[0].Changes)
				}
			}
			for _, g := range dirty {
				slices.Sort(stale[g])
			}
			made, published = made+len(dirty), published+2*len(changed)
			for i := range 4 {
				way := (i + turn) % 4 // each in turn comes first
				m.memo, m.room = map[[2]uint32][]term{}, m.room[:0]
				began := threadTime()
				if way == 0 || way == 2 {
					for j, v := range changed {
						m.between(before[j], flat[v])
					}
					publishing += threadTime() - began
					began = threadTime()
				}
				for j, g := range dirty {
					if way == 1 && j%roundSize == 0 {
						clear(m.memo)
						m.room = m.room[:0]
					}
					if way < 3 {
						mapped.Prefetch(&groups[way][dirty[min(j+4, len(dirty)-1)]], 1)
						soon := dirty[min(j+2, len(dirty)-1)]
						mapped.Prefetch(&groups[way][soon].slots[stale[soon][0]], 1)
						items[way] += m.patch(&groups[way][g], stale[g], views[g], flat)
						continue
					}
					o := &olds[g]
					replaced = replaced[:0]
					for _, place := range stale[g] {
						replaced, o.sent[place] = append(replaced, group.Replaced{Place: place, Old: o.sent[place]}), sets[views[g][place]]
					}
					p := protocol.Patch{Digest: o.digest}
					today.Diff(&p, &group.Sets{After: o.sent, Replaced: replaced}, &o.directory)
					o.digest, items[3] = p.Digest, items[3]+p.PutCount+p.DeleteCount
				}
				took[way] += threadTime() - began
			}
			for _, g := range dirty {
				stale[g] = stale[g][:0]
				for way := range groups {
					if groups[way][g].digest != olds[g].digest {
						panic("another digest: " + names[way])
					}
				}
			}
		}
		fmt.Printf("every %d ticks: %d patches, items %v; %d deltas of %d ns\n", beat, made, items, published/2, int(publishing)/published)
		for way, name := range names {
			fmt.Printf("%7d ns a patch: %s\n", int(took[way])/made, name)
		}
	}
}
