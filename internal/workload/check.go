package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const columnsSQL = `
SELECT c.relname, a.attname, t.typname,
       EXISTS (SELECT FROM pg_index i WHERE i.indrelid = c.oid AND (i.indisprimary OR i.indisreplident))
FROM pg_class c
JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
JOIN pg_type d ON d.oid = a.atttypid
JOIN pg_type t ON t.oid = coalesce(nullif(d.typbasetype, 0), d.oid)
WHERE c.relnamespace = 'public'::regnamespace AND c.relkind IN ('r', 'p')`

// Check finds the mistakes that only a database with the workload's schema shows. It changes nothing there.
// It also learns which columns take {"now": true} as a date or a time of day.
func (w *Workload) Check(ctx context.Context, url string) error {
	conn, err := connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	columns := conn.ExecParams(ctx, columnsSQL, nil, nil, nil, nil).Read()
	if columns.Err != nil {
		return columns.Err
	}
	types, keyed := map[[2]string]string{}, map[string]bool{}
	for _, c := range columns.Rows {
		types[[2]string{string(c[0]), string(c[1])}], keyed[string(c[0])] = string(c[2]), string(c[3]) == "t"
	}
	v := new(validator)
	for _, n := range w.names {
		hasKey, exists := keyed[n.table]
		switch {
		case n.column == "" && !exists:
			v.fail(n.place, "schema.sql has no table %q", n.table)
		case n.column == "" && !hasKey:
			v.fail(n.place, "the table %q has no primary key, so it cannot be synced", n.table)
		case n.column != "" && exists && types[[2]string{n.table, n.column}] == "":
			v.fail(n.place, "the table %q has no column %q", n.table, n.column)
		}
	}
	layouts := map[string]string{"date": time.DateOnly, "time": "15:04:05.999999"}
	for _, write := range w.ClientWrites {
		for _, c := range slices.Concat(write.cells...) {
			if layout := layouts[types[[2]string{c.table, c.column}]]; layout != "" {
				c.layout = layout
			}
		}
	}
	for _, d := range w.DirectWrites {
		v.mistakes = append(v.mistakes, d.script.parse(ctx, conn))
	}
	return errors.Join(v.mistakes...)
}

// parse has Postgres analyse a script's statements without running them, as far as the first that might define
// something for those after it.
func (s *script) parse(ctx context.Context, conn *pgconn.PgConn) error {
	defines := false
	return s.each(pgbenchVariables(0), rand.New(rand.NewPCG(1, 1)), func(step *step, sql string) error {
		if defines = defines || step.verb == "create" || step.verb == "alter"; defines {
			return nil
		}
		_, err := conn.Prepare(ctx, "", sql, nil)
		return err
	})
}
