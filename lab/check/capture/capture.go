// Package capture keeps Postgres's own account of a run. It writes every commit to a folder, through a slot of its own,
// reads them back, and replays them into a second database. It misses no commit, or else says where its account ends.
//
// A Capture's methods are for one goroutine, and so are a Replay's.
package capture

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

const (
	reconnectPause = 100 * time.Millisecond
	cleanupTimeout = 20 * time.Second
)

// SlotPrefix starts the name of a capture's slot.
const SlotPrefix = "lab_check_"

// Config says what to capture, and where to.
type Config struct {
	Upstream string // the app's database, with Levada installed; the role must be a superuser
	Standby  string // optional: a synchronous standby that may take over, with the capture's slot
	Dir      string
	KeepBase bool          // also keep the rows as they are at the start, compressed, for Rewind
	OnStart  func([]Table) // optional; called before any commit, with the app's tables
	OnCommit func(Commit)  // optional; called in commit order from one goroutine, which it must not hold up

	// Convert, if set, gives each commit's timestamp by the histories' clock. It is called as OnCommit is.
	Convert func(time.Time) time.Time
}

// Capture reads Postgres's history through a slot and a publication of its own. It rides out a restart or a crash of
// Postgres, and a failover to the configured standby. After any other, the loss of its slot, a restore or a change of a
// table's columns other than by Migrate, it ends at the last commit that it is sure of, and Run counts the rest as
// unchecked.
type Capture struct {
	config   Config
	name     string // of both the slot and the publication
	Manifest Manifest
	Catalog  pgdata.Catalog // as of the last commit captured
	system   pglogrepl.IdentifySystemResult
	standby  *standby   // nil if there is none, or it has taken over
	unheard  *Migration // see postpone

	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder

	safe   uint64        // everything before this position has been captured
	target atomic.Uint64 // where to finish, once known
	cancel context.CancelFunc
	done   chan struct{}
}

// Start makes the slot and follows it until Finish. Start it once Levada is installed and before the first
// write: Run takes every earlier version to hold the same rows as the start.
func Start(ctx context.Context, config Config) (_ *Capture, err error) {
	c := &Capture{config: config, name: SlotPrefix + strings.ToLower(rand.Text()[:12]), done: make(chan struct{})}
	if config.Standby != "" {
		c.standby = &standby{url: config.Standby}
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	if c.file, err = os.Create(filepath.Join(config.Dir, commitsFile)); err != nil {
		return nil, err
	}
	c.buffer = bufio.NewWriterSize(c.file, 1<<20)
	c.encoder = gob.NewEncoder(c.buffer)
	if err = c.publish(ctx); err == nil {
		err = c.createSlot(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting the checker's capture: %w", err), c.file.Close(), c.drop(ctx))
	}
	if config.OnStart != nil {
		config.OnStart(tablesOf(c.Catalog, nil))
	}
	ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go c.follow(ctx)
	return c, nil
}

func (c *Capture) publish(ctx context.Context) error {
	conn, err := pgdata.Connect(ctx, c.config.Upstream)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if c.Manifest.Catalog, err = pgdata.LoadCatalog(ctx, conn); err != nil {
		return err
	}
	if _, err := c.Manifest.Catalog.Table(pgdata.LedgerName); err != nil {
		return fmt.Errorf("start a node first, so that Levada is installed: %w", err)
	}
	c.Catalog = c.Manifest.Catalog
	var names []string
	for _, t := range c.Manifest.Catalog {
		names = append(names, t.SQL)
	}
	_, err = conn.Exec(ctx, fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %s WITH (publish_via_partition_root)",
		c.name, strings.Join(names, ", ")))
	return err
}

func (c *Capture) connectReplication(ctx context.Context) (*pgconn.PgConn, error) {
	config, err := pgdata.ConnectionConfig(c.config.Upstream)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, &config.Config)
}

func (c *Capture) createSlot(ctx context.Context) error {
	conn, err := c.connectReplication(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if c.system, err = pglogrepl.IdentifySystem(ctx, conn); err != nil {
		return err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, c.name, "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Mode: pglogrepl.LogicalReplication, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return err
	}
	start, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	c.Manifest.Start, c.Manifest.End, c.safe = uint64(start), uint64(start), uint64(start)
	if err == nil && c.config.KeepBase {
		c.Manifest.BaseRows, err = dumpBase(ctx, c.config, c.Manifest.Catalog, slot.SnapshotName)
	}
	return err
}

// gap is an error after which the history cannot be continued.
type gap struct{ error }

func (c *Capture) follow(ctx context.Context) {
	defer close(c.done)
	defer func() { c.standby.close() }()
	for {
		err := c.stream(ctx)
		if err == nil && c.unheard != nil {
			err = gap{errors.New("a migration was cut short")}
		}
		if err == nil {
			return
		}
		if errors.As(err, new(gap)) {
			c.Manifest.Gap = err.Error()
			slog.Warn("the checker's capture has ended early", "error", err)
			return
		}
		select {
		case <-ctx.Done():
			c.Manifest.Gap = "it was stopped before it had caught up: " + err.Error()
			return
		case <-time.After(reconnectPause):
		}
	}
}

// Finish captures all that has committed so far, completes the folder, and drops the slot and the publication.
// If ctx is done it gives up catching up, but still cleans up. Call it once.
func (c *Capture) Finish(ctx context.Context) error {
	target, err := c.currentPosition(ctx)
	if err == nil {
		c.target.Store(target)
		select {
		case <-c.done:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	c.cancel()
	<-c.done
	if c.Manifest.Gap != "" && ctx.Err() == nil {
		// The server may be gone for good. What was captured can still be checked, and Run reports the gap.
		if err := c.drop(ctx); err != nil {
			slog.Warn("the checker could not clean up", "error", err)
		}
		return c.save()
	}
	return errors.Join(err, c.save(), c.drop(ctx))
}

func (c *Capture) save() error {
	data, err := json.Marshal(c.Manifest)
	if err := errors.Join(err, c.buffer.Flush(), c.file.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.config.Dir, manifestFile), data, 0o600)
}

// currentPosition takes a transaction id too, so that a commit record follows and the slot is sure to get there.
func (c *Capture) currentPosition(ctx context.Context) (uint64, error) {
	conn, err := pgdata.Connect(ctx, c.config.Upstream)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	var position int64
	err = conn.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8, txid_current()").Scan(&position, nil)
	return uint64(position), err
}

func (c *Capture) drop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	conn, err := c.connectReplication(ctx)
	if err == nil {
		defer conn.Close(ctx)
		err = pglogrepl.DropReplicationSlot(ctx, conn, c.name, pglogrepl.DropReplicationSlotOptions{Wait: true})
		if err == nil || SqlState(err) == undefinedObject {
			err = conn.Exec(ctx, "DROP PUBLICATION IF EXISTS "+c.name).Close()
		}
	}
	if err != nil {
		return fmt.Errorf("drop the slot and the publication %s by hand, or the disk will fill: %w", c.name, err)
	}
	return nil
}

const undefinedObject = "42704"

func SqlState(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}
