// Package zones reads the rules of time zones from Postgres, by asking it what time it is in a zone. It reads no table, and
// promises the offsets that the function timezone gives. Any goroutine may use a Source.
package zones

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row/zone"
)

// Source implements zone.Source.
type Source struct {
	Context context.Context
	DB      *pg.DB
}

// Names implements zone.Source.
func (s Source) Names() ([]string, error) {
	return read(s, pgx.RowTo[string], `SELECT name FROM pg_catalog.pg_timezone_names`)
}

// changesSQL looks at a zone every day and a half, and halves each span whose ends differ until a second is left. No zone has
// changed and changed back within less than three days.
const changesSQL = `
	WITH RECURSIVE spans(start, width) AS (
			SELECT start, 262144::int8 FROM pg_catalog.generate_series($2::int8, $3::int8, 262144) start
		UNION ALL
			SELECT half, width / 2 FROM spans, LATERAL (VALUES (start), (start + width / 2)) halves(half)
			WHERE width > 1 AND pg_catalog.timezone($1, pg_catalog.to_timestamp(half + width / 2))
				- pg_catalog.timezone($1, pg_catalog.to_timestamp(half)) <> width / 2 * interval '1 second'
	)
	SELECT at - $4, pg_catalog.date_part('epoch', pg_catalog.timezone($1::text, pg_catalog.to_timestamp(at)))::int8 - at
	FROM (SELECT $2 UNION ALL SELECT start + 1 FROM spans WHERE width = 1 AND start + 1 < $3) changes(at) ORDER BY at`

// Changes implements zone.Source.
func (s Source) Changes(name string) ([]zone.Change, error) {
	return read(s, pgx.RowToStructByPos[zone.Change], changesSQL, name, zone.Epoch+zone.Start, zone.Epoch+zone.End, zone.Epoch)
}

func read[T any](s Source, to pgx.RowToFunc[T], sql string, args ...any) (all []T, err error) {
	ctx, cancel := context.WithTimeout(s.Context, 10*time.Second)
	defer cancel()
	err = pg.WithConn(ctx, s.DB, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, sql, args...) // the rows have the error too
		all, err = pgx.CollectRows(rows, to)
		return err
	})
	return all, err
}
