package upstream

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Any user of the app can learn the epoch, and any role can send a message.
// Under the race detector, so long a message can pause the whole process for longer than Postgres waits for a tailer. So the
// test is not parallel, and Postgres waits for its stream without a limit.
func TestAForgedBackfillThatNamesTheEpochIsNotReadWhole(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.db.connector.config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		return conn.Exec(ctx, "set wal_sender_timeout = 0").Close()
	}
	second := &Tail{db: f.db, epoch: f.tail.epoch, second: true}
	s, err := second.openStream(f.ctx, ask[string](f, "select "+slotNameSQL), false)
	f.must(err)
	defer s.Socket.Close()
	s.Pause = 0
	prefix := "levada.fill " + s.Epoch + " 1"
	emit := fmt.Sprintf("select pg_logical_emit_message(true, '%s', repeat('x', %d))", prefix, maxValueBytes+1)
	f.exec("insert into levada.fill (epoch, birth, name) values ('', 0, '');"+emit, "insert into t values (7);"+emit)
	for _, whole := range []bool{true, false} {
		var message []byte
		for !bytes.Contains(message, []byte(prefix)) {
			message, err = s.Next(false)
			f.must(err)
		}
		if len(message) > maxValueBytes != whole {
			t.Errorf("%d bytes were kept", len(message))
		}
	}
}
