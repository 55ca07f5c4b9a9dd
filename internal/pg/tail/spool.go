package tail

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// pieceBytes bounds a piece, but for its last op.
const pieceBytes = 256 << 10

// spool holds the ops of the transaction that is being decoded, since the stream gives its version only at its end. The last piece is
// in memory, and any before it are in a file without a name, so a stream that is cut leaves nothing behind.
type spool struct {
	dir   string
	last  row.Row // three cells for each op: its numbers, its key and its row
	ops   int     // in last
	file  *os.File
	filed []filedPiece

	patience time.Duration // with one read or write of the file, or 0 for no limit
}

type filedPiece struct {
	bytes, ops int
	checksum   uint32
}

var (
	errSpoolDamaged = errors.New("a large transaction was damaged on this disk while it was kept there")
	errDiskHangs    = errors.New("the disk does not answer")
)

func (s *spool) empty() bool { return s.ops == 0 }

func (s *spool) large() bool { return s.file != nil }

func (s *spool) add(op row.Op) error {
	if len(s.last) >= pieceBytes {
		if err := s.spill(); err != nil {
			return fmt.Errorf("keeping a large transaction on disk: %w", err)
		}
	}
	numbers := binary.AppendUvarint(append(make([]byte, 0, 16), byte(op.Kind)), uint64(op.Table))
	for _, column := range op.Kept {
		numbers = binary.AppendUvarint(numbers, uint64(column))
	}
	s.last = s.last.Append(numbers).Append(row.Cell(op.Key)).Append(row.Cell(op.Row))
	s.ops++
	return nil
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		if s.file, err = within(s.patience, scratch.File, s.dir); err != nil {
			return err
		}
	}
	if _, err = within(s.patience, s.file.Write, []byte(s.last)); err != nil {
		s.last = nil // which the write may yet read
		return err
	}
	s.filed = append(s.filed, filedPiece{len(s.last), s.ops, crc32.ChecksumIEEE(s.last)})
	s.last, s.ops = s.last[:0], 0
	return nil
}

// within abandons a call that outlasts the patience, since no call on a file can be interrupted.
func within[Argument, Result any](patience time.Duration, call func(Argument) (Result, error), argument Argument) (none Result, _ error) {
	if patience == 0 {
		return call(argument)
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call(argument)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-time.After(patience):
		return none, errDiskHangs
	}
}

// drain hands over each piece, of which there is at least one, and empties the spool.
func (s *spool) drain(take func(ops []row.Op, more bool) error) error {
	defer s.reset()
	file := io.NewSectionReader(s.file, 0, math.MaxInt64)
	for _, filed := range s.filed {
		piece := make([]byte, filed.bytes)
		if _, err := within(s.patience, file.Read, piece); err != nil {
			return fmt.Errorf("reading a large transaction back from disk: %w", err)
		}
		if crc32.ChecksumIEEE(piece) != filed.checksum {
			return errSpoolDamaged
		}
		if err := take(splitOps(piece, filed.ops), true); err != nil {
			return err
		}
	}
	return take(splitOps(bytes.Clone(s.last), s.ops), false)
}

func (s *spool) reset() {
	scratch.Discard(s.file)
	s.last, s.ops, s.file, s.filed = s.last[:0], 0, nil, nil
}

func splitOps(piece row.Row, n int) []row.Op {
	if n == 0 {
		return nil
	}
	ops := make([]row.Op, n)
	for i := range ops {
		var numbers, key, cells row.Cell
		numbers, piece = piece.Next()
		key, piece = piece.Next()
		cells, piece = piece.Next()
		table, size := binary.Uvarint(numbers[1:])
		ops[i] = row.Op{Kind: row.OpKind(numbers[0]), Table: uint32(table), Key: row.Row(key), Row: row.Row(cells)}
		for kept := numbers[1+size:]; len(kept) > 0; kept = kept[size:] {
			var column uint64
			column, size = binary.Uvarint(kept)
			ops[i].Kept = append(ops[i].Kept, int(column))
		}
	}
	return ops
}
