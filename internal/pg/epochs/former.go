package epochs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
)

// Nothing in a former primary says that a standby has taken over. Package pghosts passes over one if this process has
// heard of the failover. What follows is for a process that has not. All that it can see is that the standby stays away.

// DoubtPrimary returns a Need if the server may have been stopped for a failover, and have come back. Under a quorum, the
// standbys that still follow it would confirm its commits.
func DoubtPrimary(ctx context.Context, db *pg.DB, conn *pgx.Conn) ([]pg.Need, error) {
	if restarted, err := Restarted(ctx, conn); !restarted {
		return nil, err
	}
	standbys, err := failover.Read(ctx, conn, db.FailoverMayLoseWrites)
	if err != nil {
		return nil, err
	}
	missing, command := standbys.Missing()
	if missing == "" {
		return nil, nil
	}
	return []pg.Need{{Kind: StandbysNeedKind, Command: command, Why: "nothing is synced, since this may be a former primary: " +
		"it has restarted, and a synchronous standby has not come back (" + missing + "). If that was promoted, point Levada " +
		"at it, and stop this server. Otherwise bring it back, or forget it"}}, nil
}

// ErrStandbyAway is ConfirmPrimary's error if all is well, but for a synchronous standby that may have been promoted.
var ErrStandbyAway = errors.New("this may be a former primary, since a synchronous standby is away")

// Confirm fails as CheckCopy does unless the epoch is current. It returns a position that no commit so far is past.
//
// A client is taken back on that word, so it must not be a former primary's. It is given only once a tailer has followed
// this lifetime of Postgres, and the awaited standbys have a commit that was made after the call.
func Confirm(ctx context.Context, db *pg.DB, epoch string) (walEnd uint64, err error) {
	return confirm(ctx, db, epoch, func(context.Context, *pg.DB, *pgx.Conn, uint64) error { return nil })
}

// ConfirmPrimary is Confirm, but every synchronous standby must have that commit, whatever the quorum. One that has
// been promoted never gets it.
func ConfirmPrimary(ctx context.Context, db *pg.DB, epoch string) (walEnd uint64, err error) {
	return confirm(ctx, db, epoch, awaitEverySynchronous)
}

func confirm(ctx context.Context, db *pg.DB, epoch string, awaitMore func(context.Context, *pg.DB, *pgx.Conn, uint64) error) (uint64, error) {
	control, err := db.ConnectCommitter(ctx, "control")
	if err != nil {
		return 0, err
	}
	defer pg.HangUp(control.Conn)
	e, err := Check(ctx, db, control.Conn, epoch)
	if err != nil {
		return 0, err
	}
	if restarted, err := Restarted(ctx, control.Conn); err != nil {
		return 0, err
	} else if restarted {
		return 0, errors.New("no tailer has followed Postgres since it restarted")
	}
	position, err := control.Barrier(ctx)
	if err != nil {
		return 0, err
	}
	if err := pg.AwaitUnlessMoved(ctx, db, control.Conn, e.History, position); err != nil {
		return 0, err
	}
	return e.WALEnd, awaitMore(ctx, db, control.Conn, position)
}

// awaitEverySynchronous does not wait for a standby that is not even connected.
func awaitEverySynchronous(ctx context.Context, db *pg.DB, conn *pgx.Conn, position uint64) (away error) {
	const pause = 20 * time.Millisecond
	for ; ; time.Sleep(pause) {
		standbys, err := failover.Read(ctx, conn, db.FailoverMayLoseWrites)
		if err != nil {
			return cmp.Or(away, err)
		}
		missing, command := standbys.MissingAt(position)
		if hidden := standbys.Hidden(); missing == "" && hidden != "" {
			_, grant, _ := standbys.Grant()
			return fmt.Errorf("%w, or cannot be seen to follow it (%s): have Postgres's administrator run %s", ErrStandbyAway, hidden, grant)
		} else if missing == "" {
			return nil
		}
		away = fmt.Errorf("%w (%s): if that was promoted, stop this server; otherwise bring it back, or run %s", ErrStandbyAway, missing, command)
		if gone, _ := standbys.Missing(); gone != "" {
			return away
		}
	}
}

// ChooseTimelineSQL lets processes go back to this server from a later timeline.
const ChooseTimelineSQL = "update levada.applied set resumed_at = greatest(resumed_at + 1, extract(epoch from clock_timestamp()) * 1e6)"

// Restarted says whether Postgres has been stopped since a tailer last followed it, as it is for a failover or a restore of files.
func Restarted(ctx context.Context, conn *pgx.Conn) (restarted bool, err error) {
	err = conn.QueryRow(ctx, "select coalesce((select history from levada.mark order by position desc limit 1) <> "+pg.HistorySQL+", false)").
		Scan(&restarted)
	return restarted, err
}

const StandbysNeedKind = "standbys"
