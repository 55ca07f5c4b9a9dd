package check

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

const (
	replayLanes     = 6
	maxQueuedReplay = 20_000
)

// replay applies Postgres's history to the second database. Tables are spread over several connections, each keeping
// the order of its own, so the database is at a version only after flush.
type replay struct {
	catalog catalog
	lanes   []*lane
	laneOf  map[int]*lane
	queued  int
}

type lane struct {
	conn       *pgx.Conn
	statements map[string]string // prepared, by table, operation and which values are set
	changes    []*change
}

// startReplay spreads the tables by how many changes each has.
func startReplay(ctx context.Context, url string, tables catalog, changes map[int]int) (*replay, error) {
	r := &replay{catalog: tables, laneOf: map[int]*lane{}}
	for range replayLanes {
		conn, err := connect(ctx, url, asReplica)
		if err != nil {
			r.close(ctx)
			return nil, err
		}
		r.lanes = append(r.lanes, &lane{conn: conn, statements: map[string]string{}})
	}
	busiest := slices.SortedFunc(slices.Values(tables),
		func(a, b *table) int { return changes[b.Index] - changes[a.Index] })
	load := make([]int, replayLanes)
	for _, t := range busiest {
		if !t.Own {
			lightest := slices.Index(load, slices.Min(load))
			r.laneOf[t.Index], load[lightest] = r.lanes[lightest], load[lightest]+changes[t.Index]
		}
	}
	return r, nil
}

func (r *replay) close(ctx context.Context) {
	for _, l := range r.lanes {
		l.conn.Close(ctx)
	}
}

func (r *replay) add(ctx context.Context, tx *transaction) error {
	for i := range tx.Changes {
		if l := r.laneOf[tx.Changes[i].Table]; l != nil {
			l.changes, r.queued = append(l.changes, &tx.Changes[i]), r.queued+1
		}
		if r.queued >= maxQueuedReplay {
			if err := r.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) flush(ctx context.Context) error {
	var group errgroup.Group
	for _, l := range r.lanes {
		if len(l.changes) > 0 {
			group.Go(func() error { return l.flush(ctx, r.catalog) })
		}
	}
	r.queued = 0
	if err := group.Wait(); err != nil {
		return fmt.Errorf("replaying the history; is the database as it was at the capture's start? %w", err)
	}
	return nil
}

func (l *lane) flush(ctx context.Context, tables catalog) error {
	batch := new(pgconn.Batch)
	for _, c := range l.changes {
		statement, args, err := l.statement(ctx, tables[c.Table], c)
		if err != nil {
			return err
		}
		batch.ExecPrepared(statement, args, nil, nil)
	}
	results, err := l.conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return err
	}
	for i, result := range results {
		if c := l.changes[i]; c.Op != opTruncate && result.CommandTag.RowsAffected() != 1 {
			return fmt.Errorf("it lacks %s", tables[c.Table].describe(c.Key))
		}
	}
	l.changes = nil
	return nil
}

func (l *lane) statement(ctx context.Context, t *table, c *change) (string, [][]byte, error) {
	var args [][]byte
	var set []*column
	shape := strconv.AppendInt([]byte{c.Op}, int64(t.Index), 10)
	for i, mark := range c.Marks {
		// An identity that is not changed is not set, since Postgres would refuse that.
		if k := slices.Index(t.Key, i); mark == markUnchanged ||
			c.Op == opUpdate && t.Columns[i].Identity && k >= 0 && c.Key[k] == c.Values[i] {
			shape = append(shape, '-')
			continue
		}
		shape, set, args = append(shape, '+'), append(set, t.Columns[i]), append(args, nil)
		if mark == markText {
			args[len(args)-1] = []byte(c.Values[i])
		}
	}
	if c.Op != opInsert {
		for _, text := range c.Key {
			args = append(args, []byte(text))
		}
	}
	name, ok := l.statements[string(shape)]
	if !ok {
		name = "replay" + strconv.Itoa(len(l.statements))
		if _, err := l.conn.PgConn().Prepare(ctx, name, changeSQL(t, c.Op, set), nil); err != nil {
			return "", nil, err
		}
		l.statements[string(shape)] = name
	}
	return name, args, nil
}

func changeSQL(t *table, op byte, set []*column) string {
	var names, values []string
	for i, c := range set {
		names, values = append(names, c.sql()), append(values, "$"+strconv.Itoa(i+1))
	}
	columns, row := strings.Join(names, ", "), strings.Join(values, ", ")
	switch {
	case op == opInsert:
		return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)", t.SQL, columns, row)
	case op == opUpdate && len(set) == 0:
		return fmt.Sprintf("SELECT FROM %s WHERE %s", t.SQL, keyEquals(t, 0))
	case op == opUpdate:
		return fmt.Sprintf("UPDATE %s SET (%s) = ROW(%s) WHERE %s", t.SQL, columns, row, keyEquals(t, len(set)))
	case op == opDelete:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", t.SQL, keyEquals(t, 0))
	}
	return "DELETE FROM " + t.SQL // TRUNCATE would also take the rows from the snapshots of earlier versions
}

// keyEquals compares a table's key with the arguments that follow the first skipped.
func keyEquals(t *table, skipped int) string {
	parts := make([]string, len(t.Key))
	for i, position := range t.Key {
		c := t.Columns[position]
		parts[i] = fmt.Sprintf("%s::%s = $%d::%[2]s", c.sql(), c.Type.SQL, skipped+i+1)
	}
	return strings.Join(parts, " AND ")
}
