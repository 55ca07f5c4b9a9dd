package changelog

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/seal"
)

const successorGap = 100 * time.Millisecond // between two looks at what has been heard

// watchForSuccessor stops the writes of a primary that runs on after a failover, which nothing in that server shows. The sign
// is a batch in the log from a later timeline. It returns when the context ends.
func (t *tailer) watchForSuccessor(ctx context.Context, timeline uint64) {
	for noted := t.monitor.get().furthest.Line; sleep(ctx, successorGap); {
		heard := t.monitor.get().furthest
		if heard.Line == noted || epochs.TimelineOf(heard.Line) <= timeline {
			continue
		}
		err := pg.WithConn(ctx, t.Installation.DB, func(conn *pgx.Conn) error { return seal.NoteLoss(ctx, conn, heard) })
		if err == nil {
			noted = heard.Line
		}
	}
}
