package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/check"
)

// removal is rows of one table that a drill deletes for a moment.
type removal struct {
	table   string
	matches []workload.Values // a row goes if it has all the values of one of these, which all name the same columns
	removed []string          // the rows, as Postgres prints them
}

func (r removal) tableSQL() string { return pgx.Identifier(strings.SplitN(r.table, ".", 2)).Sanitize() }

// unchecked runs a transaction in which no foreign key is checked and no trigger fires, so that rows can leave and come
// back without touching any others. Postgres streams its changes as usual.
func unchecked(ctx context.Context, url string, work func(context.Context, pgx.Tx) error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		// It gives way before Postgres would look for a deadlock, and so is never the reason why a migration fails.
		_, err := tx.Exec(ctx, "SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = '200ms'")
		if err != nil {
			return err
		}
		return work(ctx, tx)
	})
}

// remove fills in the removed rows even if it fails, since a commit that was not answered may still have taken place.
func remove(ctx context.Context, url string, removals []removal) error {
	return unchecked(ctx, url, func(ctx context.Context, tx pgx.Tx) (err error) {
		for i, r := range removals {
			var equal []string
			for _, name := range slices.Sorted(maps.Keys(r.matches[0])) {
				equal = append(equal, fmt.Sprintf("gone.%s = wanted.%[1]s", pgx.Identifier{name}.Sanitize()))
			}
			rows, _ := tx.Query(ctx, fmt.Sprintf("DELETE FROM %s gone USING jsonb_populate_recordset(NULL::%[1]s, $1) wanted "+
				"WHERE %s RETURNING (gone.*)::text", r.tableSQL(), strings.Join(equal, " AND ")), r.matches)
			if removals[i].removed, err = pgx.CollectRows(rows, pgx.RowTo[string]); err != nil {
				return err
			}
		}
		return nil
	})
}

// putBack leaves a row alone that is there already, so it may be repeated.
func putBack(ctx context.Context, url string, removals []removal) error {
	return unchecked(ctx, url, func(ctx context.Context, tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, MarkSQL(check.RestoreMark)); err != nil {
			return err
		}
		for _, r := range removals {
			var columns string
			err := tx.QueryRow(ctx, `SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
				WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''`,
				r.tableSQL()).Scan(&columns)
			if err == nil {
				_, err = tx.Exec(ctx, fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s "+
					"FROM unnest($1::text[]::%[1]s[]) ON CONFLICT DO NOTHING", r.tableSQL(), columns), r.removed)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// isPermanent says that a statement does not fit the data or the schema, as when a migration has come between.
func isPermanent(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"22", "23", "42"}, failure.Code[:2])
}

// fullList is a query of a full client that shows as many rows as its limit allows, with the removal of those.
type fullList struct {
	removal
	query *client.Query
	table *row.Table
	keys  []string
}

// fullLists takes a user with a full device.
func (u *user) fullLists() (lists []fullList) {
	u.mu.Lock()
	defer u.mu.Unlock()
	queries := u.device.(*full).queries
	for _, id := range slices.Sorted(maps.Keys(queries)) {
		rows, limit := queries[id].Result().Rows, shortLimit(u.subscriptions[id].Query.Query)
		if limit == 0 || len(rows) < limit || u.replica.schema == nil {
			continue
		}
		at := slices.IndexFunc(u.replica.schema.queried, func(t *row.Table) bool {
			return t.Name == rows[0].Table() && !t.Hidden
		})
		if at < 0 {
			continue
		}
		list := fullList{removal: removal{table: rows[0].Table()}, query: queries[id], table: u.replica.schema.queried[at]}
		for _, shown := range rows {
			key := list.keyOf(shown)
			list.matches, list.keys = append(list.matches, key), append(list.keys, fmt.Sprintf("%s", key))
		}
		lists = append(lists, list)
	}
	return lists
}

// keyOf goes by the names of the columns, which stay right if the client has just moved on to another schema.
func (l fullList) keyOf(shown client.Row) workload.Values {
	var values workload.Values
	text, _ := shown.MarshalJSON() // a row that it cannot spell has no key, and matches nothing
	_ = json.Unmarshal(text, &values)
	key := workload.Values{}
	for _, position := range l.table.Key {
		name := l.table.Columns[position].Name
		key[name] = values[name]
	}
	return key
}

// isRefilled says that the list has rows, and none of those that it had.
func (l fullList) isRefilled() bool {
	rows := l.query.Result().Rows
	return len(rows) > 0 && !slices.ContainsFunc(rows, func(shown client.Row) bool {
		return slices.Contains(l.keys, fmt.Sprintf("%s", l.keyOf(shown)))
	})
}
