package stream

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/levada-sync/levada/internal/row"
)

const (
	// MaxValueBytes bounds a value that can be synced.
	MaxValueBytes = 32 << 20
	// MaxTextBytes is more than the text of any such value can take, with its escapes or its hex digits.
	MaxTextBytes = 4 * MaxValueBytes
	// MaxRowBytes bounds what is read of one row.
	MaxRowBytes = row.MaxBytes
)

// ErrRowTooLong is the error for a row of over MaxRowBytes.
var ErrRowTooLong = fmt.Errorf(`a row takes over %d MiB: shorten or delete that row, `+
	`or name its long columns under "exclude" in the configuration, and sync goes on by itself`, MaxRowBytes>>20)

// omittedLength stands for the length of a value that a trimmer has left out, as -1 does for NULL.
const omittedLength = -2

// omitted is what a Reader gives for such a value. It is never read, so it takes no memory: only its length matters.
var omitted [MaxTextBytes + 2]byte

// trimmer reads the messages that Postgres sends, and leaves out each value that is too long to sync as it passes.
// Postgres sends a row as one message of up to 1 GB, which the driver would otherwise hold in memory whole.
type trimmer struct {
	from *bufio.Reader
	// rewrite copies the body of one long CopyData message, by calling copy and value.
	rewrite func(*trimmer)

	passing  int          // bytes of the current message that are still to be passed on unchanged
	trimmed  bytes.Buffer // or else what is left of it
	unread   int          // of its body, while it is being rewritten
	overfull bool         // its values have come to over MaxRowBytes, so the rest of them are left out
	inText   bool         // the latest COPY is in text, whose values have no lengths by which to leave them out
	err      error        // of a rewrite, after which the place in the stream is lost
}

func newTrimmer(from io.Reader, rewrite func(*trimmer)) *trimmer {
	return &trimmer{from: bufio.NewReaderSize(from, 64<<10), rewrite: rewrite}
}

func (t *trimmer) Read(p []byte) (int, error) {
	if t.passing == 0 && t.trimmed.Len() == 0 && t.err == nil {
		if err := t.beginMessage(); err != nil {
			return 0, err
		}
	}
	if t.err != nil {
		return 0, t.err
	}
	if t.passing == 0 {
		return t.trimmed.Read(p)
	}
	n, err := t.from.Read(p[:min(len(p), t.passing)])
	t.passing -= n
	return n, err
}

func (t *trimmer) beginMessage() error {
	const copyData, copyOutResponse, headerBytes = 'd', 'H', 1 + 4
	t.trimmed = bytes.Buffer{}
	header, err := t.from.Peek(headerBytes)
	if err != nil {
		return err
	}
	size := 1 + int(binary.BigEndian.Uint32(header[1:]))
	if header[0] == copyOutResponse {
		if header, err = t.from.Peek(headerBytes + 1); err != nil {
			return err
		}
		t.inText = header[headerBytes] == 0
	}
	if header[0] == copyData && t.inText && size > MaxRowBytes {
		t.err = ErrRowTooLong
		return nil
	}
	if header[0] != copyData || t.inText || size <= MaxValueBytes {
		t.passing = size
		return nil
	}
	t.unread = size
	t.copy(headerBytes)
	t.rewrite(t)
	t.copy(t.unread)
	if t.overfull && t.err == nil {
		t.err = ErrRowTooLong
	}
	binary.BigEndian.PutUint32(t.trimmed.Bytes()[1:], uint32(t.trimmed.Len()-1))
	return nil
}

// move takes the next n bytes of the message.
func (t *trimmer) move(to io.Writer, n int) {
	if t.err == nil && n > t.unread {
		t.err = ErrMalformed
	}
	if t.err == nil {
		_, t.err = io.CopyN(to, t.from, int64(n))
		t.unread -= n
	}
}

// copy keeps the next n bytes of the message, and returns a reader of them.
func (t *trimmer) copy(n int) *Reader {
	start := t.trimmed.Len()
	room := n
	if start+n > MaxValueBytes { // room for the rest at once, since doubling would leave several times as much garbage
		room = max(n, min(t.unread, MaxRowBytes-start))
	}
	if n <= t.unread && t.err == nil {
		t.trimmed.Grow(room + bytes.MinRead)
	}
	t.move(&t.trimmed, n)
	return &Reader{Rest: t.trimmed.Bytes()[start:]}
}

// value keeps a length and that many bytes, unless they are too many by themselves or for the row. It returns the length.
func (t *trimmer) value(most int) (size int) {
	size = t.copy(4).Int32()
	t.overfull = t.overfull || size <= most && t.trimmed.Len()+size > MaxRowBytes
	if size <= most && !t.overfull {
		t.copy(max(size, 0))
		return size
	}
	length := int32(omittedLength)
	binary.BigEndian.PutUint32(t.trimmed.Bytes()[t.trimmed.Len()-4:], uint32(length))
	t.move(io.Discard, max(size, 0))
	return size
}

// maxPrefixBytes is more than the prefix of any of Levada's logical messages has. Any role may send one with a longer.
const maxPrefixBytes = 1 << 10

// text keeps and returns the start of a string that ends with a zero byte.
func (t *trimmer) text(most int) (kept []byte) {
	for t.err == nil {
		part, err := t.from.ReadSlice(0)
		if t.unread -= len(part); t.unread < 0 {
			t.err = ErrMalformed
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			t.err = err
		}
		part = bytes.TrimSuffix(part, []byte{0})
		if kept = append(kept, part[:min(len(part), most-len(kept))]...); err == nil {
			break
		}
	}
	t.trimmed.Write(kept)
	t.trimmed.WriteByte(0)
	return kept
}

// trimChange rewrites a message of the replication stream. The epoch is empty unless a backfill's message may come.
func trimChange(t *trimmer, epoch string, relations map[uint32]*Relation) {
	const walHeader = 1 + 3*8
	t.copy(walHeader)
	kindAt := t.trimmed.Len()
	switch t.copy(1).Byte() {
	case 'I', 'U', 'D':
		oid := t.copy(4).Uint32()
		tuplesAt := t.trimmed.Len()
		if trimTuples(t, relations[oid]) > MaxRowBytes && t.err == nil {
			t.trimmed.Truncate(tuplesAt)
			t.trimmed.Bytes()[kindAt], t.overfull = LongRow, false
		}
	case 'M':
		t.copy(1 + 8)
		prefix := t.text(maxPrefixBytes)
		// levada.fill_next has bounded its own.
		if epoch == "" || !bytes.HasPrefix(prefix, []byte("levada.fill "+epoch+" ")) {
			t.value(MaxValueBytes)
		}
	}
}

// LongRow is the kind of a message that stands for a change which is too long to read. It has only the relation's OID.
const LongRow = 'l'

// trimTuples rewrites an old tuple, a new one, or both. It returns a length that they have at least, and that is the same
// whether they come as text or in binary. Tailers may read either, and all must hide a table at the same commit.
func trimTuples(t *trimmer, r *Relation) (least int) {
	for t.unread > 0 && t.err == nil {
		t.copy(1)
		for place := range t.copy(2).Int16() {
			var size int
			form := t.copy(1).Byte()
			if form == 'b' {
				size = t.value(MaxValueBytes + 1) // a jsonb starts with its format's version
			} else if form == 't' {
				size = t.value(MaxTextBytes)
			}
			if r != nil && place < len(r.Columns) {
				least += commonBytes(r.Columns[place].OID, size, form == 't')
			}
		}
	}
	return least
}

// commonBytes returns the length of a value's content, if that follows from its size in either form and the value is
// short enough to be kept in both. Otherwise it returns 0.
func commonBytes(typeOID uint32, size int, printed bool) int {
	switch {
	case typeOID == pgtype.ByteaOID && printed:
		size = (size - len(`\x`)) / 2
	case typeOID == pgtype.JSONBOID && !printed:
		size--
	case !slices.Contains(stringTypes, typeOID):
		return 0
	}
	if size < 0 || size > MaxValueBytes {
		return 0
	}
	return size
}

var stringTypes = []uint32{
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.JSONOID, pgtype.JSONBOID, pgtype.ByteaOID,
}

// TrimCopy returns the messages of a connection that runs COPY, without the values that are too long to sync.
func TrimCopy(from io.Reader) io.Reader {
	return newTrimmer(bufio.NewReaderSize(from, 128<<10), trimCopiedRow)
}

// trimCopiedRow rewrites a message of a binary COPY. The first starts with a header, whose signature no width can equal.
func trimCopiedRow(t *trimmer) {
	const signatureStart, restOfHeader = 'P'<<8 | 'G', 9 + 4
	width := t.copy(2).Int16()
	if width == signatureStart {
		t.copy(restOfHeader)
		t.value(MaxValueBytes)
		width = t.copy(2).Int16()
	}
	for range width {
		t.value(MaxTextBytes)
	}
}
