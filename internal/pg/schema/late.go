package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// CatalogLook is what the catalog last looked like, which spares the next look a whole comparison.
type CatalogLook struct {
	stamp   int64
	Watched []uint32
}

// LateNote is a row of levada.late.
type LateNote struct {
	Since uint64
	Name  string
	Note  Note
}

// Vouch looks at the catalog after some transactions, the last of which commits at a position. It notes the migrations that
// it finds. It returns all late notes, or nil if there can be no others than the last look returned.
func (l *CatalogLook) Vouch(ctx context.Context, conn *pgx.Conn, position uint64, xids []uint32) (late []LateNote, _ error) {
	for again := true; again; again = l.stamp == 0 {
		err := conn.QueryRow(ctx, "select * from levada.vouch($1, $2, $3, $4)",
			position, xids, l.stamp, l.Watched).Scan(&l.stamp, &l.Watched, &late)
		if err != nil {
			return nil, err
		}
	}
	return late, nil
}

// Command is a row of levada.touched: a DDL whose event trigger could read only its transaction's snapshot.
type Command struct {
	Objects []uint32 // the tables and types that it has touched; nil if that may be any
	Next    uint64   // the snapshot shows the transactions before this one; 0 if the trigger has failed
	Open    []uint64 // the transactions before Next that it does not show

	Added *addition // all that the row has, if it is that of a new partition
}

// Saw reports whether the trigger, which ran in the transaction own, could read a note.
func (c *Command) Saw(n *Note, own uint32) bool {
	return c.Next != 0 && (uint32(n.Writer) == own || n.Writer < c.Next && !slices.Contains(c.Open, n.Writer))
}

func (c *Command) Touches(shape *TableShape) bool {
	return c.Objects == nil || slices.ContainsFunc(c.Objects, func(oid uint32) bool {
		_, typed := shape.column(func(column ColumnShape) bool { return column.OID == oid })
		return typed || shape.OID == oid || shape.Leaf(oid) != nil
	})
}
