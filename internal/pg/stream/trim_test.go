package stream

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestOnlyTheEpochsOwnBackfillIsReadWhole(t *testing.T) {
	t.Parallel()
	for prefix, whole := range map[string]bool{"levada.fill ours 1": true, "levada.fill guessed 1": false, "levada.fill ": false} {
		const size = MaxValueBytes + 1
		data := append(make([]byte, 1+3*8), 'M', 1, 0, 0, 0, 0, 0, 0, 0, 0)
		data = binary.BigEndian.AppendUint32(append(data, prefix+"\x00"...), size)
		message, _ := (&pgproto3.CopyData{Data: append(data, make([]byte, size)...)}).Encode(nil)
		kept, err := io.Copy(io.Discard, newTrimmer(bytes.NewReader(message), func(t *trimmer) { trimChange(t, "ours", nil) }))
		if err != nil || kept > size != whole {
			t.Errorf("of a message with the prefix %q, %d bytes were kept (%v)", prefix, kept, err)
		}
	}
}
