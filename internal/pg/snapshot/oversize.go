package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// hideOversized has the column hidden that keeps a part from being copied, so that the next copy succeeds without it.
// For a row that is too long as a whole, that is a column of the key, without which nothing of the table is served.
func (c *copier) hideOversized(ctx context.Context, p part, cause error) error {
	if p.table.Hidden {
		return cell.ErrRowTooLong // the next copy succeeds once the backfill has come to that row
	}
	conn, err := c.db.Connect(ctx, "copy", copySettings)
	if err != nil {
		return err
	}
	defer pg.HangUp(conn)
	var column string
	if named, ok := errors.AsType[cell.OversizedColumn](cause); ok {
		column = string(named)
	} else if p.planless {
		return nil // only a query could find the column
	} else {
		if p.needsPath {
			_, _ = conn.Exec(ctx, "begin; "+planless.PathSQL(p.leaf.OID)) // or else the query fails too
		}
		err = conn.QueryRow(ctx, fmt.Sprintf("select name from (select %s from %s offset 0) s(name) where name is not null limit 1",
			cell.OversizeSQL(p.table), p.rows())).Scan(&column)
		_, _ = conn.Exec(ctx, "rollback")
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return cell.ErrRowTooLong // or else the value has been mended since the snapshot, and the next copy succeeds
	} else if err != nil {
		return err
	}
	if column == "" {
		column = p.table.Columns[p.table.Key[0]].Name
		warnLongRow(c.db, p.table.Name)
	} else {
		WarnOversized(c.db.Log, p.table.Name, column)
	}
	return c.state.Spoil(ctx, conn, p.table, column)
}

// HideOvergrown has a table hidden in which a node has found a row too long, unless its rows have been given up since. The
// backfill then names that row, and waits at it.
func HideOvergrown(ctx context.Context, db *pg.DB, epoch string, t *row.Table) error {
	return pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		s, err := epochs.LatestState(ctx, conn, epoch)
		if err != nil {
			return err
		}
		if t = s.Schema.Heir(t); t == nil {
			return nil
		}
		warnLongRow(db, t.Name)
		return s.Spoil(ctx, conn, t, t.Columns[t.Key[0]].Name)
	})
}

func warnLongRow(db *pg.DB, table string) {
	db.Log.Warn("a table is hidden from clients for now, because "+cell.ErrRowTooLong.Error(), "table", table)
}

const oversizeRemedy = `shorten the value, delete its row, or name the column under "exclude" in the configuration`

func WarnOversized(log *slog.Logger, table, column string) {
	log.Warn(fmt.Sprintf("%v, or cannot be converted to UTF-8, so its column is hidden from clients for now: %s", cell.ErrTooLarge, oversizeRemedy),
		"table", table, "column", column)
}

// Obstacle is why a backfill waits. Mostly that is a row with a value that is too long to be synced.
type Obstacle struct {
	Failure       string // if the table cannot be read at all
	Table, Column string // no column if the row is too long as a whole
	Key           []string
	Converted     bool // the database is not in UTF-8, so the value may instead be one that cannot be converted
}

func (o Obstacle) String() string {
	if o.Failure != "" {
		return fmt.Sprintf("%s cannot be read, and what the nodes lack of it is hidden from clients until it can: %s", o.Table, o.Failure)
	} else if o.Column == "" {
		return fmt.Sprintf("copying %s waits at the row with the key (%s), because %v",
			o.Table, strings.Join(o.Key, ", "), cell.ErrRowTooLong)
	}
	cause := cell.ErrTooLarge.Error()
	if o.Converted {
		cause += ", or has bytes that cannot be converted to UTF-8 and must be corrected"
	}
	return fmt.Sprintf("%s.%s is hidden from clients, because in the row with the key (%s) %v: %s",
		o.Table, o.Column, strings.Join(o.Key, ", "), cause, oversizeRemedy)
}

// Obstacles returns the rows that the current epoch's backfills are waiting at.
func Obstacles(ctx context.Context, db *pg.DB) (obstacles []Obstacle, err error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(conn)
	e, err := epochs.Read(ctx, db, conn)
	if err != nil {
		return nil, err
	}
	s, err := epochs.LatestState(ctx, conn, e.ID)
	if err != nil {
		return nil, err
	}
	err = conn.QueryRow(ctx, `select jsonb_agg(obstacle order by name) from levada.fill
		where obstacle is not null and epoch = $1 and birth = any ($2::int8[])`, e.ID, schema.HiddenBirths(s.Schema)).Scan(&obstacles)
	return obstacles, err
}
