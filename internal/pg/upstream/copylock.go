package upstream

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// idleLooks is how often in a row Postgres must be found waiting for the node that copies, or that node for its disk, before
// another may copy beside it.
const idleLooks = 10

// TryLockCopy takes the lock that lets one node copy at a time, or returns ErrCopyBusy at once. It only spares
// Postgres work: a node that dies or freezes loses it within seconds, and its Copy is still right.
// A node that waits for its disk has nothing to show in Postgres, so tryDisk is called once a second, and may never return.
func (db *DB) TryLockCopy(ctx context.Context, tryDisk func()) (unlock func(), err error) {
	conn, err := db.connector.connect(ctx, "copy", settings{"idle_session_timeout": "10s"})
	if err != nil {
		return nil, err
	}
	var locked bool
	if err := conn.QueryRow(ctx, "select pg_try_advisory_lock($1)", copyLock).Scan(&locked); !locked {
		hangUp(conn)
		return nil, cmp.Or(err, ErrCopyBusy)
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	var unanswered atomic.Int64 // the looks since tryDisk last returned
	go func() {
		for outlastsSecond(stop) {
			tryDisk()
			unanswered.Store(0)
		}
	}()
	go func() {
		defer close(stopped)
		defer unlockAll(conn)
		for idle, aside := 0, false; outlastsSecond(stop); {
			if idle++; !holds(conn, scansIdleSQL) { // which also keeps the session alive
				idle = 0
			}
			diskHangs := unanswered.Add(1) > idleLooks
			if (idle >= idleLooks || diskHangs) && !aside && holds(conn, stepAsideSQL, slowCopyLock, copyLock) {
				aside = true
				db.log.Info("this node is slow to take Postgres's rows, so another node may read them too", "disk_hangs", diskHangs)
			}
		}
	}()
	return sync.OnceFunc(func() { close(stop); <-stopped }), nil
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

// holds is false after an error too, with which the session's locks are gone.
func holds(conn *pgx.Conn, condition string, arguments ...any) (yes bool) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
	defer cancel()
	return conn.QueryRow(ctx, condition, arguments...).Scan(&yes) == nil && yes
}
