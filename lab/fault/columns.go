package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// column is one of the workload's own, with what is needed to change it and to change it back.
type column struct {
	pgdata.ColumnName
	table, name string // quoted
	declared    string
	kind        string // in pg_type
	key         bool
	indexed     bool
	settings    []string // for ALTER COLUMN: its default, and NOT NULL
	rebuild     []string // SQL that gives it its constraints and indexes again
}

// columnSQL finds a plain column of a small table. Its constraints come back as NOT VALID where they can, since the
// workload goes on while they are away, and may delete a row that the column refers to.
const columnSQL = `
SELECT c.oid::regclass::text, quote_ident(attname), format_type(atttypid, atttypmod), typname,
	EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p' AND attnum = ANY (conkey)),
	EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND attnum = ANY (indkey)),
	ARRAY(SELECT 'SET DEFAULT ' || pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = c.oid AND adnum = attnum
		UNION ALL SELECT 'SET NOT NULL' WHERE attnotnull),
	ARRAY(SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s%s', c.oid::regclass, conname, pg_get_constraintdef(oid),
				CASE WHEN contype IN ('f', 'c') AND convalidated THEN ' NOT VALID' END)
			FROM pg_constraint WHERE conrelid = c.oid AND attnum = ANY (conkey) AND contype <> 'n'
		UNION ALL SELECT DISTINCT pg_get_indexdef(objid) FROM pg_depend JOIN pg_index ON indexrelid = objid
			WHERE classid = 'pg_class'::regclass AND refobjid = c.oid AND refobjsubid = attnum)
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
WHERE c.oid = to_regclass(quote_ident($1)) AND attname = $2 AND relkind = 'r' AND reltuples BETWEEN 1 AND $3
	AND attgenerated = '' AND attidentity = '' AND attcollation = typcollation`

// change is a migration and its undoing. It is empty if it does not suit a column.
type change struct{ there, back string }

func (c *column) alter(format string, args ...any) string {
	return "ALTER TABLE " + c.table + " " + fmt.Sprintf(format, args...)
}

// newValues changes nearly every value, and mostly the order of the rows too.
func (c *column) newValues() change {
	retype := func(to, there, back string) change {
		using := strings.NewReplacer("@", c.name)
		return change{c.alter("ALTER %s TYPE %s USING %s", c.name, to, using.Replace(there)),
			c.alter("ALTER %s TYPE %s USING %s", c.name, c.declared, using.Replace(back))}
	}
	switch c.kind {
	case "int2", "int4", "int8":
		return retype("int8", "@ # 1", "@ # 1")
	case "numeric":
		return retype("numeric(60,12)", "@", "trim_scale(@)")
	case "float4", "float8":
		return retype("float8", "-@", "-@")
	case "bool":
		return retype("bool", "NOT @", "NOT @")
	case "text", "varchar":
		return retype("text", "reverse(@)", "reverse(@)")
	case "date":
		return retype("date", "@ - 1", "@ + 1")
	case "timestamp", "timestamptz":
		return retype(c.kind+"(0)", "@ - interval '1 hour'", "@ + interval '1 hour'")
	}
	return change{}
}

// newType rewrites the table and keeps the values.
func (c *column) newType() change {
	to := cmp.Or(map[string]string{"int2": "int4", "int4": "int8", "varchar": "text"}[c.kind], c.declared)
	const retype = "ALTER %s TYPE %s USING coalesce(%[1]s, %[1]s)"
	return change{c.alter(retype, c.name, to), c.alter(retype, c.name, c.declared)}
}

func (c *column) newName() change {
	fresh := pgx.Identifier{"lab_" + c.Name}.Sanitize() // no other column has had it
	return change{c.alter("RENAME %s TO %s", c.name, fresh), c.alter("RENAME %s TO %s", fresh, c.name)}
}

// drop keeps the values in another column meanwhile. The column comes back as the last of its table.
func (c *column) drop() change {
	move := func(from, to string) []string {
		all := []string{c.alter("ADD %s %s", to, c.declared), c.alter("ALTER %s TYPE %s USING %s", to, c.declared, from)}
		for _, setting := range c.settings {
			all = append(all, c.alter("ALTER %s %s", to, setting))
		}
		return append(all, c.alter("DROP %s", from))
	}
	return change{strings.Join(move(c.name, "lab_kept"), "; "),
		strings.Join(append(move("lab_kept", c.name), c.rebuild...), "; ")}
}

const dropStep = "drop a query's column"

// ownSteps change columns that the workload's queries and rules read, drawn by the seed. A write rule's values are
// never changed, since a write that must be rejected might then be allowed.
func (m *migration) ownSteps(ctx context.Context) (steps []step, err error) {
	readers, err := translate.ReadersOf(m.workload.RulesJSON(), m.workload.Queries)
	if err != nil {
		return nil, err
	}
	free := func(c *column) bool { return !c.key && !slices.Contains(readers.WriteRules, c.ColumnName) }
	all := func(*column) bool { return true }
	// A table whose listed key is gone stays hidden until another list is applied.
	renamable := func(c *column) bool { return !c.key || m.listed[c.Table].Columns == nil }
	for _, s := range []struct {
		name   string
		among  []pgdata.ColumnName
		suits  func(*column) bool
		change func(*column) change
	}{
		{"rewrite a query's column", readers.Queries, func(c *column) bool { return free(c) && c.indexed },
			(*column).newValues},
		{"rewrite any column that is read", slices.Concat(readers.Queries, readers.ReadRules), free,
			(*column).newValues},
		{"retype a rule's column", readers.ReadRules, all, (*column).newType},
		{"rename a rule's column", readers.ReadRules, renamable, (*column).newName},
		{"rename a query's column", readers.Queries, renamable, (*column).newName},
		{dropStep, readers.Queries, func(c *column) bool { return free(c) && !m.inOrder(c.Table) },
			(*column).drop},
	} {
		c, err := m.draw(ctx, s.among, func(c *column) change {
			if !s.suits(c) {
				return change{}
			}
			return s.change(c)
		})
		if err != nil {
			return nil, err
		} else if c != nil {
			there, back := m.ddl(ctx, s.change(c).there), m.ddl(ctx, s.change(c).back)
			if s.name == dropStep { // the column comes back as a new one, so the configuration must name it
				there = inTurn(m.apply(ctx, m.config(c.Table, false, false, nil)), there)
				back = inTurn(back, m.apply(ctx, m.first))
			}
			steps = append(steps, step{s.name + " and undo it (" + c.Table + "." + c.Name + ")", []move{
				{do: there}, {do: back},
			}})
		}
	}
	return steps, nil
}

// inOrder says that the workload inserts into a table without naming the columns.
func (m *migration) inOrder(table string) bool {
	insert := regexp.MustCompile(`(?i)insert\s+into\s+"?` + regexp.QuoteMeta(table) + `"?\s+(as\s+\w+\s+)?[^(\s]`)
	for name, text := range m.workload.Files {
		if name != "seed.sql" && insert.Match(text) {
			return true
		}
	}
	return false
}

// draw returns a column for which Postgres takes a change and its undoing, or nil.
func (m *migration) draw(ctx context.Context, among []pgdata.ColumnName, plan func(*column) change) (*column, error) {
	conn, err := pgx.Connect(ctx, m.url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	for _, i := range m.random.Perm(len(among)) {
		c := &column{ColumnName: among[i]}
		err := conn.QueryRow(ctx, columnSQL, c.Table, c.Name, mostMigrated).
			Scan(&c.table, &c.name, &c.declared, &c.kind, &c.key, &c.indexed, &c.settings, &c.rebuild)
		if errors.Is(err, pgx.ErrNoRows) {
			continue
		} else if err != nil {
			return nil, err
		}
		if tried := plan(c); tried.there != "" && pastDeadlocks(func() error {
			_, err := conn.Exec(ctx, "BEGIN; "+tried.there+"; "+tried.back)
			_, ended := conn.Exec(ctx, "ROLLBACK")
			return errors.Join(err, ended)
		}) == nil {
			return c, nil
		} else if conn.IsClosed() {
			return nil, errors.New("lost the connection to Postgres")
		}
	}
	return nil, nil
}
