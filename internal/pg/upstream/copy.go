package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/room"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// CopyOptions are the choices for a Copy.
type CopyOptions struct {
	Workers int // connections, each with its own goroutine; by default 1, and fewer if Postgres has little room

	// Begin, if set, is told the copy's version, and the schema at that version, before any row is given.
	Begin func(version uint64, schema *row.Schema) error
	// Sink takes each row, in no order, on the goroutine of the worker with that number. It must copy what it keeps.
	Sink func(worker int, t *row.Table, r row.Row) error
	// Base, if set, spares Sink the rows that it has as they are. Unchanged takes just their keys, in the same way.
	Base      *Base
	Unchanged func(worker int, t *row.Table, key row.Row) error
	// Progress, if set, is called as each part of a table is finished, by one goroutine at a time.
	Progress func(Progress)
}

// Progress is how far a Copy has come. The bytes are those of the tables in Postgres.
type Progress struct{ Rows, Bytes, TotalBytes int64 }

// copySettings plan each part as one scan of its pages, and end the snapshot and the locks of a node that has frozen.
var copySettings = settings{
	"enable_seqscan": "off", "enable_indexonlyscan": "off", "max_parallel_workers_per_gather": "0",
	"idle_in_transaction_session_timeout": "5min", "tcp_user_timeout": "5min",
}

// Copy gives every synced row as of one position, which it returns: the rows show exactly the commits whose versions
// are not above it. The position is not itself a commit, so the rows may be served only once a later version has been
// applied. Hidden tables are copied whole too.
//
// Copy first waits for the transactions then open in Postgres. After an error the rows are worthless.
func (db *DB) Copy(ctx context.Context, epoch string, options CopyOptions) (version uint64, err error) {
	c := &copier{db: db, epoch: epoch, options: options}
	defer c.close()
	if version, err = c.takeSnapshot(ctx); err != nil {
		return 0, err
	}
	if options.Begin != nil {
		if err := options.Begin(version, c.state.schema); err != nil {
			return 0, err
		}
	}
	if err := c.run(ctx); err != nil {
		return 0, err
	}
	return version, db.CheckVersion(ctx, epoch, version)
}

// copier has each table locked from before its plan until its last row. Postgres has room for only some thousands of locks, so
// just the first worker locks them all. The others lock the large ones, and a small one only while they read it.
type copier struct {
	db       *DB
	epoch    string
	state    *state
	options  CopyOptions
	workers  []*pgx.Conn // each in a transaction with the snapshot
	planless []planless.Relation
	large    []string // the leaves that have several parts

	mu       sync.Mutex
	parts    []part // still to do
	left     []part // to the first worker
	progress Progress
}

func (c *copier) close() {
	for _, conn := range c.workers {
		hangUp(conn)
	}
}

// takeSnapshot uses a temporary slot, the one way to tie a snapshot to a position. The slot goes with its connection,
// as soon as the workers have the snapshot, so a long copy keeps no WAL back.
func (c *copier) takeSnapshot(ctx context.Context) (uint64, error) {
	control, err := c.db.connectCommitter(ctx, "copy")
	if err != nil {
		return 0, err
	}
	defer hangUp(control.conn)
	if _, err := c.db.checkEpoch(ctx, control.conn, c.epoch); err != nil {
		return 0, err
	}
	exporter, err := c.db.connectReplication(ctx, "copy", copySettings)
	if err != nil {
		return 0, err
	}
	defer hangUp(exporter)
	slot, err := pglogrepl.CreateReplicationSlot(ctx, exporter, "levada_copy_"+newID(), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return 0, explainSlot(err)
	}
	position, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	if err != nil {
		return 0, err
	}
	// The snapshot can show commits that are still waiting for a standby, and the epoch may outlive a failover that loses them.
	if _, err := control.commit(ctx, barrierPrefix); err != nil {
		return 0, err
	}
	if err := failover.Await(ctx, control.conn, c.db.FailoverMayLoseWrites, uint64(position), failover.Forever); err != nil {
		return 0, err
	}
	// The state is read only now, because the slot may have waited for minutes, and any note meanwhile makes another.
	e, err := c.db.checkEpoch(ctx, control.conn, c.epoch)
	if err != nil {
		return 0, err
	}
	if base := c.options.Base; base != nil && base.History != e.history {
		return 0, errors.New("the repair has met a restart of Postgres")
	}
	if c.state, err = latestState(ctx, control.conn, c.epoch); err != nil {
		return 0, err
	}
	if err := c.addWorker(ctx, slot.SnapshotName); err != nil {
		return 0, cmp.Or(c.state.check(ctx, control.conn), err) // a table may be gone
	}
	if _, err := c.db.checkEpoch(ctx, c.workers[0], c.epoch); err != nil {
		return 0, err
	}
	// The state must be the snapshot's. And COPY names columns by the latest catalog, which the locks now keep still.
	err = c.state.check(ctx, c.workers[0])
	if err == nil && e.polled { // or a late note could join commits from both sides of the copy into one version
		err = (&ddlPoller{conn: control.conn}).vouch(ctx, &segment{position: uint64(position) - 1}, new([]lateNote))
	}
	if err == nil {
		err = c.state.check(ctx, control.conn)
	}
	if err != nil {
		return 0, err
	}
	var leaves []uint32
	for _, t := range c.state.schema.Tables {
		for _, leaf := range c.state.leaves(t) {
			leaves = append(leaves, leaf.OID)
		}
	}
	if c.planless, err = planless.Find(ctx, control.conn, leaves); sqlState(err) == lockNotAvailable {
		return 0, errLockedAtCopy
	} else if err != nil {
		return 0, err
	}
	allowed, err := room.Ask(ctx, control.conn.PgConn())
	if err == nil {
		err = c.plan(ctx)
	}
	for err == nil && len(c.workers) < min(c.options.Workers, allowed.ForCopy(), len(c.parts)) {
		err = c.addWorker(ctx, slot.SnapshotName)
	}
	return uint64(position), err
}

var errLockedAtCopy = fmt.Errorf("starting a copy: a table is locked, so %w", errMigrating)

// addWorker takes all its locks at once, and does not wait long: DDL that is queued behind an earlier worker's lock
// would otherwise stop this one, and with it the app, for ever. It also gives up before Postgres looks for a deadlock,
// or a migration that locks the same tables in another order could be the one that is cancelled.
func (c *copier) addWorker(ctx context.Context, snapshot string) error {
	config := c.db.configure("copy", copySettings)
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		both := watchIO(r, w)
		return pgproto3.NewFrontend(stream.TrimCopy(both), both)
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	names := c.large
	if c.workers = append(c.workers, conn); len(c.workers) == 1 {
		for _, t := range c.state.schema.Tables {
			for _, leaf := range c.state.leaves(t) {
				names = append(names, leaf.Name)
			}
		}
	}
	lock := ""
	if len(names) > 0 {
		lock = "lock table " + strings.Join(names, ", ") + " in access share mode;"
	}
	_, err = conn.Exec(ctx, fmt.Sprintf(`begin isolation level repeatable read read only; set transaction snapshot '%s';
		select set_config('lock_timeout', greatest(1, least(setting::int / 2, 3000))::text, true)
			from pg_settings where name = 'deadlock_timeout';
		%s savepoint part`, snapshot, lock))
	if state := sqlState(err); state == lockNotAvailable || state == deadlockDetected {
		return errLockedAtCopy
	} else if err != nil {
		return fmt.Errorf("starting a copy: %w", err)
	}
	return nil
}

// run ends with a statement of the first worker, which shows that it has had its locks throughout.
func (c *copier) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	var others sync.WaitGroup
	for worker := 1; worker < len(c.workers); worker++ {
		others.Add(1)
		group.Go(func() error {
			defer others.Done()
			defer hangUp(c.workers[worker])
			return c.work(ctx, worker)
		})
	}
	done := make(chan struct{})
	go func() { others.Wait(); close(done) }()
	group.Go(func() error {
		for last := false; !last; {
			if err := c.work(ctx, 0); err != nil {
				return err
			}
			select {
			case <-done:
				last = true
			case <-time.After(time.Second):
			}
			if err := c.workers[0].Ping(ctx); err != nil {
				return err
			}
		}
		c.parts = append(c.parts, c.left...)
		return c.work(ctx, 0)
	})
	return group.Wait()
}

func (c *copier) work(ctx context.Context, worker int) error {
	conn := c.workers[worker]
	for p, ok := c.nextPart(); ok; p, ok = c.nextPart() {
		_, err := conn.Exec(ctx, "lock table only "+p.leaf+" in access share mode nowait")
		if sqlState(err) == lockNotAvailable && worker > 0 { // DDL is queued behind the first worker
			c.mu.Lock()
			c.left, err = append(c.left, p), nil
			c.mu.Unlock()
		} else if err == nil {
			err = c.copyPart(ctx, worker, p)
		}
		if err == nil {
			_, err = conn.Exec(ctx, "rollback to part") // which also lets go of the table's indexes
		}
		if err != nil {
			return fmt.Errorf("copying %s: %w", p.table.Name, err)
		}
	}
	return nil
}

func (c *copier) copyPart(ctx context.Context, worker int, p part) error {
	sink := func(t *row.Table, r row.Row) error { return c.options.Sink(worker, t, r) }
	unchanged := func(t *row.Table, key row.Row) error { return c.options.Unchanged(worker, t, key) }
	rows, err := p.copy(ctx, c.workers[worker], sink, unchanged)
	if errors.Is(err, errTooLarge) || whyUnreadable(err) != "" {
		err = errors.Join(err, c.hideOversized(ctx, p, err))
	}
	if err == nil {
		c.finished(p, rows)
	}
	return err
}

func (c *copier) nextPart() (p part, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ok = len(c.parts) > 0; ok {
		p, c.parts = c.parts[0], c.parts[1:]
	}
	return p, ok
}

func (c *copier) finished(p part, rows int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Rows += rows
	c.progress.Bytes += p.bytes
	if c.options.Progress != nil {
		c.options.Progress(c.progress)
	}
}

// TryLockCopy takes the lock that lets one node copy at a time, or returns ErrCopyBusy at once. It only spares
// Postgres work: a node that dies or freezes loses it within seconds, and its Copy is still right.
func (db *DB) TryLockCopy(ctx context.Context) (unlock func(), err error) {
	conn, err := db.connect(ctx, "copy", settings{"idle_session_timeout": "10s"})
	if err != nil {
		return nil, err
	}
	var locked bool
	if err := conn.QueryRow(ctx, "select pg_try_advisory_lock($1)", copyLock).Scan(&locked); !locked {
		hangUp(conn)
		return nil, cmp.Or(err, ErrCopyBusy)
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer unlockAll(conn)
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Second):
				ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
				_ = conn.Ping(ctx) // if it fails, the lock is gone
				cancel()
			}
		}
	}()
	return sync.OnceFunc(func() { close(stop); <-stopped }), nil
}
