package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// columnsSQL gives each column's innermost type, through any domains and arrays.
const columnsSQL = `
SELECT c.relname, a.attname, CASE WHEN t.typtype = 'e' THEN 'enum' ELSE t.typname END, a.attgenerated <> '',
       EXISTS (SELECT FROM pg_index i WHERE i.indrelid = c.oid AND i.indisprimary)
FROM pg_class c
JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped,
LATERAL (WITH RECURSIVE inside AS (
           SELECT *, 0 AS depth FROM pg_type WHERE oid = a.atttypid
           UNION ALL
           SELECT t.*, depth + 1 FROM inside i
           JOIN pg_type t ON t.oid = CASE WHEN i.typtype = 'd' THEN i.typbasetype
                                          WHEN i.typcategory = 'A' THEN i.typelem END)
         SELECT * FROM inside ORDER BY depth DESC LIMIT 1) t
WHERE c.relnamespace = 'public'::regnamespace AND c.relkind IN ('r', 'p')
ORDER BY a.attnum`

// syncedTypes are those that have a kind of their own in protocol/README.md. The lab leaves out generated columns,
// and those of other types unless the workload names them.
var syncedTypes = strings.Fields(`bool int2 int4 int8 float4 float8 numeric text varchar bpchar name citext uuid enum
	date time timestamp timestamptz json jsonb bytea`)

// table is what the database says of one.
type table struct {
	keyed   bool
	columns []column
}

type column struct {
	name, kind string
	synced     bool // see syncedTypes
	generated  bool
}

func (t *table) column(name string) *column {
	if i := slices.IndexFunc(t.columns, func(c column) bool { return c.name == name }); i >= 0 {
		return &t.columns[i]
	}
	return nil
}

// Synced says, for each column of a table in order, whether it is synced. It is nil if all are, or before Check.
func (w *Workload) Synced(name string) (synced []bool) {
	if t := w.catalog[name]; t != nil && slices.ContainsFunc(t.columns, func(c column) bool { return !c.synced }) {
		for _, c := range t.columns {
			synced = append(synced, c.synced)
		}
	}
	return synced
}

// Check finds the mistakes that only a database with the workload's schema shows. It changes nothing there.
// It also learns which columns are left out, and which take {"now": true} as a date or a time of day.
func (w *Workload) Check(ctx context.Context, url string) error {
	conn, err := connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if w.catalog, err = readCatalog(ctx, conn); err != nil {
		return err
	}
	v := new(validator)
	for _, n := range w.names {
		v.lookUp(n, w.catalog[n.table])
	}
	for _, d := range w.DirectWrites {
		v.mistakes = append(v.mistakes, d.script.parse(ctx, conn))
	}
	if err := errors.Join(v.mistakes...); err != nil {
		return err
	}
	layouts := map[string]string{"date": time.DateOnly, "time": "15:04:05.999999"}
	for _, write := range w.ClientWrites {
		for _, c := range slices.Concat(write.cells...) {
			if layout := layouts[w.catalog[c.table].column(c.column).kind]; layout != "" {
				c.layout = layout
			}
		}
	}
	return nil
}

func readCatalog(ctx context.Context, conn *pgconn.PgConn) (map[string]*table, error) {
	result := conn.ExecParams(ctx, columnsSQL, nil, nil, nil, nil).Read()
	catalog := map[string]*table{}
	for _, r := range result.Rows {
		name, kind, generated := string(r[0]), string(r[2]), string(r[3]) == "t"
		if catalog[name] == nil {
			catalog[name] = &table{keyed: string(r[4]) == "t"}
		}
		catalog[name].columns = append(catalog[name].columns,
			column{string(r[1]), kind, !generated && slices.Contains(syncedTypes, kind), generated})
	}
	return catalog, result.Err
}

func (v *validator) lookUp(n name, t *table) {
	switch {
	case n.column == "" && t == nil:
		v.fail(n.place, "schema.sql has no table %q", n.table)
	case n.column == "" && !t.keyed:
		v.fail(n.place, "the table %q has no primary key, so it cannot be synced", n.table)
	case n.column == "" || t == nil:
	case t.column(n.column) == nil:
		v.fail(n.place, "the table %q has no column %q", n.table, n.column)
	case t.column(n.column).generated:
		v.fail(n.place, "the column %q of %q is generated, so the lab cannot follow it in Postgres's stream", n.column, n.table)
	default:
		t.column(n.column).synced = true
	}
}

// parse has Postgres analyse a script's statements without running them, as far as the first that might define
// something for those after it.
func (s *script) parse(ctx context.Context, conn *pgconn.PgConn) error {
	defines := false
	return s.each(pgbenchVariables(0), rand.New(rand.NewPCG(1, 1)), func(step *step, sql string) error {
		if defines = defines || step.verb == "create" || step.verb == "alter" || step.several; defines {
			return nil
		}
		_, err := conn.Prepare(ctx, "", sql, nil)
		return err
	})
}
