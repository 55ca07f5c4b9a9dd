package checked

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestNoDamagedLineIsReadAsAnotherText(t *testing.T) {
	text := []byte(`{"next": 1234}`)
	line := Line(text)
	if !bytes.Equal(Text(line), text) || !bytes.Equal(Text(text), text) {
		t.Fatal("a sound line, or an earlier release's, is not read")
	}
	for bit := range 8 * len(line) {
		flipped := bytes.Clone(line)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, line[:bit/8]} {
			if json.Valid(Text(damaged)) {
				t.Errorf("%q is accepted", damaged)
			}
		}
	}
}
