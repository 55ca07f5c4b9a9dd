package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var (
	assertedSeed   = flag.Uint64("asserted-seed", 1, "the seed of the random writes beside asserted lists")
	assertedRounds = flag.Int("asserted-rounds", 40, "how many devices make those")
)

// assertedCases is testdata/asserted.json. packages/client/test/asserted.test.ts describes it, and runs it too.
type assertedCases struct {
	*world
	SQL, Rows string
	Tables    map[string]map[string]int
	Others    map[string]json.RawMessage
	Queries   map[string]struct {
		Query json.RawMessage
		SQL   string
	}
	Cases []struct {
		Name, Query, Shows, Status string
		Others                     []string
		Write                      protocol.Op
	}

	tables []string
}

func startAssertedCases(t *testing.T) *assertedCases {
	c := new(assertedCases)
	if text, err := os.ReadFile("../testdata/asserted.json"); err != nil || json.Unmarshal(text, c) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	c.tables = slices.Sorted(maps.Keys(c.Tables))
	c.world = start(t, openTables(c.SQL, c.tables...), devcluster.Options{})
	return c
}

// begin replaces all rows, and returns a device that has some other queries open.
func (c *assertedCases) begin(rows string, others []string) *user {
	c.exec("DELETE FROM " + strings.Join(c.tables, "; DELETE FROM ") + "; " + rows)
	u := c.connect(1, client.Options{})
	c.must(u.CatchUp(c.ctx()))
	for _, name := range others {
		u.complete(string(c.Others[name]), nil)
	}
	return u
}

// whilePending makes a write, and calls look before Postgres can save it. It returns once that has happened.
func (u *user) whilePending(tables []string, ops []client.Op, look func()) {
	lockAll := "LOCK " + strings.Join(tables, ", ") + " IN SHARE MODE"
	lock, err := u.world.db.Begin(u.world.ctx())
	u.world.must(err)
	_, err = lock.Exec(u.world.ctx(), lockAll)
	u.world.must(err)
	write := u.write(ops...)
	look()
	u.world.must(lock.Rollback(u.world.ctx()))
	u.world.must(write.Wait(u.world.ctx()))
	u.world.exec("BEGIN; " + lockAll + "; COMMIT") // so the write is visible
}

func (c *assertedCases) inPostgres(name string) string {
	rows, _ := c.db.Query(c.ctx(), c.Queries[name].SQL)
	answer, err := pgx.CollectRows(rows, pgx.RowTo[string])
	c.must(err)
	return "complete: " + strings.Join(answer, " ")
}

func spellAsserted(q *client.Query) string {
	result, ids := q.Result(), []string{}
	for _, r := range result.Rows {
		values := func(r client.Row) (text string) {
			for _, name := range r.Columns() {
				if text += "="; r.Get(name) != nil {
					text += fmt.Sprint(r.Get(name))
				}
			}
			return text
		}
		text := fmt.Sprint(r.Get("id"))
		if !r.Has("id") {
			text = values(r)[1:]
		}
		for _, name := range r.Relations() {
			for _, related := range r.Related(name) {
				if name == "total" {
					text += values(related)
				} else {
					text += fmt.Sprint(":", related.Get("id"))
				}
			}
		}
		ids = append(ids, text)
	}
	return result.State.String() + ": " + strings.Join(ids, " ")
}

func TestAPendingWriteShowsInAnAssertedListAndItsStateSaysWhetherThatIsKnown(t *testing.T) {
	t.Parallel()
	c := startAssertedCases(t)
	for _, one := range c.Cases {
		u := c.begin(c.Rows, one.Others)
		q := u.complete(string(c.Queries[one.Query].Query), nil)
		u.whilePending(c.tables, []client.Op{client.RawOp(one.Write)}, func() {
			if got, want := spellAsserted(q), one.Status+": "+one.Shows; got != want {
				t.Errorf("%s is %q, want %q", one.Name, got, want)
			}
		})
		if got, want := spellAsserted(q), c.inPostgres(one.Query); got != want {
			t.Errorf("%s is %q once the write is saved, want %q", one.Name, got, want)
		}
		u.Close()
	}
}

// assertedWriter draws rows, and writes that succeed on those.
type assertedWriter struct {
	*assertedCases
	*rand.Rand
	ids    map[string][]int
	made   map[string]int // by table, how many rows it has inserted
	billed map[int]bool   // the jobs that a foreign key may keep from being deleted
}

func (w *assertedWriter) nextID(table string) int { return 100 + w.made[table] }

func (w *assertedWriter) value(table, column string) int {
	ids, kind := w.ids[column], w.IntN(8)
	switch {
	case table == "bill" && column == "job":
		job := ids[len(ids)-1]
		if kind > 0 {
			job = ids[w.IntN(len(ids))]
		}
		w.billed[job] = true
		return job
	case len(ids) == 0 || kind > 1:
		return w.IntN(w.Tables[table][column])
	case kind == 0:
		return ids[len(ids)-1]
	}
	return w.nextID(column)
}

func (w *assertedWriter) row(table string, id int) client.Values {
	values := client.Values{}
	for _, column := range slices.Sorted(maps.Keys(w.Tables[table])) {
		values[column] = w.value(table, column)
	}
	values["id"] = id
	return values
}

func (w *assertedWriter) rows() (sql string) {
	w.ids, w.billed = map[string][]int{}, map[int]bool{}
	for _, table := range w.tables {
		for id := range w.Tables[table]["id"] {
			w.ids[table] = append(w.ids[table], id)
		}
	}
	for _, table := range w.tables {
		for _, id := range w.ids[table] {
			text, _ := json.Marshal(w.row(table, id))
			sql += fmt.Sprintf("INSERT INTO %s SELECT * FROM json_populate_record(NULL::%[1]s, '%s');", table, text)
		}
	}
	return sql
}

func (w *assertedWriter) op() client.Op {
	table, verb := w.tables[w.IntN(len(w.tables))], w.IntN(4)
	ids := w.ids[table]
	if verb == 0 || len(ids) == 0 {
		id := w.nextID(table)
		w.made[table]++
		w.ids[table] = append(ids, id)
		return client.Insert(table, w.row(table, id))
	}
	at := w.IntN(len(ids))
	values := client.Values{"id": ids[at]}
	if verb == 1 && (table != "job" || !w.billed[ids[at]]) {
		w.ids[table] = slices.Delete(ids, at, at+1)
		return client.Delete(table, values)
	}
	columns := slices.DeleteFunc(slices.Sorted(maps.Keys(w.Tables[table])), func(name string) bool { return name == "id" })
	column := columns[w.IntN(len(columns))]
	values[column] = w.value(table, column)
	return client.Update(table, values)
}

func (w *assertedWriter) some(names []string, inFive int) []string {
	return slices.DeleteFunc(names, func(string) bool { return w.IntN(5) >= inFive })
}

func TestWhateverADeviceHasAndWritesACompleteAssertedListIsPostgress(t *testing.T) {
	t.Parallel()
	w := &assertedWriter{assertedCases: startAssertedCases(t), Rand: rand.New(rand.NewPCG(*assertedSeed, 0)), made: map[string]int{}}
	known := 0
	for round := range *assertedRounds {
		others, names := w.some(slices.Sorted(maps.Keys(w.Others)), 1+w.IntN(4)), w.some(slices.Sorted(maps.Keys(w.Queries)), 3)
		u, open := w.begin(w.rows(), others), map[string]*client.Query{}
		for _, name := range names {
			open[name] = u.complete(string(w.Queries[name].Query), nil)
		}
		for step := range 12 {
			var ops []client.Op
			for range 1 + w.IntN(3) {
				ops = append(ops, w.op())
			}
			guessed := map[string]string{}
			u.whilePending(w.tables, ops, func() {
				for name, q := range open {
					guessed[name] = spellAsserted(q)
				}
			})
			for name, q := range open {
				got, want, isKnown := spellAsserted(q), w.inPostgres(name), strings.HasPrefix(guessed[name], "complete")
				if got != want || isKnown && guessed[name] != want {
					t.Fatalf("round %d.%d, beside %q and %q, after %+v: %s was %q, is %q, and should be %q",
						round, step, others, names, ops, name, guessed[name], got, want)
				} else if isKnown {
					known++
				}
			}
		}
		u.Close()
	}
	if known < 500 {
		t.Errorf("only %d answers were complete while a write was pending", known)
	}
}
