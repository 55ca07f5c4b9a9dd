package upstream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/row"
)

// DefaultBackfillRate takes about half a core on each node, for narrow rows.
const DefaultBackfillRate = 120_000

const (
	// A chunk is small enough to travel as any other commit does, and to keep its rows locked for milliseconds.
	chunkBytes    = 128 << 10
	mostInChunk   = 1000
	firstInChunk  = 16
	chunksAhead   = 4 // that may be on their way through the WAL
	progressEvery = 10 * time.Second
)

// backfill is what the reconciler knows of one hidden table's backfill. How far it has come is in Postgres, in the
// table levada.fill.
type backfill struct {
	name   string
	birth  uint32
	most   int // rows in the next chunk
	rows   int64
	logged time.Time
	done   bool
	path   string // SQL for the search path, if the table's queries need one
	// writers are the transactions that were writing the table when this tailer came to the backfill, and are still open.
	// It is nil until they have been looked for.
	writers []string
	since   time.Time
	// These space out the attempts that lock the whole table.
	notBefore, readInVain time.Time
}

// backfill sends the next chunk of an entry's shadow table down the WAL, and waits until few are on their way and the rate allows the
// next. So it goes no faster than the log takes it, and holds nothing in memory.
func (r *reconciler) backfill(s *state, e *entry) (moved bool, err error) {
	f, err := r.backfillOf(s, e.Shadow)
	if err != nil || f.done || time.Now().Before(f.notBefore) {
		return false, err
	}
	if err := r.outlastWriters(f, &e.Note.Shape); err != nil || len(f.writers) > 0 {
		return false, err
	}
	var count, size int
	var atEnd bool
	var obstacle *Obstacle
	began := time.Now()
	r.chunksSent = max(r.chunksSent, r.chunks.Load()) // a former tailer's may have come too
	err = r.conn.QueryRow(r.running, "select * from levada.fill_next($1, $2, $3, $4, $5, $6, $7, $8, "+cmp.Or(f.path, "null")+")",
		r.epoch.ID, f.birth, f.name, e.Note.Shape.OID, selectList(e.Shadow), e.Note.Shape.Key, f.most, oversizeSQL(e.Shadow)).
		Scan(&count, &size, &atEnd, &obstacle)
	if state := sqlState(err); state != "" && state != lockNotAvailable {
		found, _ := planless.Find(r.running, r.conn, e.Note.Shape.leafOIDs())
		if i := slices.IndexFunc(found, func(r planless.Relation) bool { return !r.HasPath }); i >= 0 {
			return r.backfillPlanless(f, e, found[i])
		} else if len(found) > 0 && f.path == "" {
			f.path = planless.TrustedPathSQL(found[0].OID)
			return true, nil
		}
	}
	if isTablesFault(err) {
		return false, errors.Join(err, r.noteFailure(f, e, err))
	}
	if err != nil {
		f.most = max(f.most/2, 1) // fewer rows are less often locked, and never too large
		return false, err
	}
	if obstacle != nil {
		r.try("backfill "+f.name, errors.New(obstacle.String()))
		return false, nil
	}
	r.chunksSent++
	f.most = max(1, min(2*f.most, f.most*chunkBytes/max(size, 1), mostInChunk, r.db.BackfillRate/10))
	f.rows += int64(count)
	if time.Since(f.logged) > progressEvery {
		r.db.log.Info("backfilling a table, which stays hidden until then", "table", f.name, "rows_by_this_tailer", f.rows)
		f.logged = time.Now()
	}
	if atEnd {
		return true, r.finish(f)
	}
	r.await(func() bool { return r.chunks.Load()+chunksAhead > r.chunksSent })
	r.pause(time.Duration(count)*time.Second/time.Duration(r.db.BackfillRate) - time.Since(began))
	return true, nil
}

// noteFailure has the status say why a table cannot be read, and if possible what to run. The next chunk clears that.
func (r *reconciler) noteFailure(f *backfill, e *entry, cause error) error {
	f.notBefore = time.Now().Add(time.Second)
	failure := cause.Error()
	if advice := checkRelations(r.running, r.conn, e.Note.Shape); errors.Is(advice, ErrSetup) {
		failure = strings.TrimPrefix(advice.Error(), ErrSetup.Error()+": ")
	}
	_, err := r.conn.Exec(r.running, `insert into levada.fill as f (epoch, birth, name, obstacle)
		values ($1, $2, $3, jsonb_build_object('table', $3::text, 'failure', $4::text))
		on conflict (epoch, birth) do update set obstacle = excluded.obstacle
		where f.obstacle is null or f.obstacle->>'failure' <> $4`, r.epoch.ID, f.birth, f.name, failure)
	return err
}

// outlastWriters takes the transactions that have ended out of f.writers. No chunk may be read until all have, since it
// could not see their inserts, and the stream may not make up for that. A commit can come before the shadow table's birth
// in the stream and be visible only later. And a row that was written before an ALTER TYPE comes in the old type's text.
func (r *reconciler) outlastWriters(f *backfill, shape *tableShape) error {
	if f.writers != nil && len(f.writers) == 0 {
		return nil
	}
	var processes string
	err := r.conn.QueryRow(r.running, `
		select coalesce(array_agg(distinct virtualtransaction), '{}'),
			coalesce(string_agg(distinct coalesce(pid::text, 'a prepared transaction'), ', '), '')
		from pg_locks where database = (select oid from pg_database where datname = current_database())
			and relation = any ($1) and mode = 'RowExclusiveLock' and granted
			and ($2::text[] is null or virtualtransaction = any ($2))`, shape.leafOIDs(), f.writers).Scan(&f.writers, &processes)
	if err == nil && len(f.writers) > 0 && time.Since(f.since) > progressEvery {
		return fmt.Errorf("it begins once the transactions that were writing the table have ended: "+
			"commit them, or end their processes (%s)", processes)
	}
	return err
}

// backfillOf clears away the backfills that the state has left behind, when it begins another.
func (r *reconciler) backfillOf(s *state, shadow *row.Table) (*backfill, error) {
	if f := r.backfills[shadow.Birth]; f != nil {
		return f, nil
	}
	_, err := r.conn.Exec(r.running, `
		with over as (delete from levada.fill where epoch = $1 and birth <= $2 and birth <> all ($3::int8[]))
		delete from levada.missed using levada.epoch e where e.id = $1 and birth <= $2 and birth <> all ($3::int8[])`,
		r.epoch.ID, s.Serial, hiddenBirths(s.schema))
	if err != nil {
		return nil, err
	}
	r.backfills[shadow.Birth] = &backfill{name: shadow.Name, birth: shadow.Birth, most: firstInChunk, since: time.Now()}
	return r.backfills[shadow.Birth], nil
}

// finish notes that the table is whole, unless some row was missed. All that were missed before the last chunk are
// known once the stream is past it; and a table that lacks no row then lacks none later.
func (r *reconciler) finish(f *backfill) error {
	var position uint64
	if err := r.conn.QueryRow(r.running, "select pg_current_wal_insert_lsn() - '0/0'").Scan(&position); err != nil {
		return err
	}
	r.await(func() bool { return r.decoded.Load() >= position })
	tag, err := r.conn.Exec(r.running, `
		with whole as (
			delete from levada.fill using levada.epoch e where e.id = $1 and epoch = $1 and birth = $2 and ended
				and not exists (select from levada.missed where birth = $2) returning name)
		select levada.renote(name, jsonb_build_object('filled', $2::int8), false) from whole`, r.epoch.ID, f.birth)
	if f.done = err == nil && tag.RowsAffected() > 0; f.done {
		r.db.log.Info("backfilled a table", "table", f.name)
	}
	return err
}

func (r *reconciler) await(done func() bool) {
	for !done() && r.running.Err() == nil {
		r.pause(time.Millisecond)
	}
}

// missed has the backfill read a row again. It comes before the commit that moved the row counts as decoded.
func (t *Tail) missed(xid uint32, table *row.Table, key row.Row) error {
	if t.second {
		return nil
	}
	texts := make([]string, len(table.Key))
	for i, column := range table.Key {
		texts[i] = table.Type(column).Text(key.Cell(i))
	}
	// Any sooner, the backfill would find no row under the key, and never look again.
	if err := t.guard.awaitVisible(t.running, xid); err != nil {
		return err
	}
	_, err := t.guard.reader.Exec(t.running,
		"insert into levada.missed (birth, key) values ($1, $2)", table.Birth, texts)
	return err
}
