package tail

import (
	"bytes"
	"encoding/binary"

	"github.com/levada-sync/levada/internal/row"
)

// pieceBytes bounds a piece, but for its last op. Such a piece fits in one message of the log.
const pieceBytes = 240 << 10

// piece has the ops of the commit that is being decoded, since the last that were passed on.
type piece struct {
	// pass takes each piece but a commit's last. It may keep the ops.
	pass func([]row.Op) error

	cells row.Row // three for each op: its numbers, its key and its row
	ops   int     // in cells; 0 only if the commit has none so far
}

// add copies the op.
func (p *piece) add(op row.Op) error {
	if len(p.cells) >= pieceBytes {
		if err := p.pass(p.take()); err != nil {
			return err
		}
	}
	numbers := binary.AppendUvarint(append(make([]byte, 0, 16), byte(op.Kind)), uint64(op.Table))
	for _, column := range op.Kept {
		numbers = binary.AppendUvarint(numbers, uint64(column))
	}
	p.cells = p.cells.Append(numbers).Append(row.Cell(op.Key)).Append(row.Cell(op.Row))
	p.ops++
	return nil
}

// take empties the piece, and returns its ops for the caller to keep.
func (p *piece) take() []row.Op {
	ops := splitOps(bytes.Clone(p.cells), p.ops)
	p.cells, p.ops = p.cells[:0], 0
	return ops
}

func splitOps(cells row.Row, n int) []row.Op {
	if n == 0 {
		return nil
	}
	ops := make([]row.Op, n)
	for i := range ops {
		var numbers, key, values row.Cell
		numbers, cells = cells.Next()
		key, cells = cells.Next()
		values, cells = cells.Next()
		table, size := binary.Uvarint(numbers[1:])
		ops[i] = row.Op{Kind: row.OpKind(numbers[0]), Table: uint32(table), Key: row.Row(key), Row: row.Row(values)}
		for kept := numbers[1+size:]; len(kept) > 0; kept = kept[size:] {
			var column uint64
			column, size = binary.Uvarint(kept)
			ops[i].Kept = append(ops[i].Kept, int(column))
		}
	}
	return ops
}
