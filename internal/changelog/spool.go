package changelog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// spoolMemory bounds the bytes of the parts that a spool keeps in memory. Most large commits never need its file.
const spoolMemory = 8 << 20

// spool keeps the parts of one large commit, and gives its pieces.
type spool struct {
	dir           string
	memory        int
	first         []batch  // the next parts to be read
	firstSize     int      // as they are encoded
	file          *os.File // has the later ones; nil until the first of those
	tenure, after uint64
	parts         uint32
	ended         bool

	given bool // some piece has been taken

	reading *io.SectionReader // of the file
	unread  []byte            // of the part being read
	room    []byte            // for that, if it is compressed
	waiting int               // bytes of the parts' contents that have not been read
	size    int               // of the next piece, once that has been read; otherwise 0
}

// holds reports whether b is a part of the same commit, cut by the same tailer.
func (s *spool) holds(b *batch) bool { return s != nil && b.tenure == s.tenure && b.after == s.after }

func (s *spool) complete() bool { return s != nil && s.ended }

func (s *spool) add(b *batch) error {
	size, err := b.contentsSize()
	if err != nil {
		return err
	}
	if s.file == nil && s.firstSize+len(b.encoded) <= s.memory {
		s.first, s.firstSize = append(s.first, *b), s.firstSize+len(b.encoded)
	} else if err := s.write(b); err != nil {
		return fmt.Errorf("keeping a large transaction: %w", err)
	}
	s.parts, s.waiting, s.ended = s.parts+1, s.waiting+size, !b.more
	return nil
}

func (s *spool) write(b *batch) (err error) {
	if s.file == nil {
		if s.file, err = scratch.File(s.dir); err != nil {
			return err
		}
		s.reading = io.NewSectionReader(s.file, 0, math.MaxInt64)
	}
	_, err = s.file.Write(b.encoded)
	return err
}

// hasPiece reports whether next would return without a further part, if only with an error.
func (s *spool) hasPiece() bool {
	return s != nil && (s.ended || (s.size > 0 || s.waiting >= sizeBytes) && (s.readSize() != nil || s.size <= s.waiting))
}

func (s *spool) readSize() error {
	if s.size > 0 {
		return nil
	}
	var size [sizeBytes]byte
	_, err := io.ReadFull(s, size[:])
	if s.size = int(binary.BigEndian.Uint32(size[:])); err != nil || s.size == 0 {
		s.size, s.waiting, s.ended = 1, 0, true // so that next fails too
		return cmp.Or(err, errDamaged)
	}
	return nil
}

// next returns the next piece, and its size.
func (s *spool) next() (row.Transaction, int, error) {
	if err := s.readSize(); err != nil || s.size > s.waiting {
		return row.Transaction{}, 0, cmp.Or(err, errDamaged)
	}
	encoded := make([]byte, s.size)
	s.size, s.given = 0, true
	if _, err := io.ReadFull(s, encoded); err != nil {
		return row.Transaction{}, 0, err
	}
	t, err := parseTransaction(encoded)
	if err == nil && !t.More && !s.ended {
		err = errDamaged
	}
	return t, len(encoded), err
}

// Read gives the joined contents of the parts.
func (s *spool) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		b, err := s.nextPart()
		if err == nil {
			s.unread, err = b.contentsIn(s.room)
		}
		if err != nil {
			return 0, err
		} else if b.compressed {
			s.room = s.unread[:cap(s.unread)]
		}
	}
	n := copy(p, s.unread)
	s.unread, s.waiting = s.unread[n:], s.waiting-n
	return n, nil
}

// nextPart verifies a part from the file again.
func (s *spool) nextPart() (b batch, err error) {
	if len(s.first) > 0 {
		b, s.first[0] = s.first[0], batch{}
		s.first, s.firstSize = s.first[1:], s.firstSize-len(b.encoded)
		return b, nil
	} else if s.file == nil {
		return b, io.EOF
	}
	var size [4]byte
	if _, err := io.ReadFull(s.reading, size[:]); err != nil {
		return b, err
	}
	encoded := make([]byte, min(max(binary.BigEndian.Uint32(size[:]), headerSize), maxMessage))
	if _, err := io.ReadFull(s.reading, encoded[copy(encoded, size[:]):]); err != nil {
		return b, err
	}
	b, _, err = parseBatch(encoded)
	return b, err
}
