package install

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
)

// ErrInUse says that a node or a tailer of another process is connected to the database.
var ErrInUse = errors.New("a node is still connected")

// Alone runs a change that would harm any other Levada on this database. It waits up to patience for those to leave,
// and then fails with pg.ErrSlotBusy or ErrInUse. No tailer can take the slot while the change runs, unless this process freezes.
func (in *Installation) Alone(ctx context.Context, patience time.Duration, change func() error) error {
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		conn, err := lockAlone(ctx, in.DB)
		if err == nil {
			defer pg.UnlockAll(conn)
			return epochs.KeepingLock(ctx, conn, change)
		}
		if !errors.Is(err, pg.ErrSlotBusy) && !errors.Is(err, ErrInUse) || time.Now().After(end) {
			return err
		}
	}
}

// lockAlone is epochs.LockSlot, and also fails if a node is connected: a cluster goes on serving while it has no tailer. The
// sessions of a node that has just stopped take a moment to end.
func lockAlone(ctx context.Context, db *pg.DB) (*pgx.Conn, error) {
	conn, err := epochs.LockSlot(ctx, db)
	if err != nil {
		return nil, err
	}
	const attempts = 20
	var others *string
	for range attempts {
		db.Primaries.Logins.Forget() // or it would take its own kept connection for another's
		err = conn.QueryRow(ctx, `select string_agg(distinct coalesce(host(client_addr), 'this machine'), ', ')
			from pg_stat_activity, pg_sleep(0.1)
			where datname = current_database() and application_name like 'levada-%' and pid <> pg_backend_pid()`).
			Scan(&others)
		if err != nil {
			break
		} else if others == nil {
			return conn, nil
		}
		err = fmt.Errorf("%w, from %s: stop every node and tailer first", ErrInUse, *others)
	}
	pg.UnlockAll(conn)
	return nil, err
}
