package sequences

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestADamagedEntryIsLeftOut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks")
	marksIn := func(text []byte) int {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		m, err := Open(path)
		if err != nil {
			t.Fatal(err)
		}
		return len(m.marks)
	}
	text := entry{Marks: []mark{{}}}.text()
	if marksIn(text) != 1 || marksIn(text[bytes.IndexByte(text, '{'):]) != 1 {
		t.Fatal("a sound entry, or an earlier release's, is not read")
	}
	for i := range text {
		if text[i] ^= 1; marksIn(text) != 0 {
			t.Errorf("%q is accepted", text)
		}
		text[i] ^= 1
	}
}
