package upstream

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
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
	defer time.AfterFunc(patience, func() { unread.Close() }).Stop() // for a spool that never gives up
	s := spool{file: file, patience: time.Millisecond}
	defer s.reset()
	for err == nil {
		err = s.add(row.Op{Row: make(row.Row, pieceBytes)})
	}
	if !errors.Is(err, errDiskHangs) {
		t.Fatal(err)
	}
}

// No disk answers every time within a nanosecond.
func TestATailWhoseDiskHangsLetsAnotherHaveTheSlot(t *testing.T) {
	f := follow(t, pgtest.Database(t, "create table t (id serial primary key, body text)"), tables("t"))
	f.retail(TailOptions{DiskPatience: time.Nanosecond})
	var err error
	f.await("the tail ends", func() bool {
		f.exec("insert into t (body) select repeat('x', 1000) from generate_series(1, 1000)")
		for end := f.heartbeat(); err == nil && f.version < end; {
			_, err = f.step()
		}
		return err != nil
	})
	f.wantError(err, errDiskHangs)
	f.tail = nil // so that only the failure can have freed the slot
	f.retail(TailOptions{})
	f.verify()
}
