package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
)

// The TypeScript client's tests have the same numbers.
func TestContentHasItsDocumentedBytes(t *testing.T) {
	rows := []uint64{Fingerprint("note", []byte("\x02\x01")), Fingerprint("note", []byte("\x02\x02\xff")), Fingerprint("é", nil)}
	const want = "03136bce8f212a4bf82bd4c98d8a"
	if got := hex.EncodeToString(NewContent(rows, false)); rows[0] != 0x8e0abe75218fce6b || got != want {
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
		content := NewContent(held, false)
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

func counted(from, to int) (fingerprints []uint64) {
	for i := from; i < to; i++ {
		fingerprints = append(fingerprints, Fingerprint("note", fmt.Append(nil, i)))
	}
	return fingerprints
}

// The TypeScript client's tests have the same numbers.
func TestABriefContentHasItsDocumentedBytes(t *testing.T) {
	for n, want := range map[int]string{63: "269 bdac12b39664", 64: "113 a1fca7141fcb", 1025: "1925 7eee3299a7b"} {
		content := NewContent(counted(0, n), true)
		if got := fmt.Sprintf("%d %x", len(content), sha256.Sum256(content))[:16]; got != want {
			t.Errorf("%d rows give %s", n, got)
		}
	}
}

// Each try is a replica of 1,000 rows, of which 50 have changed.
func TestVerifyingFindsEveryRowThatABriefContentMistakes(t *testing.T) {
	const tries, rows, changed = 1000, 1000, 50
	mistakes, resent := 0, 0
	for try := range tries {
		all := counted(try*(rows+changed), (try+1)*(rows+changed))
		held, needed := all[:rows], all[changed:]
		content := NewContent(held, true)
		index, ok := content.Index()
		if !ok || !index.Brief() || len(content) > 2+rows*14/8 {
			t.Fatalf("it takes %d bytes; well formed: %v", len(content), ok)
		}
		verify, sum, mistaken := Verify{Kept: NewBitmap(rows)}, uint64(0), false
		for i, f := range slices.Backward(needed) { // the changed rows first, so that they take the places of others
			if place, found := index.Find(f); found && !verify.Kept.Has(place) {
				verify.Kept.Set(place)
				sum, mistaken = sum^f, mistaken || i >= rows-changed
			} else {
				resent++
			}
		}
		if verify.Sum = binary.BigEndian.AppendUint64(nil, sum); verify.Holds(held) == mistaken {
			t.Fatalf("in try %d a row was mistaken: %v, and verifying said the opposite", try, mistaken)
		} else if mistaken {
			mistakes++
		}
	}
	if mistakes == 0 || mistakes > tries/50 || resent > tries*(changed+1) {
		t.Errorf("%d tries had a mistake, and %d rows were sent", mistakes, resent)
	}
}

func TestRowsThatCannotBeToldApartAreNotFound(t *testing.T) {
	index, _ := NewContent([]uint64{1<<32 | 7, 4<<32 | 7, 1<<32 | 8}, false).Index() // all are in bucket 1 of 3
	for fingerprint, want := range map[uint64]bool{1<<32 | 7: false, 4<<32 | 7: false, 1<<32 | 8: true} {
		if _, found := index.Find(fingerprint); found != want {
			t.Errorf("%#x is found: %v", fingerprint, found)
		}
	}
}

func FuzzContent(f *testing.F) {
	f.Add([]byte(NewContent([]uint64{1, 2 << 32, 3}, false)), uint64(3))
	f.Add([]byte(NewContent(counted(0, 70), true)), uint64(3))
	f.Add([]byte("\x01\x02abcd"), uint64(0))
	f.Add([]byte("\x01\x03abcd"), uint64(0))
	f.Fuzz(func(t *testing.T, content []byte, fingerprint uint64) {
		index, _ := Content(content).Index()
		if place, found := index.Find(fingerprint); found && place >= index.Len() {
			t.Fatalf("place %d of %d", place, index.Len())
		}
	})
}
