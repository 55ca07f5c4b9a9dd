package patch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// BenchmarkDiff makes patches for clients whose sets are not in the processor's cache. Each client has 40 sets with 900
// rows, and a third of its sets have the table that changes.
func BenchmarkDiff(b *testing.B) {
	const clients, setsEach = 8000, 40
	table, id := rows.NewTable(rows.Hasher{}), 0
	defer table.Close()
	members := func(of *row.Table, n int, count int32) (list []rows.Member) {
		for range n {
			id++
			list = append(list, rows.Member{Count: count, Row: table.Intern(of, storetest.IntRow(id, 0), 1)})
		}
		return list
	}
	apply := func(s rows.Set, changes ...rows.Member) rows.Set { s, _ = table.Apply(s, changes); return s }
	all := make([][]rows.Set, clients)
	for c := range all {
		for i := range setsEach {
			all[c] = append(all[c], apply(rows.Set{}, members(schema.Tables[1+min(i%3, 1)], 1+i%2*43, 1)...))
		}
	}
	list := members(schema.Tables[1], 50, 1)
	shared, first := apply(rows.Set{}, slices.Clone(list)...), rows.Member{Count: -1, Row: list[0].Row}
	updated := table.Intern(schema.Tables[1], storetest.IntRow(id-49, 1), 2)
	for name, other := range map[string]rows.Set{
		"a row changes":         apply(shared, first, rows.Member{Count: 1, Row: updated}),
		"a row comes, one goes": apply(shared, first, members(schema.Tables[1], 1, 1)[0]),
		"50 rows come or go":    {},
	} {
		b.Run(name, func(b *testing.B) {
			var m Maker
			var p protocol.Patch
			order := rand.Perm(clients)
			for c := range all {
				all[c] = append(all[c][:setsEach], shared)
			}
			sets := Sets{Replaced: []Replaced{{Place: setsEach}}}
			for _, set := range all[0] { // every client has the same
				sets.Tables = append(sets.Tables, TablesOf(set.Tables()))
			}
			for i := 0; b.Loop(); i++ {
				c, from, to := order[i%clients], shared, other
				if i/clients%2 == 1 {
					from, to = to, from
				}
				sets.After, sets.Replaced[0].Old, all[c][setsEach] = all[c], from, to
				m.Diff(&p, &sets)
			}
		})
	}
}
