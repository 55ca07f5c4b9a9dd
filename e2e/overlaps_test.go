package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

var (
	overlapSeed   = flag.Uint64("overlap-seed", 1, "the seed of the random queries that overlap")
	overlapRounds = flag.Int("overlap-rounds", 100, "how many devices open those")
)

// overlaps is testdata/overlaps.json. packages/client/test/overlaps.test.ts describes it, and runs it too.
type overlaps struct {
	*world
	SQL, Rows      string
	Tables         map[string]map[string]int
	Rules, Queries map[string]json.RawMessage
	Cases          []overlapCase

	tables []string
	users  int // one user's new devices would be slowed
}

type overlapCase struct {
	Name, Status string
	Open         []string
	Steps        []json.RawMessage
}

func startOverlaps(t *testing.T) *overlaps {
	o := new(overlaps)
	if text, err := os.ReadFile("../testdata/overlaps.json"); err != nil || json.Unmarshal(text, o) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	o.tables = slices.Sorted(maps.Keys(o.Tables))
	listed := map[string]struct{}{}
	for _, table := range o.tables {
		listed[table] = struct{}{}
	}
	config, _ := json.Marshal(map[string]any{"tables": listed, "rules": o.Rules})
	o.world = start(t, app{ddl: o.SQL, config: string(config)}, devcluster.Options{})
	return o
}

func (o *overlaps) device(open []string, team *atomic.Int64) (u *user, queries []*client.Query) {
	o.users++
	user := o.users
	u = o.connect(user, client.Options{Token: func(context.Context) (string, error) {
		return sign(user, time.Hour, query.Values{"team": strconv.AppendInt(nil, team.Load(), 10)}), nil
	}})
	o.must(u.CatchUp(o.ctx()))
	for _, name := range open {
		queries = append(queries, u.complete(string(o.Queries[name]), nil))
	}
	return u, queries
}

func spellResults(queries []*client.Query) (results []string) {
	for _, q := range queries {
		result := q.Result()
		rows, _ := json.Marshal(append([]client.Row{}, result.Rows...))
		results = append(results, result.State.String()+" "+string(rows))
	}
	return results
}

// check returns how many answers were complete beside the pending writes.
func (o *overlaps) check(rows string, c overlapCase) (known int) {
	o.exec("SET LOCAL session_replication_role = replica; DELETE FROM " + strings.Join(o.tables, "; DELETE FROM ") + "; " + rows)
	var team atomic.Int64
	u, queries := o.device(c.Open, &team)
	defer u.Close()
	var ops []client.Op
	for _, text := range c.Steps {
		var claims struct{ Team int64 }
		if o.must(json.Unmarshal(text, &claims)); claims.Team == 0 {
			var op protocol.Op
			o.must(json.Unmarshal(text, &op))
			ops = append(ops, client.RawOp(op))
			continue
		}
		mine := u.complete(`{"from": "team", "where": ["id", "=", {"auth": "team"}]}`, nil)
		team.Store(claims.Team)
		u.RefreshToken()
		o.until("the claims have changed", func() bool {
			result := mine.Result()
			return result.State == client.Complete && len(result.Rows) == 1 && result.Rows[0].Get("id") == claims.Team &&
				!slices.ContainsFunc(queries, func(q *client.Query) bool { return q.Result().State != client.Complete })
		})
	}
	var guessed []string
	u.whilePending(o.tables, ops, func() { guessed = spellResults(queries) })
	if !strings.HasPrefix(guessed[0], c.Status) {
		o.Errorf("%s: it is %s, want %s", c.Name, guessed[0], c.Status)
	}
	fresh, wanted := o.device(c.Open, &team)
	defer fresh.Close()
	saved := spellResults(queries)
	for i, want := range spellResults(wanted) {
		if saved[i] != want || guessed[i] != want && !strings.HasPrefix(guessed[i], "partial") {
			o.Errorf("%s: %s\n  was %s\n   is %s\n want %s", c.Name, c.Open[i], guessed[i], saved[i], want)
		} else if guessed[i] == want {
			known++
		}
	}
	return known
}

func TestAnAnswerIsCompleteOnlyIfTheOtherQueriesHaveAllThatItNeeds(t *testing.T) {
	t.Parallel()
	o := startOverlaps(t)
	for _, c := range o.Cases {
		o.check(o.Rows, c)
	}
}

// overlapWriter draws rows, and writes that succeed on those.
type overlapWriter struct {
	*overlaps
	*rand.Rand
	ids map[string][]int
}

func (w overlapWriter) row(table string, id int) map[string]int {
	values := map[string]int{}
	for _, column := range slices.Sorted(maps.Keys(w.Tables[table])) {
		values[column] = w.IntN(w.Tables[table][column])
	}
	if values["id"] = id; table == "worker" {
		values["open"] = 1 - id%2
	}
	return values
}

func (w overlapWriter) fill() (sql string) {
	for _, table := range w.tables {
		var rows []map[string]int
		for id := range w.Tables[table]["id"] {
			w.ids[table], rows = append(w.ids[table], id), append(rows, w.row(table, id))
		}
		text, _ := json.Marshal(rows)
		sql += fmt.Sprintf("INSERT INTO %s SELECT * FROM json_populate_recordset(NULL::%[1]s, '%s');", table, text)
	}
	return sql
}

func (w overlapWriter) write(newID int) map[string]any {
	table := append(slices.Clip(w.tables), "worker")[w.IntN(len(w.tables)+1)]
	at := w.IntN(len(w.ids[table]))
	id := w.ids[table][at]
	switch kind := w.IntN(6); {
	case kind < 2:
		return map[string]any{[]string{"insert", "upsert"}[kind]: table, "row": w.row(table, newID)}
	case kind == 2 && table != "team":
		w.ids[table] = slices.Delete(w.ids[table], at, at+1)
		return map[string]any{"delete": table, "row": map[string]int{"id": id}}
	}
	columns := slices.DeleteFunc(slices.Sorted(maps.Keys(w.Tables[table])), func(column string) bool {
		return column == "id" || table == "worker" && id%2 == 1 && column != "team"
	})
	column := columns[w.IntN(len(columns))]
	return map[string]any{"update": table, "row": map[string]int{"id": id, column: w.row(table, id)[column]}}
}

func TestRandomQueriesThatOverlapAreCompleteOnlyWithTheRightAnswer(t *testing.T) {
	t.Parallel()
	o := startOverlaps(t)
	random, names, known := rand.New(rand.NewPCG(*overlapSeed, 0)), slices.Sorted(maps.Keys(o.Queries)), 0
	for range *overlapRounds {
		w, c := overlapWriter{o, random, map[string][]int{}}, overlapCase{}
		rows := w.fill()
		for _, at := range w.Perm(len(names))[:2+w.IntN(5)] {
			c.Open = append(c.Open, names[at])
		}
		if w.IntN(6) == 0 {
			c.Steps = append(c.Steps, fmt.Appendf(nil, `{"team": %d}`, 1+w.IntN(3)))
		}
		for n := range 1 + w.IntN(3) {
			write, _ := json.Marshal(w.write(100 + 2*n))
			c.Steps = append(c.Steps, write)
		}
		c.Name = fmt.Sprintf("%s %q %s", rows, c.Open, c.Steps)
		known += o.check(rows, c)
	}
	if known <= *overlapRounds {
		t.Errorf("only %d answers were complete", known)
	}
}
