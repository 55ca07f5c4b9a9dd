package snapshot

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// idleLooks is how often in a row Postgres must be found waiting for the node that copies, or that node for its disk, before
// another may copy beside it.
const idleLooks = 10

// TryLockCopy takes the lock that lets one node copy at a time, or returns ErrCopyBusy at once. It only spares
// Postgres work: a node that dies or freezes loses it within seconds, and its Copy is still right.
// A node that waits for its disk has nothing to show in Postgres, so tryDisk is called once a second, and may never return.
func TryLockCopy(ctx context.Context, db *pg.DB, tryDisk func()) (unlock func(), err error) {
	conn, err := pg.ConnectIf(ctx, db, func(conn *pgx.Conn) error {
		if tag, err := conn.Exec(ctx, lockSQL, pg.CopyLock); tag.RowsAffected() == 0 {
			return cmp.Or(err, ErrCopyBusy)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer pg.UnlockAll(conn)
		holdLock(db, conn, tryDisk, stop)
	}()
	return sync.OnceFunc(func() { close(stop); <-stopped }), nil
}

// lockSQL gives no row, and changes nothing, if the lock is taken.
const lockSQL = `select set_config('application_name', 'levada-copy', false), set_config('idle_session_timeout', '10s', false)
	where pg_try_advisory_lock($1)`

func holdLock(db *pg.DB, conn *pgx.Conn, tryDisk func(), stop <-chan struct{}) {
	var unanswered atomic.Int64 // the looks since tryDisk last returned
	go func() {
		for outlastsSecond(stop) {
			tryDisk()
			unanswered.Store(0)
		}
	}()
	for idle, aside := 0, false; outlastsSecond(stop); {
		if idle++; !isTrue(conn, scansIdleSQL) { // which also keeps the session alive
			idle = 0
		}
		diskHangs := unanswered.Add(1) > idleLooks
		if (idle >= idleLooks || diskHangs) && !aside && isTrue(conn, stepAsideSQL, pg.SlowCopyLock, pg.CopyLock) {
			aside = true
			db.Log.Info("this node is slow to take Postgres's rows, so another node may read them too", "disk_hangs", diskHangs)
		}
	}
}

func outlastsSecond(stop <-chan struct{}) bool {
	select {
	case <-stop:
		return false
	case <-time.After(time.Second):
		return true
	}
}

const scansIdleSQL = `select count(*) > 0 and every(wait_event_type is not distinct from 'Client') from pg_stat_activity
	where (datname, application_name) = (current_database(), current_setting('application_name'))
		and xact_start is not null and pid <> pg_backend_pid()`

// stepAsideSQL trades one lock for the other. So at most two nodes copy at once, also if it is Postgres's own link that is narrow.
const stepAsideSQL = "select case when pg_try_advisory_lock($1) then pg_advisory_unlock($2) else false end"

// isTrue is false after an error too, with which the session's locks are gone.
func isTrue(conn *pgx.Conn, condition string, arguments ...any) (yes bool) {
	ctx, cancel := context.WithTimeout(context.Background(), pg.SilenceTimeout)
	defer cancel()
	return conn.QueryRow(ctx, condition, arguments...).Scan(&yes) == nil && yes
}

// ErrCopyBusy says that another node is copying from Postgres.
var ErrCopyBusy = errors.New("another node is copying from Postgres")
