package upstream

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// DefaultFillRate takes about a tenth of a core on each node, for narrow rows.
const DefaultFillRate = 20_000

const (
	// A chunk is small enough to travel as any other commit does, and to keep its rows locked for milliseconds.
	chunkBytes    = 128 << 10
	mostInChunk   = 1000
	firstInChunk  = 16
	progressEvery = 10 * time.Second
)

// fill is what the keeper knows of one hidden table's fill. How far it has come is in Postgres.
type fill struct {
	name   string
	birth  uint32
	most   int // rows in the next chunk
	rows   int64
	logged time.Time
	done   bool
}

// fill sends the next chunk of an entry's twin down the WAL, and waits until it has come back and the rate allows the
// next. So it goes no faster than the log takes it, and holds nothing in memory.
func (k *keeper) fill(s *state, e *entry) (moved bool, err error) {
	f, err := k.fillOf(s, e.Twin)
	if err != nil || f.done {
		return false, err
	}
	var count, size int
	var atEnd bool
	var position uint64
	var obstacle *Obstacle
	began := time.Now()
	err = k.conn.QueryRow(k.running, "select * from levada.fill_next($1, $2, $3, $4, $5, $6, $7, $8)",
		k.epoch.ID, f.birth, f.name, e.Note.Shape.OID, selectList(e.Twin), e.Note.Shape.Key, f.most, oversizeSQL(e.Twin)).
		Scan(&count, &size, &atEnd, &position, &obstacle)
	if err != nil {
		f.most = max(f.most/2, 1) // fewer rows are less often locked, and never too large
		return false, err
	}
	if obstacle != nil {
		k.try("fill "+f.name, errors.New(obstacle.String()))
		return false, nil
	}
	f.most = max(1, min(2*f.most, f.most*chunkBytes/max(size, 1), mostInChunk, k.db.FillRate/10))
	f.rows += int64(count)
	if time.Since(f.logged) > progressEvery {
		k.db.log.Info("filling a table, which stays hidden until then", "table", f.name, "rows_by_this_tailer", f.rows)
		f.logged = time.Now()
	}
	if atEnd {
		return true, k.finish(f)
	}
	k.awaitDecoded(position)
	k.pause(time.Duration(count)*time.Second/time.Duration(k.db.FillRate) - time.Since(began))
	return true, nil
}

// fillOf clears away the fills that the state has left behind, when it begins another.
func (k *keeper) fillOf(s *state, twin *row.Table) (*fill, error) {
	if f := k.fills[twin.Birth]; f != nil {
		return f, nil
	}
	_, err := k.conn.Exec(k.running, `
		with over as (delete from levada.fill where epoch = $1 and birth <= $2 and birth <> all ($3::int8[]))
		delete from levada.missed using levada.epoch e where e.id = $1 and birth <= $2 and birth <> all ($3::int8[])`,
		k.epoch.ID, s.Serial, hiddenBirths(s.schema))
	if err != nil {
		return nil, err
	}
	k.fills[twin.Birth] = &fill{name: twin.Name, birth: twin.Birth, most: firstInChunk}
	return k.fills[twin.Birth], nil
}

// finish notes that the table is whole, unless some row was missed. All that were missed before the last chunk are
// known once the stream is past it; and a table that lacks no row then lacks none later.
func (k *keeper) finish(f *fill) error {
	var position uint64
	if err := k.conn.QueryRow(k.running, "select pg_current_wal_insert_lsn() - '0/0'").Scan(&position); err != nil {
		return err
	}
	k.awaitDecoded(position)
	tag, err := k.conn.Exec(k.running, `
		with whole as (
			delete from levada.fill using levada.epoch e where e.id = $1 and epoch = $1 and birth = $2 and ended
				and not exists (select from levada.missed where birth = $2) returning name)
		select levada.renote(name, jsonb_build_object('filled', $2::int8), false) from whole`, k.epoch.ID, f.birth)
	if f.done = err == nil && tag.RowsAffected() > 0; f.done {
		k.db.log.Info("filled a table", "table", f.name)
	}
	return err
}

func (k *keeper) awaitDecoded(position uint64) {
	for k.decoded.Load() < position && k.running.Err() == nil {
		k.pause(time.Millisecond)
	}
}

// missed has the fill read a row again. It comes before the commit that moved the row counts as decoded.
func (t *Tail) missed(xid uint32, table *row.Table, key row.Row) error {
	if t.second {
		return nil
	}
	texts := make([]string, len(table.Key))
	for i, column := range table.Key {
		texts[i] = table.Type(column).Text(key.Cell(i))
	}
	// Any sooner, the fill would find no row under the key, and never look again.
	if err := t.guard.awaitVisible(t.running, xid); err != nil {
		return err
	}
	_, err := t.guard.barriers.conn.Exec(t.running,
		"insert into levada.missed (birth, key) values ($1, $2)", table.Birth, texts)
	return err
}
