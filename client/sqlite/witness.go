//go:build cgo

package sqlite

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"github.com/levada-sync/levada/client/core"
)

// SQLite takes a damaged page of its log for the log's end, and drops all later commits without an error. So the
// database counts the commits that change writes, and a file beside it, the witness, has a count that is known to be on
// the disk. That tells of a loss if the twin is damaged too. The witness is written after a flush and is never flushed
// itself. It may be behind or unreadable, but is never ahead.

const (
	witnessName = "flushed"
	countList   = "count" // of the entry that has the count, which the client never sees
)

// encodeCount adds the complement, by which damage to a count is known.
func encodeCount(count uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, count), ^count)
}

// decodeCount returns 0 for damage.
func decodeCount(text []byte) uint64 {
	if len(text) < 8 || !bytes.Equal(text, encodeCount(binary.BigEndian.Uint64(text))) {
		return 0
	}
	return binary.BigEndian.Uint64(text)
}

// cutCount returns the count among some entries, and those that are the client's.
func cutCount(entries []core.Entry) (count uint64, rest []core.Entry) {
	at := slices.IndexFunc(entries, func(e core.Entry) bool { return e.List == countList })
	if at < 0 {
		return 0, entries
	}
	return decodeCount(entries[at].Text), slices.Concat(entries[:at], entries[at+1:])
}

func (f *folder) witnessed() uint64 {
	text, _ := os.ReadFile(filepath.Join(f.path, witnessName))
	return decodeCount(text)
}

// witness may fail, as on a full disk, and the witness is then behind.
func (f *folder) witness(count uint64) {
	if file, err := os.OpenFile(filepath.Join(f.path, witnessName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write(encodeCount(count))
		_ = file.Close()
	}
}
