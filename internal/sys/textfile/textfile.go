// Package textfile reads files that people edit. It has no state, and any goroutine may use it.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read is os.ReadFile, but a file with a byte order mark, as Windows tools write, is returned as UTF-8 without one.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}
