package inspect

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row"
)

// What a table's first rows show serves only as advice.

// sample runs a query on some columns of the first rows of a synced table.
func sample(ctx context.Context, db *pg.DB, conn *pgx.Conn, what, table string, columns ...string) pgx.Row {
	var quoted []string
	for _, column := range columns {
		quoted = append(quoted, pgx.Identifier{column}.Sanitize())
	}
	from := db.Wanted[slices.IndexFunc(db.Wanted, func(s pg.WantedTable) bool { return s.Name == table })].Quoted()
	return conn.QueryRow(ctx, fmt.Sprintf("select %s from (select %s from %s limit 200) t", what, strings.Join(quoted, ", "), from))
}

// MeanSize returns how many bytes Postgres stores for a column of a synced table, on average over the first rows.
func MeanSize(ctx context.Context, db *pg.DB, table, column string) (bytes int, err error) {
	conn, err := db.Connect(ctx, "control", pg.Settings{"lock_timeout": "2s"})
	if err != nil {
		return 0, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	mean := "coalesce(avg(coalesce(pg_column_size(" + pgx.Identifier{column}.Sanitize() + "), 0)), 0)::int"
	err = sample(ctx, db, conn, mean, table, column).Scan(&bytes)
	return bytes, err
}

// Position is a text column that is not in byte order, and perhaps should be.
type Position struct {
	Table, Column string
	Example       string // one of its fractional keys; empty if it has no values, and only its name suggests that it will
}

func (p Position) String() string {
	what := "may be meant for fractional keys"
	if p.Example != "" {
		what = fmt.Sprintf("has fractional keys, such as %q", p.Example)
	}
	return fmt.Sprintf(`%s.%s %s. Those need byte order, or "Zz" sorts after "a0": add "byte_order": [%[2]q] to tables.%[1]s`,
		p.Table, p.Column, what)
}

var (
	// The first letter of such a key says how many digits of base 62 follow, before a fraction that does not end in 0.
	fractionalKey = regexp.MustCompile(strings.ReplaceAll(`^([aZ]D|[bY]D{2}|[cX]D{3}|[dW]D{4})(D*[1-9A-Za-z])?$`, "D", "[0-9A-Za-z]"))
	positionName  = regexp.MustCompile(`(?i)^((sort|order|position)_?(key|index)|sort_?order|fractional_?\w*|position)$`)
)

// Positions returns the columns of fractional keys that would sort wrongly. It passes over a table that cannot be read now.
func Positions(ctx context.Context, db *pg.DB, schema *row.Schema) (found []Position, _ error) {
	conn, err := db.Connect(ctx, "control", pg.Settings{"lock_timeout": "100ms"})
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	for _, t := range schema.Tables[row.LedgerTable+1:] {
		var columns, lists []string
		for _, c := range t.Columns {
			if c.Name != "" && c.Type.Kind == row.Text && c.Type.Collated {
				columns = append(columns, c.Name)
				lists = append(lists, "to_jsonb(array_remove(array_agg(left("+pgx.Identifier{c.Name}.Sanitize()+"::text, 1000)), null))")
			}
		}
		var values [][]string
		if len(columns) == 0 || sample(ctx, db, conn, "to_jsonb(array["+strings.Join(lists, ", ")+"])", t.Name, columns...).Scan(&values) != nil {
			continue
		}
		for i, column := range columns {
			if example := exampleOfKeys(values[i]); example != "" || len(values[i]) == 0 && positionName.MatchString(column) {
				found = append(found, Position{t.Name, column, example})
			}
		}
	}
	return found, nil
}

// exampleOfKeys returns "" unless all are fractional keys. Some words are too, so one must have a digit.
func exampleOfKeys(values []string) (example string) {
	for _, v := range values {
		if !fractionalKey.MatchString(v) {
			return ""
		} else if example == "" && strings.ContainsAny(v, "0123456789") {
			example = v
		}
	}
	return example
}
