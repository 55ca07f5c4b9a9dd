package ivm

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

const cardsOnBoard = 50

// boards returns a function that hydrates the cards of a board, each with its owner and with so many tags.
func boards(t testing.TB, count, tags int) (hydrate func(env *Env, board int) Output) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	card := storetest.IntTable("card", 1, []string{"id", "board", "owner"}, []row.Sort{{Column: 1}})
	tag, owner := storetest.IntTable("tag", 2, []string{"card", "id"}), storetest.IntTable("owner", 1, []string{"id"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), card, tag, owner})
	var ops []row.Op
	for i := range count * cardsOnBoard {
		ops = append(ops, storetest.IntOp(row.Insert, card, i, i%count, i), storetest.IntOp(row.Insert, owner, i))
		for j := range tags {
			ops = append(ops, storetest.IntOp(row.Insert, tag, i, j))
		}
	}
	copied := storetest.Open(t, schema)
	tick, err := copied.Apply([]row.Transaction{{Version: 2, Ops: ops}})
	must(cmp.Or(err, copied.Sync()))
	tick.Snapshot.Release()
	snapshot := copied.Snapshot()
	t.Cleanup(snapshot.Release)
	rules, err := permit.ParseRules(schema, []byte(`{"card": {"read": true}, "tag": {"read": true}, "owner": {"read": true}}`))
	must(err)
	user := compile.NewCompiler(schema, rules).For(nil)
	var plan *Plan
	return func(env *Env, board int) Output {
		request, err := user.Request([]byte(`{"from": "card", "where": ["board", "=", {"param": "board"}], "related": {
			"tags": {"from": "tag", "on": {"card": "id"}}, "of": {"from": "owner", "on": {"id": "owner"}}}}`),
			query.Values{"board": fmt.Append(nil, board)})
		must(err)
		views, err := user.Views(request, nil)
		if must(err); plan == nil {
			plan = NewPlan(views.Own[0])
		}
		view, reader := plan.Open(views.Own[0].Key.ArgsRow()), snapshot.Reader()
		defer view.Close()
		out := view.Hydrate(env, Input{Snapshot: reader})
		must(store.Recycle(reader))
		return out
	}
}

// Each window fits in the budget, and several are read together.
func TestARelationStopsReadingSoonAfterItsBudget(t *testing.T) {
	const tags, most = 400, 600
	env := &Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: most, MaxBytes: 1 << 20}
	defer env.Rows.Close()
	out := boards(t, 1, tags)(env, 0)
	if copied := env.Rows.Heap().Usage().Blocks; !errors.Is(out.Err, ErrTooManyRows) || copied > 2*most {
		t.Errorf("it ended with %v after it had taken %d blocks", out.Err, copied)
	}
}

func BenchmarkAListWithRelations(b *testing.B) {
	const count = 2000
	env := &Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: 1000, MaxBytes: 1 << 20}
	defer env.Rows.Close()
	hydrate := boards(b, count, 2)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if out := hydrate(env, i*997%count); out.Err != nil {
			b.Fatal(out.Err)
		}
		env.Rows.Sweep()
	}
}
