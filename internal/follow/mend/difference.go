package mend

import (
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// Difference is the pieces of one commit, each with More, and then an empty piece without More.
// The copy with it applied has exactly the rows of a later snapshot of Postgres. Every row that a commit has written in between
// is in it, even if it is as it was: a client may have it as another node had it meanwhile.
//
// Once it has been returned it never changes, and any goroutine may read it.
type Difference struct {
	Version uint64 // of the snapshot, which is no commit; or see holes
	Ops     int

	file   *os.File
	owners atomic.Int32

	mu      sync.Mutex // while it is written
	size    int64
	encoded []byte
}

func newDifference(dir string) (d *Difference, err error) {
	d = new(Difference)
	d.Retain()
	d.file, err = scratch.File(dir)
	return d, err
}

// Retain adds an owner. Each owner, the first included, calls Release once.
func (d *Difference) Retain() { d.owners.Add(1) }

// Release frees the file after its last owner.
func (d *Difference) Release() {
	if d.owners.Add(-1) == 0 {
		scratch.Discard(d.file)
	}
}

func (d *Difference) add(ops []row.Op, more bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.encoded = changelog.AppendPiece(d.encoded[:0], &row.Transaction{Version: d.Version, More: more, Ops: ops})
	d.size, d.Ops = d.size+int64(len(d.encoded)), d.Ops+len(ops)
	_, err := d.file.Write(d.encoded)
	return err
}

// Open returns its bytes, for changelog.ReadPiece or Receive.
func (d *Difference) Open() io.Reader { return io.NewSectionReader(d.file, 0, d.size) }

// Receive keeps a difference that another node has found, if it comes whole.
func Receive(dir string, from io.Reader) (*Difference, error) {
	d, err := newDifference(dir)
	for piece := (row.Transaction{More: true}); piece.More && err == nil; {
		if piece, err = changelog.ReadPiece(from); err == nil {
			d.Version = piece.Version
			err = d.add(piece.Ops, piece.More)
		}
	}
	if err != nil {
		d.Release()
		return nil, err
	}
	return d, nil
}
