package changelog

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A transaction, or a piece of one, is its size in 4 bytes, and then unsigned varints:
//
//	version, microseconds since 1970, more, number of ops
//	for each op: kind, table, key, row, number of kept columns, each of those
//
// A key or a row is its size plus one (0 for none), and its bytes.
const sizeBytes = 4

func appendTransaction(dst []byte, t *row.Transaction) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, sizeBytes)...)
	dst = binary.AppendUvarint(dst, t.Version)
	dst = binary.AppendUvarint(dst, uint64(t.Time.UnixMicro()))
	dst = append(dst, 0)
	if t.More {
		dst[len(dst)-1] = 1
	}
	dst = binary.AppendUvarint(dst, uint64(len(t.Ops)))
	for i := range t.Ops {
		op := &t.Ops[i]
		dst = binary.AppendUvarint(append(dst, byte(op.Kind)), uint64(op.Table))
		dst = row.Row(dst).Append(row.Cell(op.Key)).Append(row.Cell(op.Row))
		dst = binary.AppendUvarint(dst, uint64(len(op.Kept)))
		for _, column := range op.Kept {
			dst = binary.AppendUvarint(dst, uint64(column))
		}
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-sizeBytes))
	return dst
}

// parseTransactions reads the body of a whole batch. The rows point into it.
func parseTransactions(body []byte) ([]row.Transaction, error) {
	count := 0
	for rest := body; len(rest) > 0; count++ {
		if len(rest) < sizeBytes || int64(binary.BigEndian.Uint32(rest)) > int64(len(rest)-sizeBytes) {
			return nil, errDamaged
		}
		rest = rest[sizeBytes+int(binary.BigEndian.Uint32(rest)):]
	}
	all := make([]row.Transaction, 0, count)
	for len(body) > 0 {
		end := sizeBytes + int(binary.BigEndian.Uint32(body))
		t, err := parseTransaction(body[sizeBytes:end])
		if err != nil {
			return nil, err
		}
		all, body = append(all, t), body[end:]
	}
	if len(all) > 0 && all[len(all)-1].More {
		return nil, errDamaged
	}
	return all, nil
}

// parseTransaction reads what follows a transaction's size.
func parseTransaction(encoded []byte) (row.Transaction, error) {
	const leastOp = 5
	d := decoder{rest: encoded}
	t := row.Transaction{Version: d.number(math.MaxUint64)}
	t.Time = time.UnixMicro(int64(d.number(math.MaxUint64)))
	t.More = d.number(1) == 1
	if count := d.number(uint64(len(d.rest) / leastOp)); count > 0 {
		t.Ops = make([]row.Op, count)
	}
	for i := range t.Ops {
		op := &t.Ops[i]
		op.Kind, op.Table = row.OpKind(d.number(uint64(row.Prune))), uint32(d.number(math.MaxUint32))
		op.Key, op.Row = d.row(), d.row()
		for range d.number(uint64(len(d.rest))) {
			op.Kept = append(op.Kept, int(d.number(math.MaxInt16)))
		}
		if d.failed || op.Kind < row.Insert {
			return t, errDamaged
		}
	}
	if d.failed || len(d.rest) > 0 {
		return t, errDamaged
	}
	return t, nil
}

// decoder gives zeros after its first failure.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) number(most uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || v > most {
		d.rest, d.failed = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) row() row.Row {
	size := int(d.number(uint64(len(d.rest)))) - 1
	if size > len(d.rest) {
		d.rest, d.failed = nil, true
	}
	if size < 0 || d.failed {
		return nil
	}
	r := d.rest[:size:size]
	d.rest = d.rest[size:]
	return r
}
