package node

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pgurl"
)

const (
	// A node that has lost Postgres tries to log in this often.
	loginGap = 2 * time.Second
	// One that is only held up does so less often, since a busy Postgres holds up every node at once.
	stalledLoginGap = 15 * time.Second
)

// watchLogin fails the node's probes while it is held up and Postgres refuses its login, until the context ends. Unlike an
// outage, that does not pass by itself, and only a new process can have a new password in its environment.
func (n *Node) watchLogin(ctx context.Context) error {
	var tried time.Time
	for ticks := time.Tick(loginGap); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		trouble := n.writer.Trouble()
		if trouble.PostgresLost < loginGap {
			if max(n.engine.State().Behind, trouble.LongestWait) < stalledLoginGap {
				n.lockedOut.Store(false)
				continue
			} else if time.Since(tried) < stalledLoginGap {
				continue
			}
		}
		tried = time.Now()
		err := pg.WithConn(ctx, n.db, func(*pgx.Conn) error { return nil })
		if refused := pgurl.LoginRefused(err); n.lockedOut.Swap(refused) != refused && refused {
			n.options.Logger.Error("Postgres refuses this node's login, so /live and /ready fail: "+
				"correct the password file, or restart the node with the right --upstream", "error", err)
		}
	}
}
