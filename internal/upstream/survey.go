package upstream

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Candidate is a table as Survey found it.
type Candidate struct {
	Name    string
	Problem string   // why it cannot be synced, with the fix; empty if it can
	Columns []string // those that can be synced
	Key     []string
	LeftOut []string // the other columns
}

// Survey says what could be synced of the named tables, or without names of every table in the schema public. It
// ignores the tables that the DB was made with, and changes nothing.
func (db *DB) Survey(ctx context.Context, names []string) ([]Candidate, error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return nil, explainConnect(err)
	}
	defer hangUp(conn)
	if err := installForNow(ctx, conn); err != nil {
		return nil, err
	}
	if len(names) == 0 {
		if names, err = publicTables(ctx, conn); err != nil || len(names) == 0 {
			return nil, err
		}
	}
	sources := make([]source, len(names))
	for i, name := range names {
		sources[i] = newSource(Table{Name: name})
	}
	notes, _, err := readShapes(ctx, conn, sources)
	candidates := make([]Candidate, len(notes))
	for i, n := range notes {
		r := n.prepared().read(nil)
		c := Candidate{Name: n.Wanted.Name, Problem: strings.Join(r.fatal, "; "), Key: r.shape.Key}
		for _, column := range r.table.Columns {
			c.Columns = append(c.Columns, column.Name)
		}
		for _, column := range n.Shape.Columns {
			if !slices.Contains(c.Columns, column.Name) {
				c.LeftOut = append(c.LeftOut, column.Name)
			}
		}
		candidates[i] = c
	}
	return candidates, err
}

// PublicTables returns the names of the app's tables in the schema public: not partitions, nor an extension's tables.
func (db *DB) PublicTables(ctx context.Context) ([]string, error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return nil, explainConnect(err)
	}
	defer hangUp(conn)
	return publicTables(ctx, conn)
}

func publicTables(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	rows, _ := conn.Query(ctx, `select relname::text from pg_class c
		where relnamespace::regnamespace::text = 'public' and relkind in ('r', 'p') and not relispartition
			and not exists (select from pg_depend where (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
		order by 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// CheckServer reports all that the server or the role lacks for syncing, with the fixes. It changes nothing.
func (db *DB) CheckServer(ctx context.Context) error {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return explainConnect(err)
	}
	defer hangUp(conn)
	return db.checkServer(ctx, conn)
}

// DropSlot lets Postgres remove the WAL that a stopped installation has not read. The next tailer starts a new epoch.
// It fails with ErrSlotBusy while a tailer runs.
func (db *DB) DropSlot(ctx context.Context) error {
	conn, err := db.lockSlot(ctx)
	if err != nil {
		return err
	}
	defer unlockAll(conn)
	return dropSlot(ctx, conn)
}
