package install

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

const (
	// A transaction that lasts longer than longJob would keep every device waiting noticeably.
	longJob = time.Second
	// mostJobWaits lets an upgrade through on a database in which some long job is always open.
	mostJobWaits = 3
	jobReview    = 20 * time.Millisecond
)

// outwaitLongJobs puts off an upgrade for as long as the earlier release serves beside a long job. The upgrade gives up
// the slot, and the next one has to wait for every open transaction that has written, in any database.
func (in *Installation) outwaitLongJobs(ctx context.Context, conn *pgx.Conn) error {
	version, err := pg.InstalledVersion(ctx, conn)
	if err != nil || version == 0 || version >= pg.InstallVersion {
		return err
	}
	for range mostJobWaits {
		if long, err := in.outwaitOpenWriters(ctx, conn); err != nil || !long {
			return err
		}
	}
	return nil
}

// outwaitOpenWriters returns when the transactions that have written by now have ended, or no tailer holds a slot.
func (in *Installation) outwaitOpenWriters(ctx context.Context, conn *pgx.Conn) (long bool, _ error) {
	var newest string
	if err := conn.QueryRow(ctx, "select pg_current_xact_id()::text").Scan(&newest); err != nil {
		return false, err
	}
	for began := time.Now(); ; {
		var waits bool
		err := conn.QueryRow(ctx, `select pg_snapshot_xmin(pg_current_snapshot()) < $1::text::xid8 and exists (
			select from pg_replication_slots where active and slot_name in (`+pg.SlotNameSQL+`, `+pg.SecondNameSQL+`))`, newest).Scan(&waits)
		if err != nil || !waits {
			return long, err
		}
		if !long && time.Since(began) > longJob {
			long = true
			in.DB.Log.Warn("the upgrade waits for a long transaction that has written, so that the earlier release can serve " +
				"devices meanwhile; to find it, look for the oldest backend_xid in pg_stat_activity")
		}
		select {
		case <-time.After(jobReview):
		case <-ctx.Done():
			return long, ctx.Err()
		}
	}
}
