package seal

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// Delivery is a commit that a tailer has delivered. The zero value is none.
type Delivery struct {
	Epoch, Line string
	Version     uint64
}

// NoteLoss makes all writes wait for Accept if Postgres lacks a delivered commit, unless that loss has been accepted.
func NoteLoss(ctx context.Context, conn *pgx.Conn, d Delivery) error {
	if d.Line == "" {
		return nil
	}
	_, err := conn.Exec(ctx, "select levada.note_loss($1, $2, $3, "+pg.HistorySQL+")", d.Epoch, d.Line, d.Version)
	return err
}

// SuspectLossSQL is NoteLoss for a Postgres that looks restored, when nobody knows what was delivered.
const SuspectLossSQL = "update levada.seal set lost = true"

// LeaveEpochSQL comes before the present epoch is replaced.
const LeaveEpochSQL = "insert into levada.past select id from levada.epoch where id is not null on conflict do nothing"

// Accept follows Renew in its transaction, once ids have been skipped. It covers every loss so far, also one that
// nobody has noted yet. Writes go on waiting if a node has told of an earlier skip since this one began.
func Accept(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `update levada.seal set lost = exists (select from levada.skips where moved and counted < jsonb_array_length(ids)),
		resumed_in = `+pg.HistorySQL+"; "+
		LeaveEpochSQL+"; update levada.past set resumed = true where not resumed")
	return err
}
