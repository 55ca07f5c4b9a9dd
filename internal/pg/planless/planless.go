// Package planless finds the tables of which Postgres can plan no query for Levada, and reads them without a plan.
//
// To plan any query of a table, Postgres parses the SQL functions that its indexes and statistics call, in the session's
// search path. Levada's path has only pg_catalog, or a role that may create objects in public could have its code run as
// Levada. So planning fails if such a function names something without its schema. Mostly a trusted path mends that: one of
// schemas in which nobody but the table's owner and Levada's role has, or can make, anything.
//
// Otherwise there is the COPY of a table, which unlike that of a query has no plan. But it reads the whole table, locks no row, and cannot give a generated column.
//
// The package has no state, and runs none of the app's code that a query would not.
package planless

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Relation is a table or a partition of which no query can be planned in Levada's own path.
type Relation struct {
	HasPath bool // one can be after its PathSQL, as far as a lock let that be tried
	OID     uint32
	Why     string // in Postgres's words too
	Remedy  string // SQL, after which its queries can be planned
}

// suspectsSQL lists the relations whose indexes or statistics lead to an SQL function that is parsed in its caller's path.
const suspectsSQL = `
	with recursive used(leaf, class, object) as (
		select indrelid, 'pg_class'::regclass::oid, indexrelid from pg_index
		where indrelid = any ($1) and (indexprs is not null or indpred is not null)
		union select stxrelid, tableoid, oid from pg_statistic_ext where stxrelid = any ($1)
		union select leaf, refclassid, refobjid from used join pg_depend on (classid, objid) = (class, object)
		where refclassid in ('pg_proc'::regclass, 'pg_operator'::regclass))
	select leaf, leaf::regclass::text, string_agg(format('ALTER FUNCTION %s SET search_path = %s', p.oid::regprocedure, (
			select string_agg(quote_ident(nspname), ', ' order by n.oid <> pronamespace, nspname) from pg_namespace n
			where nspname <> 'pg_catalog'
				and (n.oid = pronamespace or nspname = 'public' or n.oid in (select extnamespace from pg_extension)))),
		'; ' order by p.oid)
	from used join pg_proc p on (p.tableoid, p.oid) = (class, object) join pg_language l on l.oid = prolang
	where lanname = 'sql' and prosqlbody is null and proconfig is null
	group by leaf order by 2`

// Find returns those of the relations that Postgres fails to plan a query of. The connection must be in no transaction.
func Find(ctx context.Context, conn *pgx.Conn, relations []uint32) (found []Relation, _ error) {
	rows, _ := conn.Query(ctx, suspectsSQL, relations)
	suspects, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		OID          uint32
		Name, Remedy string
	}])
	if err != nil {
		return nil, err
	}
	for _, s := range suspects {
		explain := "select set_config('lock_timeout', '200ms', true); explain select from only " + s.Name
		if _, err = conn.Exec(ctx, explain); err == nil {
			continue
		}
		_, err = conn.Exec(ctx, PathSQL(s.OID)+"; "+explain)
		failure, ok := errors.AsType[*pgconn.PgError](err)
		if err != nil && !ok {
			return found, err
		}
		r := Relation{OID: s.OID, HasPath: !ok || failure.Where == "", Remedy: s.Remedy}
		if !r.HasPath { // the failure arose inside a function
			r.Why = fmt.Sprintf("an index or the statistics of %s call a function that needs your search path, of which Levada "+
				"uses only the schemas where no other role than the table's owner has or may create objects (%s, in %s)",
				s.Name, failure.Message, strings.ReplaceAll(failure.Where, "\n", ", in "))
		}
		found = append(found, r)
	}
	return found, nil
}

// Hopeless is Find, without the relations that have a path.
func Hopeless(ctx context.Context, conn *pgx.Conn, relations []uint32) ([]Relation, error) {
	found, err := Find(ctx, conn, relations)
	return slices.DeleteFunc(found, func(r Relation) bool { return r.HasPath }), err
}

//go:embed path.sql
var pathSQL string

// InstallSQL makes the function levada.trusted_path.
var InstallSQL = `create or replace function levada.trusted_path(oid) returns text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = on as $$
begin
  return (` + pathSQL + `);
end $$;
`

// TrustedPathSQL is an expression for a relation's trusted path. It needs no installation.
func TrustedPathSQL(relation uint32) string {
	return "(" + strings.ReplaceAll(pathSQL, "$1", fmt.Sprint(relation, "::oid")) + ")"
}

// PathSQL is a statement that enters a relation's trusted path, until the transaction ends.
func PathSQL(relation uint32) string {
	return "select set_config('search_path', " + TrustedPathSQL(relation) + ", true)"
}

// Read gives each row of a relation, whose name is quoted, as the texts of some columns. NULL is nil. The texts last only
// for the call.
func Read(ctx context.Context, conn *pgx.Conn, relation string, columns []string, each func([][]byte) error) error {
	quoted := make([]string, len(columns))
	for i, name := range columns {
		quoted[i] = pgx.Identifier{name}.Sanitize()
	}
	_, err := conn.PgConn().CopyTo(ctx, &lineWriter{width: len(columns), each: each},
		fmt.Sprintf("copy %s (%s) to stdout", relation, strings.Join(quoted, ", ")))
	return err
}

// lineWriter takes the output of a COPY in text, of which Postgres sends each row as one message.
type lineWriter struct {
	width  int
	each   func([][]byte) error
	values [][]byte
}

func (w *lineWriter) Write(line []byte) (int, error) {
	w.values = w.values[:0]
	for field := range bytes.SplitSeq(bytes.TrimSuffix(line, []byte("\n")), []byte("\t")) {
		w.values = append(w.values, unescape(field))
	}
	if len(w.values) != w.width {
		return 0, fmt.Errorf("a copied row has %d values for %d columns", len(w.values), w.width)
	}
	return len(line), w.each(w.values)
}

// unescape overwrites its argument.
func unescape(field []byte) []byte {
	const letters, controls = "bfnrtv", "\b\f\n\r\t\v"
	if string(field) == `\N` {
		return nil
	}
	text := field[:0]
	for {
		plain, rest, _ := bytes.Cut(field, []byte(`\`))
		if text = append(text, plain...); len(rest) == 0 {
			return text
		}
		escaped := rest[0]
		if i := strings.IndexByte(letters, escaped); i >= 0 {
			escaped = controls[i]
		}
		text, field = append(text, escaped), rest[1:]
	}
}
