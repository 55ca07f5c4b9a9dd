package changelog

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// spool keeps the parts of one large commit on disk until all have come, and then gives its pieces.
type spool struct {
	file          *os.File
	tenure, after uint64
	parts         uint32
	ended         bool

	unread []byte // of the part being read
}

func newSpool(dir string, first *batch) (*spool, error) {
	file, err := scratch.File(dir)
	if err != nil {
		return nil, fmt.Errorf("making room for a large transaction: %w", err)
	}
	return &spool{file: file, tenure: first.tenure, after: first.after}, nil
}

// holds reports whether b is a part of the same commit, cut by the same tailer.
func (s *spool) holds(b *batch) bool { return s != nil && b.tenure == s.tenure && b.after == s.after }

func (s *spool) complete() bool { return s != nil && s.ended }

func (s *spool) add(b *batch) error {
	if _, err := s.file.Write(b.encoded); err != nil {
		return fmt.Errorf("keeping a large transaction: %w", err)
	}
	s.parts++
	if b.more {
		return nil
	}
	s.ended = true
	_, err := s.file.Seek(0, io.SeekStart)
	return err
}

// next returns the next piece of a complete commit, and its size.
func (s *spool) next() (row.Transaction, int, error) {
	var size [sizeBytes]byte
	if _, err := io.ReadFull(s, size[:]); err != nil {
		return row.Transaction{}, 0, err
	}
	encoded := make([]byte, min(int64(binary.BigEndian.Uint32(size[:])), int64(s.parts)*maxBody))
	if _, err := io.ReadFull(s, encoded); err != nil {
		return row.Transaction{}, 0, err
	}
	t, err := parseTransaction(encoded)
	return t, len(encoded), err
}

// Read gives the joined contents of the parts, verifying each again.
func (s *spool) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		var size [4]byte
		if _, err := io.ReadFull(s.file, size[:]); err != nil {
			return 0, err
		}
		encoded := make([]byte, min(max(binary.BigEndian.Uint32(size[:]), headerSize), maxMessage))
		if _, err := io.ReadFull(s.file, encoded[copy(encoded, size[:]):]); err != nil {
			return 0, err
		}
		b, _, err := parseBatch(encoded)
		if err == nil {
			s.unread, err = b.contents()
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
