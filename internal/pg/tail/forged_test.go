package tail_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// Any user of the app can learn the epoch, and any role can send a message.
// Under the race detector, so long a message can pause the whole process for longer than Postgres waits for a tailer. So the
// test is not parallel, and Postgres waits for its stream without a limit.
func TestAForgedBackfillThatNamesTheEpochIsNotReadWhole(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.DB.Config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		return conn.Exec(ctx, "set wal_sender_timeout = 0").Close()
	}
	second := f.Tail.Sibling(f.Ctx, f.Source, true)
	s, err := tail.TailOpenStream(second, f.Ctx, harness.Ask[string](f, "select "+pg.SlotNameSQL), false)
	f.Must(err)
	defer s.Socket.Close()
	s.Pause = 0
	prefix := "levada.fill " + s.Epoch + " 1"
	emit := fmt.Sprintf("select pg_logical_emit_message(true, '%s', repeat('x', %d))", prefix, cell.MaxValueBytes+1)
	f.Exec("insert into levada.fill (epoch, birth, name) values ('', 0, '');"+emit, "insert into t values (7);"+emit)
	for _, whole := range []bool{true, false} {
		var message []byte
		for !bytes.Contains(message, []byte(prefix)) {
			message, err = s.Next()
			f.Must(err)
		}
		if len(message) > cell.MaxValueBytes != whole {
			t.Errorf("%d bytes were kept", len(message))
		}
	}
}
