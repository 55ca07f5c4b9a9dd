package explain

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
)

// An operator is wasteful if it reads this many times the rows that it finds and the seeks that it must make, and more
// than a few.
const (
	wasteFactor = 2
	fewRows     = 50
)

// Index is one that would save reads, in both of the ways to add it.
type Index struct {
	Why    string `json:"why"`
	SQL    string `json:"sql"`
	Config string `json:"config"` // for "tables", to have it on the nodes alone
}

// advise goes mostly by what was read, since a scan of a small table needs no index. One for each parent row does.
func (r *Report) advise(trial view.Trial) {
	trial.Root.Walk(func(op *query.Operator) {
		tally, ideal := trial.Operators[op.ID], op.Ideal()
		seeks := tally.Windows
		for _, p := range op.Paths {
			if p.Driver != nil {
				seeks += trial.Operators[p.Driver.ID].Held
				ideal = append(columnsFrom(p, query.FromDriver), op.Ideal()...)
			}
		}
		if len(op.On) > 0 && columnsFrom(op.Paths[0], query.FromParent) == nil && !op.Paths[0].Unique {
			r.addIndex("no index of "+op.Table.Name+" begins with the columns that it is joined by", op.Table, ideal)
		}
		wasteful := func(found int) bool { return tally.Reads > wasteFactor*(found+seeks)+fewRows }
		why := func(found int) string {
			return fmt.Sprintf("%d rows of %s were read to find %d", tally.Reads, op.Table.Name, found)
		}
		if wasteful(tally.Held) && r.addIndex(why(tally.Held), op.Table, ideal) {
			return
		}
		// An operator also holds the rows that fail its subqueries, and no index of its own would skip those.
		if op != trial.Root || op.Hidden || seeks > tally.Windows || !wasteful(tally.Sent) {
			return
		}
		// With these two, the plan could start from the subquery's side instead.
		for _, child := range op.Children[:op.FirstRelated] {
			if own := child.Equalities(); own != nil && required(op, child) {
				var back []row.Sort
				for _, j := range child.On {
					back = append(back, row.Sort{Column: j.Parent})
				}
				r.addIndex(why(tally.Sent)+", as the plan cannot start from "+child.Table.Name, child.Table, own)
				r.addIndex(why(tally.Sent)+", as they cannot be found from "+child.Table.Name, op.Table, back)
			}
		}
	})
}

// columnsFrom returns the columns that a path seeks by with the values of another row.
func columnsFrom(p *query.Path, source query.Source) (columns []row.Sort) {
	for _, i := range p.Prefix {
		if p.Terms[i].From == source {
			columns = append(columns, row.Sort{Column: p.Terms[i].Column})
		}
	}
	return columns
}

func required(op, child *query.Operator) bool {
	return slices.ContainsFunc(op.Conjuncts(), func(c *query.Cond) bool {
		return c.Op == query.Exists && op.Children[c.Child()] == child
	})
}

// addIndex reports false if the table has an index that begins with these columns.
func (r *Report) addIndex(why string, t *row.Table, columns []row.Sort) bool {
	if columns = query.Missing(t, columns); columns == nil {
		return false
	}
	var names []string
	var pairs [][2]string
	for _, s := range columns {
		name, pair := pgx.Identifier{t.Columns[s.Column].Name}.Sanitize(), [2]string{t.Columns[s.Column].Name, "asc"}
		if s.Desc {
			name, pair[1] = name+" DESC", "desc"
		}
		names, pairs = append(names, name), append(pairs, pair)
	}
	list, _ := json.Marshal(pairs) // cannot fail
	table := pgx.Identifier(strings.SplitN(t.Name, ".", 2)).Sanitize()
	index := Index{
		Why: why, SQL: fmt.Sprintf("CREATE INDEX CONCURRENTLY ON %s (%s)", table, strings.Join(names, ", ")),
		Config: fmt.Sprintf(`%q: {"indexes": [%s]}`, t.Name, list),
	}
	if !slices.ContainsFunc(r.Indexes, func(had Index) bool { return had.SQL == index.SQL }) {
		r.Indexes = append(r.Indexes, index)
	}
	return true
}
