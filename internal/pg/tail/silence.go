package tail

import (
	"time"

	"github.com/levada-sync/levada/internal/pg"
)

// watchForSilence returns the task that ends the Tail when one of its connections has been dropped without a word.
// TCP would notice that only after a quarter of an hour, and no timeout can tell it from a Postgres that is at work. So
// the task asks Postgres, on a new connection. It must be made before the Tail's goroutines start to use theirs.
func (t *Tail) watchForSilence() func() error {
	conns := map[uint32]*pg.WatchedConn{t.stream.PID: pg.Watched(t.stream.Socket)}
	for _, conn := range t.guard.conns {
		conns[conn.PgConn().PID()] = pg.Watched(conn.PgConn().Conn())
	}
	var asked time.Time // a Postgres that is only slow is not asked too often
	return func() error {
		return pg.Repeat(t.running, heartbeatInterval, func() error {
			if time.Since(asked) < pg.AskTimeout {
				return nil
			}
			for _, l := range t.guard.fence.lanes.list() {
				conns[l.pid] = l.socket
			}
			for pid, conn := range conns {
				since := conn.WaitingSince.Load()
				if since == 0 || time.Since(time.Unix(0, since)) < pg.SuspectAfter {
					continue
				}
				if asked = time.Now(); t.db.Says(t.running, pg.AbandonedSQL, pid, pid == t.stream.PID) && conn.WaitingSince.Load() == since {
					t.fail(pg.ErrSilent)
					_ = conn.Close() // or the Tail would wait for Postgres to hang up
					return pg.ErrSilent
				}
			}
			return nil
		})
	}
}
