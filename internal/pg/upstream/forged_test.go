package upstream

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestOnlyTheEpochsOwnBackfillIsReadWhole(t *testing.T) {
	t.Parallel()
	for prefix, whole := range map[string]bool{"levada.fill ours 1": true, "levada.fill guessed 1": false, "levada.fill ": false} {
		const size = maxValueBytes + 1
		data := append(make([]byte, 1+3*8), 'M', 1, 0, 0, 0, 0, 0, 0, 0, 0)
		data = binary.BigEndian.AppendUint32(append(data, prefix+"\x00"...), size)
		message, _ := (&pgproto3.CopyData{Data: append(data, make([]byte, size)...)}).Encode(nil)
		kept, err := io.Copy(io.Discard, newTrimmer(bytes.NewReader(message), func(t *trimmer) { trimChange(t, "ours", nil) }))
		if err != nil || kept > size != whole {
			t.Errorf("of a message with the prefix %q, %d bytes were kept (%v)", prefix, kept, err)
		}
	}
}

// Any user of the app can learn the epoch, and any role can send a message.
func TestAForgedBackfillThatNamesTheEpochIsNotReadWhole(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	s, err := f.db.openStream(f.ctx, ask[string](f, "select "+slotNameSQL), true, false)
	f.must(err)
	defer s.conn.Close()
	s.epoch, s.second = f.tail.Epoch().ID, false
	go repeat(t.Context(), statusInterval, func() error { return s.sendStatus(0) })
	prefix := "levada.fill " + s.epoch + " 1"
	emit := fmt.Sprintf("select pg_logical_emit_message(true, '%s', repeat('x', %d))", prefix, maxValueBytes+1)
	f.exec("insert into levada.fill (epoch, birth, name) values ('', 0, '');"+emit, "insert into t values (7);"+emit)
	for _, whole := range []bool{true, false} {
		var message []byte
		for !bytes.Contains(message, []byte(prefix)) {
			message, err = s.next(false)
			f.must(err)
		}
		if len(message) > maxValueBytes != whole {
			t.Errorf("%d bytes were kept", len(message))
		}
	}
}
