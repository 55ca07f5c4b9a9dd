package capture

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

const (
	replayLanes     = 6
	maxQueuedReplay = 20_000
)

// Replay applies Postgres's history to the second database. Tables are spread over several connections, each keeping
// the order of its own, so the database is at a version only after flush.
type Replay struct {
	catalog pgdata.Catalog
	Lanes   []*lane
	laneOf  map[int]*lane
	queued  int
}

type lane struct {
	Conn       *pgx.Conn
	statements map[string]string // prepared, by table, operation and which values are set
	changes    []*Change
}

// StartReplay spreads the tables by how many changes each has.
func StartReplay(ctx context.Context, url string, tables pgdata.Catalog, changes map[int]int) (*Replay, error) {
	r := &Replay{catalog: tables, laneOf: map[int]*lane{}}
	for range replayLanes {
		conn, err := pgdata.Connect(ctx, url, asReplica)
		if err != nil {
			r.Close(ctx)
			return nil, err
		}
		r.Lanes = append(r.Lanes, &lane{Conn: conn, statements: map[string]string{}})
	}
	busiest := slices.SortedFunc(slices.Values(tables),
		func(a, b *pgdata.Table) int { return changes[b.Index] - changes[a.Index] })
	load := make([]int, replayLanes)
	for _, t := range busiest {
		if !t.Own {
			lightest := slices.Index(load, slices.Min(load))
			r.laneOf[t.Index], load[lightest] = r.Lanes[lightest], load[lightest]+changes[t.Index]
		}
	}
	return r, nil
}

func (r *Replay) Close(ctx context.Context) {
	for _, l := range r.Lanes {
		l.Conn.Close(ctx)
	}
}

func (r *Replay) Add(ctx context.Context, tx *Transaction) error {
	for i := range tx.Changes {
		if l := r.laneOf[tx.Changes[i].Table]; l != nil {
			l.changes, r.queued = append(l.changes, &tx.Changes[i]), r.queued+1
		}
		if r.queued >= maxQueuedReplay {
			if err := r.Flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replay) Flush(ctx context.Context) error {
	var group errgroup.Group
	for _, l := range r.Lanes {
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

func (l *lane) flush(ctx context.Context, tables pgdata.Catalog) error {
	batch := new(pgconn.Batch)
	for _, c := range l.changes {
		statement, args, err := l.statement(ctx, tables[c.Table], c)
		if err != nil {
			return err
		}
		batch.ExecPrepared(statement, args, nil, nil)
	}
	results, err := l.Conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return err
	}
	for i, result := range results {
		if c := l.changes[i]; c.Op != OpTruncate && result.CommandTag.RowsAffected() != 1 {
			return fmt.Errorf("it lacks %s", tables[c.Table].Describe(c.Key))
		}
	}
	l.changes = nil
	return nil
}

func (l *lane) statement(ctx context.Context, t *pgdata.Table, c *Change) (string, [][]byte, error) {
	var args [][]byte
	var set []*pgdata.Column
	shape := strconv.AppendInt([]byte{c.Op}, int64(t.Index), 10)
	for i, mark := range c.Marks {
		// An identity that is not changed is not set, since Postgres would refuse that.
		if k := slices.Index(t.Key, i); mark == MarkUnchanged ||
			c.Op == opUpdate && t.Columns[i].Identity && k >= 0 && c.Key[k] == c.Values[i] {
			shape = append(shape, '-')
			continue
		}
		shape, set, args = append(shape, '+'), append(set, t.Columns[i]), append(args, nil)
		if mark == MarkText {
			args[len(args)-1] = []byte(c.Values[i])
		}
	}
	if c.Op != OpInsert {
		for _, text := range c.Key {
			args = append(args, []byte(text))
		}
	}
	name, ok := l.statements[string(shape)]
	if !ok {
		name = "replay" + strconv.Itoa(len(l.statements))
		if _, err := l.Conn.PgConn().Prepare(ctx, name, changeSQL(t, c.Op, set), nil); err != nil {
			return "", nil, err
		}
		l.statements[string(shape)] = name
	}
	return name, args, nil
}

func changeSQL(t *pgdata.Table, op byte, set []*pgdata.Column) string {
	var names, values []string
	for i, c := range set {
		names, values = append(names, c.SQL()), append(values, "$"+strconv.Itoa(i+1))
	}
	columns, row := strings.Join(names, ", "), strings.Join(values, ", ")
	switch {
	case op == OpInsert:
		return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)", t.SQL, columns, row)
	case op == opUpdate && len(set) == 0:
		return fmt.Sprintf("SELECT FROM %s WHERE %s", t.SQL, KeyEquals(t, 0))
	case op == opUpdate:
		return fmt.Sprintf("UPDATE %s SET (%s) = ROW(%s) WHERE %s", t.SQL, columns, row, KeyEquals(t, len(set)))
	case op == OpDelete:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", t.SQL, KeyEquals(t, 0))
	}
	return "DELETE FROM " + t.SQL // TRUNCATE would also take the rows from the snapshots of earlier versions
}

// KeyEquals compares a table's key with the arguments that follow the first skipped.
func KeyEquals(t *pgdata.Table, skipped int) string {
	parts := make([]string, len(t.Key))
	for i, position := range t.Key {
		c := t.Columns[position]
		parts[i] = fmt.Sprintf("%s::%s = $%d::%[2]s", c.SQL(), c.Type.SQL, skipped+i+1)
	}
	return strings.Join(parts, " AND ")
}
