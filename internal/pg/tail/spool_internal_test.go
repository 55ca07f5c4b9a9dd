package tail

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestSpoolHandsOverNoDamagedPiece(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		s := spool{dir: t.TempDir()}
		for range 2 {
			if err := s.add(row.Op{Row: make(row.Row, pieceBytes)}); err != nil {
				t.Fatal(err)
			}
		}
		want := 2
		if damaged {
			want = 0
			if _, err := s.file.WriteAt([]byte{1}, pieceBytes/2); err != nil {
				t.Fatal(err)
			}
		}
		taken := 0
		err := s.drain(func(ops []row.Op, _ bool) error { taken += len(ops); return nil })
		if (err != nil) != damaged || taken != want {
			t.Fatalf("damaged %t: took %d ops, with the error %v", damaged, taken, err)
		}
	}
}

// A pipe that nobody reads stands in for the disk.
func TestSpoolGivesUpOnADiskThatHangs(t *testing.T) {
	unread, file, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	defer time.AfterFunc(time.Minute, func() { unread.Close() }).Stop() // for a spool that never gives up
	s := spool{file: file, patience: time.Millisecond}
	defer s.reset()
	for err == nil {
		err = s.add(row.Op{Row: make(row.Row, pieceBytes)})
	}
	if !errors.Is(err, errDiskHangs) {
		t.Fatal(err)
	}
}
