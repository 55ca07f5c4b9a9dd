// Package zones reads the rules of time zones from Postgres, by asking it what time it is in a zone. It reads no table, and
// promises the offsets that the function timezone gives. Any goroutine may use a Source.
package zones

import (
	"context"
	"iter"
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
func (s Source) Names() (names []string, err error) {
	err = s.inSession(func(ctx context.Context, conn *pgx.Conn, _ func()) error {
		rows, _ := conn.Query(ctx, `SELECT name FROM pg_timezone_names`) // the rows have the error too
		names, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return names, err
}

// changesSQL looks at the session's zone every three days, and halves each span whose ends differ until a second is left. No zone
// has changed and changed back within less than 95 hours. The function timezone would look the zone up each time, and take far longer.
const changesSQL = `
	WITH RECURSIVE spans(start, width) AS (
			SELECT start, 262144::int8 FROM (SELECT generate_series($1::int8, $2::int8, 262144) start) grid
			WHERE date_part('timezone', to_timestamp(start)) <> date_part('timezone', to_timestamp(start + 262144))
		UNION ALL
			SELECT half, width / 2 FROM spans, unnest(ARRAY[start, start + width / 2]) half
			WHERE width > 1 AND date_part('timezone', to_timestamp(half)) <> date_part('timezone', to_timestamp(half + width / 2))
	)
	SELECT at - $3, date_part('timezone', to_timestamp(at))::int8
	FROM (SELECT $1 UNION ALL SELECT start + 1 FROM spans WHERE width = 1 AND start + 1 < $2) changes(at) ORDER BY at`

// Changes implements zone.Source.
func (s Source) Changes(names iter.Seq[string], found func([]zone.Change)) error {
	return s.inSession(func(ctx context.Context, conn *pgx.Conn, answered func()) error {
		for name := range names {
			var batch pgx.Batch // one round trip
			batch.Queue(`SELECT set_config('timezone', $1, false)`, name)
			var changes []zone.Change
			queued := batch.Queue(changesSQL, zone.Epoch+zone.Start, zone.Epoch+zone.End, zone.Epoch)
			queued.Query(func(rows pgx.Rows) (err error) {
				changes, err = pgx.CollectRows(rows, pgx.RowToStructByPos[zone.Change])
				return err
			})
			if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
				return err
			}
			found(changes)
			answered()
		}
		return nil
	})
}

// inSession starts a session, since an old one would keep each zone as it first read it. It gives up on a Postgres that is silent.
func (s Source) inSession(ask func(ctx context.Context, conn *pgx.Conn, answered func()) error) error {
	ctx, cancel := context.WithCancel(s.Context)
	defer cancel()
	silence := time.AfterFunc(pg.SilenceTimeout, cancel)
	defer silence.Stop()
	conn, err := s.DB.Connect(ctx, "control", nil)
	if err != nil {
		return err // an outage is reported anyway
	}
	defer pg.HangUp(conn)
	if err = ask(ctx, conn, func() { silence.Reset(pg.SilenceTimeout) }); err != nil {
		s.DB.Log.Warn("cannot read the rules of time zones", "error", err)
	}
	return err
}
