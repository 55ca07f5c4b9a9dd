package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/room"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/phases"
)

// CopyOptions are the choices for a Copy.
type CopyOptions struct {
	Workers int // connections, each with its own goroutine; by default 1, and fewer if Postgres has little room

	// Begin, if set, is told the copy's version, and the schema at that version, before any row is given.
	Begin func(version uint64, schema *row.Schema) error
	// Sink takes each row, in no order, on the goroutine of the worker with that number. It must copy what it keeps.
	Sink func(worker int, t *row.Table, r row.Row) error
	// Base, if set, spares Sink the rows that it has as they are. Unchanged takes just their keys, in the same way. If the
	// base is forked, Unchanged may return ErrRowWanted, and Sink then gets that row after all.
	Base      *Base
	Unchanged func(worker int, t *row.Table, key row.Row) error
	// Suspects, if set, spares Unchanged most keys too, where the WAL allows. It is told, after Begin and before any row, which
	// of the base's keys in a table may have gone. Of that table, Unchanged then takes only such keys. It may keep them.
	Suspects func(t *row.Table, keys []row.Row)
	// Draft, if set, lets the copy leave its snapshot.
	Draft *Draft
	// Vanished, if set, is told of rows that the snapshot no longer shows, which would otherwise fail the copy.
	// Progress, if set, is told how far the copy has come. One goroutine at a time calls either.
	Vanished func(Vanished)
	Progress func(Progress)
}

// ErrRowWanted asks for the row of a key; see CopyOptions.Base.
var ErrRowWanted = errors.New("the copy lacks a row")

// Draft lets a Copy read each piece of a table under a snapshot of its own. It does so once it has skipped a piece, or met a
// table that has been truncated or rewritten, or kept its first snapshot for long.
//
// The rows are then of no one version, and a key may come twice. But every row that was written before the horizon, and
// has not changed since, comes as it is. So they are a Base, which a mending makes exact.
type Draft struct {
	// Has reports that an earlier Copy, in the same epoch and lifetime of Postgres, has given a piece. It is asked after Begin.
	Has func(t *row.Table, piece string) bool
	// Done follows the last row of a piece, on its worker's goroutine.
	Done func(worker int, t *row.Table, piece string)
	// Patience is for how long the first snapshot may keep Postgres from vacuuming.
	Patience time.Duration

	Horizon uint64 // Copy sets this before Begin,
	Mixed   bool   // and this before it returns, if it has left its snapshot
}

// Vanished is a table or a partition that was truncated, dropped or rewritten after a Copy's snapshot, so that the copy
// may lack its rows. That does no harm once the log has emptied it, which a rewrite does not.
type Vanished struct {
	Table   *row.Table
	Portion row.Portion // the partition's rows; nil if the log would give up all the table's
	Before  uint64      // a position after that commit
}

// Progress is how far a Copy has come. The bytes are those of the tables in Postgres, and include the pieces skipped.
type Progress struct {
	Rows, Bytes, TotalBytes int64
	Awaited                 string // what it is waiting for, if anything
}

// copySettings plan each part as one scan of its pages, and end the snapshot and the locks of a node that has frozen.
var copySettings = pg.Settings{
	"enable_seqscan": "off", "enable_indexonlyscan": "off", "max_parallel_workers_per_gather": "0",
	"idle_in_transaction_session_timeout": "5min", "tcp_user_timeout": "5min",
}

// Copy gives every synced row as of one position, which it returns: the rows show exactly the commits whose versions
// are not above it. The position is not itself a commit, so the rows may be served only once a later version has been
// applied. Hidden tables are copied whole too, unless their backfills have yet to begin.
//
// Copy first waits for the transactions then open in Postgres. After an error the rows are good only for a Draft.
func Copy(ctx context.Context, db *pg.DB, epoch string, options CopyOptions) (version uint64, err error) {
	c := &copier{db: db, epoch: epoch, options: options, suspects: map[*row.Table][]row.Row{}}
	defer c.close()
	if version, err = c.takeSnapshot(ctx); err != nil {
		return 0, err
	}
	if options.Begin != nil {
		if err := options.Begin(version, c.state.Schema); err != nil {
			return 0, err
		}
	}
	for t, keys := range c.suspects {
		options.Suspects(t, keys)
	}
	phases.End(ctx, "connect")
	if err := c.run(ctx); err != nil {
		return 0, err
	}
	phases.End(ctx, "read_postgres")
	return version, epochs.CheckCopy(ctx, db, epoch, "", version)
}

// copier shares the parts of a Copy among its workers.
type copier struct {
	db       *pg.DB
	epoch    string
	state    *schema.State
	options  CopyOptions
	sources  []*source
	suspects map[*row.Table][]row.Row // of the tables that have been narrowed
	workers  []*copyWorker
	adrift   atomic.Bool // each further part gets a snapshot of its own
	flusher  flusher

	mu       sync.Mutex
	parts    []part // still to do
	progress Progress
}

func (c *copier) close() {
	for _, w := range c.workers {
		pg.HangUp(w.conn)
	}
	c.flusher.close()
}

// takeSnapshot uses a temporary slot, the one way to tie a snapshot to a position. The slot goes with its connection,
// as soon as the workers have the snapshot, so a long copy keeps no WAL back.
func (c *copier) takeSnapshot(ctx context.Context) (uint64, error) {
	control, err := c.db.ConnectCommitter(ctx, "copy")
	if err != nil {
		return 0, err
	}
	defer pg.HangUp(control.Conn)
	e, err := epochs.Check(ctx, c.db, control.Conn, c.epoch)
	if err != nil {
		return 0, err
	}
	exporter, err := c.db.ConnectReplication(ctx, "copy", copySettings)
	if err != nil {
		return 0, err
	}
	defer pg.HangUp(exporter)
	if err := pg.PrepareForSlot(ctx, exporter); err != nil {
		return 0, err
	}
	if open := pg.OpenTransactions(ctx, control.Conn); open != "" {
		c.report(Progress{Awaited: "the transactions that are open in Postgres: " + open})
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, exporter, "levada_copy_"+pg.NewID(), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return 0, pg.ExplainSlot(err)
	}
	phases.End(ctx, "snapshot")
	position, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	if err != nil {
		return 0, err
	}
	// The snapshot can show commits that are still waiting for a standby, and the epoch may outlive a failover that loses them.
	awaitStandbys := func() error {
		end, err := control.Barrier(ctx)
		if err != nil {
			return err
		}
		return pg.AwaitUnlessMoved(ctx, c.db, control.Conn, e.History, end)
	}
	if err := awaitStandbys(); err != nil {
		return 0, err
	}
	if e, err = epochs.Check(ctx, c.db, control.Conn, c.epoch); err != nil {
		return 0, err
	}
	if base := c.options.Base; base != nil && base.History != e.History {
		return 0, errors.New("the repair has met a restart of Postgres")
	}
	if err := c.addWorker(ctx, slot.SnapshotName); err != nil {
		return 0, err
	}
	if _, err := epochs.Check(ctx, c.db, c.workers[0].conn, c.epoch); err != nil {
		return 0, err
	}
	if err := c.findState(ctx, control.Conn, e.Polled, uint64(position)); err != nil {
		return 0, err
	}
	if e.Polled { // so that they know how far findState has vouched
		if err := awaitStandbys(); err != nil {
			return 0, err
		}
	}
	allowed, err := room.Ask(ctx, control.Conn.PgConn())
	if err == nil {
		err = c.plan(ctx, control.Conn)
	}
	if phases.End(ctx, "plan"); err == nil {
		err = c.narrow(ctx, e.NowTimeline, uint64(position))
	}
	if err != nil {
		return 0, err
	}
	var connecting errgroup.Group
	for range min(c.options.Workers, allowed.ForCopy(), len(c.parts)) - 1 {
		connecting.Go(func() error { return c.addWorker(ctx, slot.SnapshotName) })
	}
	return uint64(position), connecting.Wait()
}

// findState reads the state at the snapshot's position, and makes sure that the tailer has not yet to change its schema.
func (c *copier) findState(ctx context.Context, outside *pgx.Conn, polled bool, position uint64) error {
	var texts [][]byte
	err := outside.QueryRow(ctx, "select "+schema.RevisionsSQL, position).Scan(&texts)
	if err == nil && len(texts) == 0 { // a later state has replaced it
		return schema.ErrMigrating
	} else if err == nil {
		c.state, err = schema.ParseState(texts...)
	}
	if err == nil {
		err = c.state.Check(ctx, c.workers[0].conn)
	}
	if err != nil || !polled {
		return err
	}
	// A late note could join commits from both sides of the copy into one version. None that is made after this can.
	if _, err := new(schema.CatalogLook).Vouch(ctx, outside, position-1, nil); err != nil {
		return err
	}
	if err = c.state.Check(ctx, outside); !errors.Is(err, schema.ErrMigrating) {
		return err
	}
	// The notes since may only be of truncations, which are never late. A late one is kept until the slot has passed it.
	var sure bool
	var taken []int64
	failure := c.workers[0].conn.QueryRow(ctx, "select array(select noted from levada.late)").Scan(&taken)
	if failure == nil {
		failure = outside.QueryRow(ctx, `select not exists (select from levada.late where since < $1::int8 - 1 and noted <> all ($2))
			and coalesce(`+pg.SlotPositionSQL+` <= $1, false)`, position, taken).Scan(&sure)
	}
	if sure {
		return nil
	}
	return cmp.Or(failure, err)
}

func (c *copier) addWorker(ctx context.Context, snapshot string) error {
	config := c.db.Configure("copy", copySettings)
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		both := pg.WatchIO(r, w)
		return pgproto3.NewFrontend(stream.TrimCopy(both), both)
	}
	conn, err := pghosts.Connect(ctx, c.db.Primaries.Logins, pghosts.Pgx("", config))
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.workers = append(c.workers, &copyWorker{copier: c, number: len(c.workers), conn: conn, inSnapshot: true})
	c.mu.Unlock()
	// It gives up a wait before Postgres looks for a deadlock, or a migration could be the one that is cancelled.
	_, err = conn.Exec(ctx, `select set_config('lock_timeout', greatest(1, least(setting::int / 2, 3000))::text, false)
		from pg_settings where name = 'deadlock_timeout'`)
	if err == nil {
		_, err = conn.Exec(ctx, "begin isolation level repeatable read read only; set transaction snapshot '"+snapshot+"'; savepoint part")
	}
	if err != nil {
		return fmt.Errorf("starting a copy: %w", err)
	}
	return nil
}

func (c *copier) run(ctx context.Context) error {
	var skipped int64
	if draft := c.options.Draft; draft != nil {
		all := c.parts
		c.parts = nil
		for _, p := range all {
			if draft.Has(p.table, p.piece()) {
				skipped, draft.Mixed = skipped+p.bytes, true
			} else {
				c.parts = append(c.parts, p)
			}
		}
		c.adrift.Store(draft.Mixed || draft.Patience <= 0)
		defer time.AfterFunc(draft.Patience, func() { c.adrift.Store(true) }).Stop()
	}
	c.report(Progress{Bytes: skipped})
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range c.workers {
		group.Go(func() error { return w.work(ctx) })
	}
	return group.Wait()
}

func (c *copier) nextPart() (p part, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ok = len(c.parts) > 0; ok {
		p, c.parts = c.parts[0], c.parts[1:]
	}
	return p, ok
}

// postpone puts a part behind all others.
func (c *copier) postpone(p part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = append(c.parts, p)
}

// report adds to the progress.
func (c *copier) report(more Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Rows += more.Rows
	c.progress.Bytes += more.Bytes
	if c.progress.Awaited = more.Awaited; c.options.Progress != nil {
		c.options.Progress(c.progress)
	}
}
