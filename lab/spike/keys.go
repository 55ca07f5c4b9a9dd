package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sort"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// keysOnly compares lists of 50 that hold their cells with lists that read the real copy for them.
func keysOnly(count int) {
	const limit, lists, tries = 50, 100_000, 20_000
	dir := must(os.MkdirTemp("", "spike"))
	defer os.RemoveAll(dir)
	item := storetest.IntTable("item", 1, []string{"id", "a", "b", "c", "d", "e"})
	s := must(store.Open(dir))
	defer s.Close()
	loader := must(s.Load(store.Origin{Epoch: row.Epoch{ID: "spike", Schema: row.NewSchema([]*row.Table{row.Ledger(), item})}}, 1))
	sink, cellsOf := loader.Sink(), func(id int) row.Row { return storetest.IntRow(id, 1<<50+id, 1<<50, 1<<50, 1<<50, 1<<50) }
	for id := range count {
		must(0, sink.Add(item, cellsOf(id)))
	}
	must(0, sink.Close())
	must(0, loader.Commit(context.Background()))
	w, ids, refs := newTable(limit*lists).worker(), make([]int32, limit*lists), make([]uint32, limit*lists)
	for i := range ids {
		ids[i] = rand.Int32N(int32(count))
		key := storetest.IntRow(int(ids[i]))
		refs[i] = uint32(w.intern(hasher.Key(1, key), 1, key, cellsOf(int(ids[i])), 1))
	}
	snapshot := s.Snapshot()
	defer snapshot.Release()
	reader := snapshot.Reader()
	defer reader.Close()
	var key, cell, frame []byte
	get := func(i int) row.Row {
		cell = row.AppendInt(cell[:0], int64(ids[i]))
		key = item.Type(0).AppendSortKey(key[:0], cell, false)
		found, _ := reader.Get(item, key)
		return found.Row
	}
	for i := range ids { // so that no page is read for the first time
		get(i)
	}
	runtime.LockOSThread()
	for turn := range 6 {
		name, read := "keys", get
		if turn%2 == 1 {
			name, read = "cells", func(i int) row.Row { _, cells, _ := w.item(refs[i]); return cells }
		}
		began := threadTime()
		for range tries {
			first, sought := rand.IntN(lists)*limit, int64(1<<50+rand.IntN(count))
			_ = sort.Search(limit, func(i int) bool { return read(first+i).Cell(1).Int() >= sought })
		}
		placed := threadTime()
		for range tries {
			first := rand.IntN(lists) * limit
			for i := 0; name == "cells" && i < limit; i++ {
				mapped.Prefetch(w.header(refs[first+i]), 2)
			}
			frame = frame[:0]
			for i := range limit {
				frame = append(frame, read(first+i)...)
			}
		}
		fmt.Printf("%-5s place one row: %v; send all 50: %v\n", name, (placed-began)/tries, (threadTime()-placed)/tries)
	}
}
