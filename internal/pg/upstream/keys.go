package upstream

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// Postgres has a record of the keys that it computes: see sql/77-keys.sql. A Tail adds those that it delivers, before it
// confirms them to the slot, and has a column read where that is not enough.

// mostKeys bounds the keys of one column that wait in memory. Beyond it, the column is read instead.
const mostKeys = 20_000

// keyReaderSettings are those that levada.read_keys needs.
var keyReaderSettings = settings{"synchronous_commit": "local", "enable_seqscan": "on"}

// computedColumn is a row of levada.survey_keys.
type computedColumn struct {
	ID          int32
	Table, Name string
	Streamed    bool
	Unread      *string
}

const (
	surveyKeysSQL = "select * from levada.survey_keys()"
	knownKeysSQL  = "select id, name, attname, streamed, null::text from levada.computed"
	// A read that has failed pauses as one does that has not, but an hour is enough to find that its cause has gone.
	pauseReadSQL = "update levada.computed set due = now() + least(100 * $2::interval, '1 hour') where id = $1"
)

func listComputed(ctx context.Context, conn *pgx.Conn, sql string) ([]computedColumn, error) {
	rows, _ := conn.Query(ctx, sql)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[computedColumn])
}

// streamedColumns has the computed columns whose keys a Tail records, by their tables' names.
type streamedColumns map[string][]computedColumn

// newKeys says for each column's keys whether a row has them now. A column has nil if some were missed.
type newKeys map[int32]map[string]bool

func (n newKeys) note(columns []computedColumn, t *row.Table, op *row.Op) {
	if op.Kind == row.Update && op.Key == nil {
		return
	}
	for _, c := range columns {
		column := t.Column(c.Name)
		inKey := slices.Index(t.Key, column)
		if inKey < 0 || op.Kind == row.Truncate {
			n[c.ID] = nil
			continue
		}
		keys := map[string]bool{}
		if op.Key != nil {
			keys[t.Type(column).Text(op.Key.Cell(inKey))] = false
		}
		if op.Row != nil {
			keys[t.Type(column).Text(op.Row.Cell(column))] = true
		}
		n.add(c.ID, keys)
	}
}

func (n newKeys) add(column int32, later map[string]bool) {
	switch keys, had := n[column]; {
	case !had:
		n[column] = later
	case keys == nil || later == nil || len(keys)+len(later) > mostKeys:
		n[column] = nil
	default:
		maps.Copy(keys, later)
	}
}

// take empties later.
func (n newKeys) take(later newKeys) {
	for column, keys := range later {
		n.add(column, keys)
	}
	clear(later)
}

// readKeys reads the columns that surveys find unread. That may take minutes, so it has a connection of its own, which
// a database without computed keys is spared. A read that fails is asked for again.
func (g *guard) readKeys(ctx context.Context) (err error) {
	var conn *pgx.Conn
	defer func() {
		if conn != nil {
			hangUp(conn)
		}
	}()
	for warned := ""; ; {
		var columns []computedColumn
		select {
		case columns = <-g.witness.unread:
		case <-ctx.Done():
			return ctx.Err()
		}
		if conn == nil || conn.IsClosed() {
			conn, err = g.connectKeyReader(ctx)
		}
		if conn != nil {
			err = readColumns(ctx, conn, columns)
		}
		if err != nil && ctx.Err() == nil && err.Error() != warned {
			warned = err.Error()
			g.db.log.Warn("could not record the keys that Postgres computes; trying again", "error", err)
		}
	}
}

// connectKeyReader refuses another run of Postgres, whose rows would pass for this one's.
func (g *guard) connectKeyReader(ctx context.Context) (*pgx.Conn, error) {
	conn, err := g.db.connector.connect(ctx, "control", keyReaderSettings)
	if err != nil {
		return nil, err
	}
	var history uint64
	if err = conn.QueryRow(ctx, "select "+HistorySQL).Scan(&history); err == nil && history != g.epoch.history {
		err = errors.New("the server has restarted")
	}
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	return conn, nil
}

func readColumns(ctx context.Context, conn *pgx.Conn, columns []computedColumn) (failed error) {
	for _, c := range columns {
		if c.Unread == nil {
			continue
		}
		began := time.Now()
		if _, err := conn.Exec(ctx, "call levada.read_keys($1, $2)", c.ID, c.Unread); err != nil {
			_, paused := conn.Exec(ctx, pauseReadSQL, c.ID, time.Since(began))
			failed = errors.Join(failed, err, paused)
		}
	}
	return failed
}

// readRestoredKeys follows the cut of a dump. Until it has ended, only their age may show that rows are the dump's.
func readRestoredKeys(ctx context.Context, db *DB) error {
	conn, err := db.connector.connect(ctx, "control", keyReaderSettings)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	columns, err := listComputed(ctx, conn, surveyKeysSQL)
	if err := readColumns(ctx, conn, columns); err != nil {
		db.log.Warn("could not record the keys that Postgres computes; the tailer will try again", "error", err)
	}
	return err
}
