package mapped

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAwaitBringsAFileIntoMemory(t *testing.T) {
	const size = 4 * HugePage
	f, err := os.Create(filepath.Join(t.TempDir(), "holes"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.Truncate(size); err != nil {
		t.Fatal(err)
	}
	b, err := File(f, size)
	if err != nil {
		t.Fatal(err)
	}
	defer Free(b)
	before := MostlyCached(b)
	Await(b)
	if before || !MostlyCached(b) {
		t.Errorf("it was cached: %v; it is now: %v", before, MostlyCached(b))
	}
	if Room() < size || Memory() < Room() {
		t.Errorf("there is room for %d bytes of %d", Room(), Memory())
	}
}
