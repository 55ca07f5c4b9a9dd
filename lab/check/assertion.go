package check

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/translate"
)

// The rows in which a node asserts a list are compared as an aggregate's are. Given that those are right, the assertion takes out
// of the replica's answer the rows that only seem to pass, and SQL says which those are.

// denials has the tags of such rows, for each asserted list of one query.
type denials map[*translate.Query][]string

// findDenials is called while the state's own rows are loaded.
func (t *trial) findDenials(ctx context.Context, a *translate.Asked) (denials, error) {
	all := denials{}
	for _, list := range a.Query.Asserted() {
		x := t.translation(a, t.claims, false)
		sql := x.Denials(list)
		if x.Err != nil {
			return nil, nonsense{fmt.Errorf("%w, in %s", x.Err, a.Text)}
		}
		rows, _ := t.conn.Query(ctx, sql, x.Arguments.Values...)
		tags, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return nil, fmt.Errorf("%w, in %s", err, a.Text)
		}
		all[list] = tags
	}
	return all, nil
}

// excuse takes out the rows that an answer has shown, and that the assertion may not speak for: those that a pending write has
// changed, and any in an answer that is not complete. The answer's rows are loaded.
func (t *trial) excuse(d denials, sh *show, q *translate.Query, shown []shownRow) {
	for _, row := range shown {
		was, _ := t.state.rows.Get(row.place)
		if now, _ := sh.rows.Get(row.place); !sh.complete || was == nil || !bytes.Equal(was.Data, now.Data) {
			d[q] = slices.DeleteFunc(slices.Clone(d[q]), func(tag string) bool { return tag == t.tags[row.place] })
		}
		for i, name := range q.RelatedNames() {
			t.excuse(d, sh, q.Related[name], row.related[i])
		}
	}
}
