package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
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

// Backfiller sends the rows of hidden tables down the WAL, so that they reach the nodes as any commit does. One goroutine uses it.
// It may be cut off at any point, and a former tailer's may go on beside it.
type Backfiller struct {
	Running context.Context
	Conn    *pgx.Conn // must soon give up waiting for a lock
	Log     *slog.Logger
	Epoch   string
	Rate    int // the most rows a second
	// Decoded and Chunks return the last version that the stream has brought, and how many chunks.
	Decoded, Chunks func() uint64
	// Try takes the outcome of each attempt, which may be nil.
	Try func(what string, err error)

	backfills  map[uint32]*backfill // by birth
	ended      []*backfill          // whose last chunk this step has sent
	chunksSent uint64               // what Chunks will return once every chunk so far has come back
}

// Step takes each backfill one step further, and reports whether any moved.
func (b *Backfiller) Step(s *schema.State) (moved bool) {
	if b.backfills == nil {
		b.backfills = map[uint32]*backfill{}
	}
	maps.DeleteFunc(b.backfills, func(_ uint32, f *backfill) bool {
		shadow := s.Entries[f.name].Shadow
		return shadow == nil || shadow.Birth != f.birth
	})
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		if e := s.Entries[name]; e.Shadow != nil {
			step, err := b.backfill(s, e)
			b.Try("backfill "+name, err)
			moved = moved || step
		}
	}
	ended := b.ended
	b.ended = nil
	if len(ended) > 1 && b.finish(ended...) == nil {
		return moved
	}
	for _, f := range ended { // or one table that a migration has locked would keep all hidden
		b.Try("backfill "+f.name, b.finish(f))
	}
	return moved
}

// backfill is what a Backfiller knows of one hidden table's backfill. How far it has come is in Postgres, in the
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
func (b *Backfiller) backfill(s *schema.State, e *schema.Entry) (moved bool, err error) {
	f, err := b.backfillOf(s, e.Shadow)
	if err != nil || f.done || time.Now().Before(f.notBefore) {
		return false, err
	}
	if err := b.outlastWriters(f, &e.Note.Shape); err != nil || len(f.writers) > 0 {
		return false, err
	}
	var count, size int
	var atEnd bool
	var obstacle *Obstacle
	began := time.Now()
	b.chunksSent = max(b.chunksSent, b.Chunks()) // a former tailer's may have come too
	err = b.Conn.QueryRow(b.Running, "select * from levada.fill_next($1, $2, $3, $4, $5, $6, $7, $8, "+cmp.Or(f.path, "null")+")",
		b.Epoch, f.birth, f.name, e.Note.Shape.OID, cell.SelectList(e.Shadow), e.Note.Shape.Key, f.most, cell.OversizeSQL(e.Shadow)).
		Scan(&count, &size, &atEnd, &obstacle)
	if state := pg.SQLState(err); state != "" && state != pg.LockNotAvailable {
		found, _ := planless.Find(b.Running, b.Conn, e.Note.Shape.LeafOIDs())
		if i := slices.IndexFunc(found, func(r planless.Relation) bool { return !r.HasPath }); i >= 0 {
			return b.backfillPlanless(f, e, found[i])
		} else if len(found) > 0 && f.path == "" {
			f.path = planless.TrustedPathSQL(found[0].OID)
			return true, nil
		}
	}
	if isTablesFault(err) {
		return false, errors.Join(err, b.noteFailure(f, e, err))
	}
	if err != nil {
		f.most = max(f.most/2, 1) // fewer rows are less often locked, and never too large
		return false, err
	}
	if obstacle != nil {
		b.Try("backfill "+f.name, errors.New(obstacle.String()))
		return false, nil
	}
	b.chunksSent++
	f.most = max(1, min(2*f.most, f.most*chunkBytes/max(size, 1), mostInChunk, b.Rate/10))
	f.rows += int64(count)
	if time.Since(f.logged) > progressEvery {
		b.Log.Info("backfilling a table, which stays hidden until then", "table", f.name, "rows_by_this_tailer", f.rows)
		f.logged = time.Now()
	}
	if atEnd {
		b.ended = append(b.ended, f)
		return true, nil
	}
	b.await(func() bool { return b.Chunks()+chunksAhead > b.chunksSent })
	pg.Pause(b.Running, time.Duration(count)*time.Second/time.Duration(b.Rate)-time.Since(began))
	return true, nil
}

// noteFailure has the status say why a table cannot be read, and if possible what to run. The next chunk clears that.
func (b *Backfiller) noteFailure(f *backfill, e *schema.Entry, cause error) error {
	f.notBefore = time.Now().Add(time.Second)
	failure := cause.Error()
	if advice := schema.CheckRelations(b.Running, b.Conn, e.Note.Shape); errors.Is(advice, pg.ErrSetup) {
		failure = strings.TrimPrefix(advice.Error(), pg.ErrSetup.Error()+": ")
	}
	_, err := b.Conn.Exec(b.Running, `insert into levada.fill as f (epoch, birth, name, obstacle)
		values ($1, $2, $3, jsonb_build_object('table', $3::text, 'failure', $4::text))
		on conflict (epoch, birth) do update set obstacle = excluded.obstacle
		where f.obstacle is null or f.obstacle->>'failure' <> $4`, b.Epoch, f.birth, f.name, failure)
	return err
}

// outlastWriters takes the transactions that have ended out of f.writers. No chunk may be read until all have, since it
// could not see their inserts, and the stream may not make up for that. A commit can come before the shadow table's birth
// in the stream and be visible only later. And a row that was written before an ALTER TYPE comes in the old type's text.
func (b *Backfiller) outlastWriters(f *backfill, shape *schema.TableShape) error {
	if f.writers != nil && len(f.writers) == 0 {
		return nil
	}
	var processes string
	err := b.Conn.QueryRow(b.Running, `
		select coalesce(array_agg(distinct virtualtransaction), '{}'),
			coalesce(string_agg(distinct coalesce(pid::text, 'a prepared transaction'), ', '), '')
		from pg_locks where database = (select oid from pg_database where datname = current_database())
			and relation = any ($1) and mode = 'RowExclusiveLock' and granted
			and ($2::text[] is null or virtualtransaction = any ($2))`, shape.LeafOIDs(), f.writers).Scan(&f.writers, &processes)
	if err == nil && len(f.writers) > 0 && time.Since(f.since) > progressEvery {
		return fmt.Errorf("it begins once the transactions that were writing the table have ended: "+
			"commit them, or end their processes (%s)", processes)
	}
	return err
}

// backfillOf clears away the backfills that the state has left behind, when it begins another.
func (b *Backfiller) backfillOf(s *schema.State, shadow *row.Table) (*backfill, error) {
	if f := b.backfills[shadow.Birth]; f != nil {
		return f, nil
	}
	_, err := b.Conn.Exec(b.Running, `
		with over as (delete from levada.fill where epoch = $1 and birth <= $2 and birth <> all ($3::int8[]))
		delete from levada.missed using levada.epoch e where e.id = $1 and birth <= $2 and birth <> all ($3::int8[])`,
		b.Epoch, s.Serial, schema.HiddenBirths(s.Schema))
	if err != nil {
		return nil, err
	}
	b.backfills[shadow.Birth] = &backfill{name: shadow.Name, birth: shadow.Birth, most: firstInChunk, since: time.Now()}
	return b.backfills[shadow.Birth], nil
}

// finish notes that the tables which have ended are whole, but for those of which some row was missed. All that were missed
// before the last chunk are known once the stream is past it; and a table that lacks no row then lacks none later.
// It does so in one commit, since each schema costs every node time for all tables.
func (b *Backfiller) finish(ended ...*backfill) error {
	var births []uint32
	for _, f := range ended {
		births = append(births, f.birth)
	}
	var position uint64
	if err := b.Conn.QueryRow(b.Running, "select pg_current_wal_insert_lsn() - '0/0'").Scan(&position); err != nil {
		return err
	}
	b.await(func() bool { return b.Decoded() >= position })
	rows, _ := b.Conn.Query(b.Running, `
		with whole as (
			delete from levada.fill f using levada.epoch e where e.id = $1 and epoch = $1 and birth = any ($2::int8[]) and ended
				and not exists (select from levada.missed m where m.birth = f.birth) returning name, birth)
		select birth, levada.renote(name, jsonb_build_object('filled', birth), false)::text from whole`, b.Epoch, births)
	var birth uint32
	var whole []uint32
	_, err := pgx.ForEachRow(rows, []any{&birth, nil}, func() error { whole = append(whole, birth); return nil })
	if err != nil {
		return err
	}
	for _, birth := range whole {
		b.backfills[birth].done = true
		b.Log.Info("backfilled a table", "table", b.backfills[birth].name)
	}
	return nil
}

func (b *Backfiller) await(done func() bool) {
	for !done() && b.Running.Err() == nil {
		pg.Pause(b.Running, time.Millisecond)
	}
}

const PublishRetry = 5 * time.Second

// ChunkPrefix is that of a backfill's messages, as levada.fill_next writes it too.
func ChunkPrefix(epoch string, birth uint32) string {
	return fmt.Sprintf("levada.fill %s %d", epoch, birth)
}
