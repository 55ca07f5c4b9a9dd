package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"testing"
)

// The TypeScript client's tests have the same numbers.
func TestContentHasItsDocumentedBytes(t *testing.T) {
	rows := []uint64{Fingerprint("note", []byte("\x02\x01")), Fingerprint("note", []byte("\x02\x02\xff")), Fingerprint("é", nil)}
	const want = "03136bce8f212a4bf82bd4c98d8a"
	if got := hex.EncodeToString(NewContent(rows)); rows[0] != 0x8e0abe75218fce6b || got != want {
		t.Errorf("got %#x and %s", rows[0], got)
	}
}

// Rows that differ in one counter are the hardest ordinary case for a weak hash.
func TestContentFindsItsRowsAndNoOthers(t *testing.T) {
	fingerprint := func(i int) uint64 { return Fingerprint("note", binary.BigEndian.AppendUint32(nil, uint32(i))) }
	for _, n := range []int{0, 1, 2, 3, 4, 5, 700, 100_000} {
		var held []uint64
		for i := range n {
			held = append(held, fingerprint(i))
		}
		content := NewContent(held)
		index, ok := content.Index()
		if !ok || index.Len() != n || len(content) > 4+n*34/8 {
			t.Fatalf("%d rows take %d bytes; well formed: %v", n, len(content), ok)
		}
		places := NewBitmap(n)
		for i := range n + 1_000_000 {
			place, found := index.Find(fingerprint(i))
			if found != (i < n) || found && places.Has(place) {
				t.Fatalf("of %d rows, row %d is at %d: %v", n, i, place, found)
			} else if found {
				places.Set(place)
			}
		}
	}
}

func TestRowsThatCannotBeToldApartAreNotFound(t *testing.T) {
	index, _ := NewContent([]uint64{1<<32 | 7, 4<<32 | 7, 1<<32 | 8}).Index() // all are in bucket 1 of 3
	for fingerprint, want := range map[uint64]bool{1<<32 | 7: false, 4<<32 | 7: false, 1<<32 | 8: true} {
		if _, found := index.Find(fingerprint); found != want {
			t.Errorf("%#x is found: %v", fingerprint, found)
		}
	}
}

func FuzzContent(f *testing.F) {
	f.Add([]byte(NewContent([]uint64{1, 2 << 32, 3})), uint64(3))
	f.Add([]byte("\x01\x02abcd"), uint64(0))
	f.Add([]byte("\x01\x03abcd"), uint64(0))
	f.Fuzz(func(t *testing.T, content []byte, fingerprint uint64) {
		index, _ := Content(content).Index()
		if place, found := index.Find(fingerprint); found && place >= index.Len() {
			t.Fatalf("place %d of %d", place, index.Len())
		}
	})
}
