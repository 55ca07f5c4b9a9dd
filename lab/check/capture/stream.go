package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

const statusInterval = 200 * time.Millisecond

// stream follows the slot on one connection. It returns nil once it has reached the target.
func (c *Capture) stream(ctx context.Context) error {
	conn, err := c.connectReplication(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := c.verifySlot(ctx, conn); err != nil {
		return err
	}
	options := []string{"proto_version '1'", "messages 'true'", "publication_names " + pgdata.Quote(c.name)}
	err = pglogrepl.StartReplication(ctx, conn, c.name, pglogrepl.LSN(c.safe),
		pglogrepl.StartReplicationOptions{PluginArgs: options})
	if err != nil {
		return err
	}
	decoder := &decoder{catalog: c.Catalog, relations: map[uint32]relation{}}
	for ctx.Err() == nil {
		target := c.target.Load()
		if target != 0 && c.safe >= target {
			return nil
		}
		status := pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(c.safe), ReplyRequested: target != 0}
		if err := pglogrepl.SendStandbyStatusUpdate(ctx, conn, status); err != nil {
			return err
		}
		if err := c.receive(conn, decoder); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// verifySlot refuses to go on where Postgres would silently skip commits, or give those of another history.
func (c *Capture) verifySlot(ctx context.Context, conn *pgconn.PgConn) error {
	system, err := pglogrepl.IdentifySystem(ctx, conn)
	if err != nil {
		return err
	}
	if c.standby != nil && system.SystemID == c.system.SystemID && system.Timeline != c.system.Timeline {
		if err := c.crossFailover(ctx, conn, system.Timeline); err != nil {
			return err
		}
	}
	if system.SystemID != c.system.SystemID || system.Timeline != c.system.Timeline || uint64(system.XLogPos) < c.safe {
		return gap{errors.New("the database was failed over or restored")}
	}
	results, err := conn.Exec(ctx, "SELECT confirmed_flush_lsn FROM pg_replication_slots "+
		"WHERE wal_status <> 'lost' AND slot_name = "+pgdata.Quote(c.name)).ReadAll()
	if err != nil {
		return err
	}
	if len(results[0].Rows) == 0 {
		return gap{errors.New("its slot was dropped or invalidated")}
	}
	if confirmed, err := pglogrepl.ParseLSN(string(results[0].Rows[0][0])); err != nil || uint64(confirmed) > c.safe {
		return gap{errors.New("its slot was advanced by someone else")}
	}
	return nil
}

// receive takes messages until a status is due.
func (c *Capture) receive(conn *pgconn.PgConn, decoder *decoder) error {
	if err := conn.Conn().SetReadDeadline(time.Now().Add(statusInterval)); err != nil {
		return err
	}
	for {
		message, err := conn.ReceiveMessage(context.Background())
		if pgconn.Timeout(err) {
			return nil
		} else if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			if err := c.take(message.Data, decoder); errors.Is(err, errStandbyLags) {
				return err
			} else if err != nil {
				return gap{err}
			}
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errors.New("the server ended the stream")
		}
	}
}

func (c *Capture) take(data []byte, decoder *decoder) error {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if err == nil && decoder.open == nil {
			if err = c.standby.await(uint64(keepalive.ServerWALEnd)); err == nil {
				c.safe = max(c.safe, uint64(keepalive.ServerWALEnd))
			}
		}
		return err
	}
	wal, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	tx, err := decoder.decode(wal.WALData)
	if err != nil || tx == nil || tx.End <= c.Manifest.End {
		return err
	}
	if err := c.standby.await(tx.End); err != nil {
		return err
	}
	if c.config.Convert != nil {
		tx.Micros = c.config.Convert(time.UnixMicro(tx.Micros)).UnixMicro()
	}
	if m := tx.Migration; m != nil {
		c.Catalog, decoder.catalog, m.Began = m.Catalog, m.Catalog, Stamp{tx.End, tx.Micros}
	}
	c.Postpone(tx)
	if err := c.encoder.Encode(tx); err != nil {
		return err
	}
	c.Manifest.End, c.safe = tx.End, max(c.safe, tx.End)
	if c.config.OnCommit != nil {
		commit, err := commitOf(c.Catalog, tx)
		if err != nil {
			return err
		}
		c.config.OnCommit(commit)
	}
	return nil
}

// decoder gathers pgoutput's messages into transactions. It lives as long as its connection, so a transaction that was
// cut off leaves nothing behind.
type decoder struct {
	catalog   pgdata.Catalog
	relations map[uint32]relation
	open      *Transaction
}

type relation struct {
	table     *pgdata.Table
	positions []int // in the table, of each column that is sent
}

// decode returns a transaction when a message completes it.
func (d *decoder) decode(data []byte) (*Transaction, error) {
	message, err := pglogrepl.Parse(data)
	if err != nil {
		return nil, err
	}
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		return nil, d.describe(m)
	case *pglogrepl.BeginMessage:
		d.open = new(Transaction)
	case *pglogrepl.InsertMessage:
		return nil, d.add(m.RelationID, OpInsert, nil, m.Tuple)
	case *pglogrepl.UpdateMessage:
		return nil, d.add(m.RelationID, opUpdate, m.OldTuple, m.NewTuple)
	case *pglogrepl.DeleteMessage:
		return nil, d.add(m.RelationID, OpDelete, m.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		for _, id := range m.RelationIDs {
			if t := d.relations[id].table; t != nil {
				d.open.Changes = append(d.open.Changes, Change{Table: t.Index, Op: OpTruncate})
			}
		}
	case *pglogrepl.LogicalDecodingMessage:
		if m.Transactional && m.Prefix == MarkPrefix {
			d.open.Marks = append(d.open.Marks, string(m.Content))
		} else if m.Transactional && m.Prefix == migrationPrefix {
			d.open.Migration, err = readMigration(m.Content, d.catalog)
		}
	case *pglogrepl.CommitMessage:
		tx := d.open
		tx.End, tx.Micros, d.open = uint64(m.TransactionEndLSN), m.CommitTime.UnixMicro(), nil
		return tx, nil
	}
	return nil, err
}

func (d *decoder) describe(m *pglogrepl.RelationMessage) error {
	name := m.RelationName
	if m.Namespace != "public" {
		name = m.Namespace + "." + name
	}
	t, _ := d.catalog.Table(name)
	if t == nil {
		return nil // a partition is described too, but its rows come as its root's
	}
	r := relation{table: t}
	for _, c := range m.Columns {
		r.positions = append(r.positions, t.Position(c.Name))
	}
	if len(t.Stored()) != len(r.positions) || slices.Contains(r.positions, -1) {
		return fmt.Errorf("the columns of %s changed", name)
	}
	d.relations[m.RelationID] = r
	return nil
}

func (d *decoder) add(id uint32, op byte, before, after *pglogrepl.TupleData) error {
	r, ok := d.relations[id]
	if !ok {
		return errors.New("a table was renamed")
	}
	c := Change{Table: r.table.Index, Op: op}
	if after != nil {
		c.Values, c.Marks = r.spread(after)
	}
	values, marks := c.Values, c.Marks
	if before != nil {
		values, marks = r.spread(before)
	}
	for _, position := range r.table.Key {
		if marks[position] != MarkText {
			return fmt.Errorf("the replica identity of %s does not have its primary key", r.table.Name)
		}
		c.Key = append(c.Key, values[position])
	}
	d.open.Changes = append(d.open.Changes, c)
	return nil
}

func (r relation) spread(tuple *pglogrepl.TupleData) ([]string, []byte) {
	values, marks := make([]string, len(r.table.Columns)), make([]byte, len(r.table.Columns))
	for i := range marks {
		marks[i] = MarkUnchanged
	}
	for i, value := range tuple.Columns {
		values[r.positions[i]], marks[r.positions[i]] = string(value.Data), value.DataType
	}
	return values, marks
}
