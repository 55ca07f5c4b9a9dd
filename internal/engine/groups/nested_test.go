package groups

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

var nestedSeeds = flag.Uint64("nested-seeds", 120, "how many cases of nested subqueries to run")

// nesting draws conditions over the tables t0 to t3, each of which has the columns id, a, b and value.
type nesting struct{ *rand.Rand }

func (r nesting) column() string { return []string{"id", "a", "b"}[r.IntN(3)] }

func (r nesting) condition(depth int) string {
	switch kind := r.IntN(10); {
	case depth == 0 && kind < 3:
		return `["b", "=", {"auth": "sub"}]`
	case depth == 0:
		return fmt.Sprintf(`["value", "%s", %d]`, []string{"=", "!="}[r.IntN(2)], r.IntN(3))
	case kind < 3:
		return fmt.Sprintf(`{"%s": [%s, %s]}`, []string{"and", "or"}[r.IntN(2)], r.condition(depth), r.condition(r.IntN(depth)))
	case kind < 5:
		return `{"not": ` + r.exists(depth) + `}`
	}
	return r.exists(depth)
}

func (r nesting) exists(depth int) string {
	on := fmt.Sprintf(`"%s": "%s"`, r.column(), r.column())
	if r.IntN(4) == 0 { // as with a tenant in every key
		on = `"a": "a", "b": "b"`
	}
	return fmt.Sprintf(`{"exists": {"from": "t%d", "on": {%s}, "where": %s}}`, depth, on, r.condition(depth-1))
}

// The random cases of lab/oracle have every feature, and so few deep subqueries whose rows keep changing. These have
// nothing else. A view that has been repaired all along must give the replica that a new one gives.
func TestViewsWithNestedSubqueriesAreRepairedToWhatANewViewFinds(t *testing.T) {
	for seed := range *nestedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { repairNested(t, nesting{rand.New(rand.NewPCG(seed, 0))}) })
	}
}

func repairNested(t *testing.T, r nesting) {
	rule, where := "true", r.condition(1+r.IntN(3))
	if r.IntN(2) == 0 {
		rule, where = where, `["value", "!=", 3]`
	}
	rules := `{"t0": {"read": ` + rule + `}, "t1": {"read": true}, "t2": {"read": true}, "t3": {"read": true}}`
	query := fmt.Sprintf(`{"from": "t0", "where": %s, "order": [["value", "asc"]], "limit": %d}`, where, 1+r.IntN(20))
	if r.IntN(2) == 0 {
		query = fmt.Sprintf(`{"from": "t1", "order": [["id", "asc"]], "limit": %d,
			"related": {"r": {"from": "t0", "on": {"%s": "a"}, "where": %s}}}`, 1+r.IntN(6), []string{"id", "b"}[r.IntN(2)], where)
	}
	tables := func() (all []*row.Table) {
		for i := range 4 {
			all = append(all, storetest.IntTable(fmt.Sprint("t", i), 1, []string{"id", "a", "b", "value"},
				[]row.Sort{{Column: 1}}, []row.Sort{{Column: 2}}))
		}
		return all
	}
	tuned := newNodeOf(t, rules, tables(), func(c *Config) {
		tuning := &c.Views.Env.Tuning
		tuning.Whim, tuning.Slack, tuning.Gathered = r.Uint64()*r.Uint64N(2), []int{1, 16, 1000}[r.IntN(3)], r.IntN(2)
	})
	fresh := newNodeOf(t, rules, tables())
	keys, present := 8+r.IntN(24), map[[2]int]bool{}
	as, bs := 2+r.IntN(keys), 2+r.IntN(keys/2) // how many values those columns have
	commit := func(changes int) {
		var ops []row.Op
		for range changes {
			table, id, kind := r.IntN(4), r.IntN(keys), row.Insert
			values := []int{id, r.IntN(as), r.IntN(bs), r.IntN(3)}
			if present[[2]int{table, id}] {
				kind = []row.OpKind{row.Update, row.Delete}[r.IntN(2)]
			}
			if present[[2]int{table, id}] = kind != row.Delete; kind == row.Delete {
				values = values[:1]
			}
			ops = append(ops, tuned.op(kind, fmt.Sprint("t", table), values...))
		}
		tuned.commit(ops...)
		fresh.commit(ops...)
	}
	commit(4 * keys)
	d := tuned.connect(1)
	d.open(query, 0)
	for step := range 150 {
		commit(1 + r.IntN(1+r.IntN(2)*keys)) // a large one uses up the work that following its changes may take
		want := fresh.connect(1)
		want.open(query, 0)
		tuned.wait(time.Second)
		fresh.wait(time.Second)
		if d.complete() != 1 || d.rows() != want.rows() || d.last.Digest != want.last.Digest {
			t.Fatalf("after commit %d it has %d rows, and should have %d (%v)\n%s\n%s", step, d.rows(), want.rows(), d.states, rule, query)
		}
		want.group.Leave()
	}
}
