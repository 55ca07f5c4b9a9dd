// Package checked gives a checksum to the lines of text that a process keeps in its folder. It has no state.
package checked

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
)

const headerBytes = len("#00000000 ")

// Line returns a text with its checksum before it, and a newline after it.
func Line(text []byte) []byte { return fmt.Appendf(nil, "#%08x %s\n", crc32.ChecksumIEEE(text), text) }

// Text undoes Line, and returns nil for a line that fails its checksum. Earlier releases wrote none, so a line that does not
// start with "#" is returned as it is. If damage has taken only that character, the checksum keeps the line from being parsed.
func Text(line []byte) []byte {
	if !bytes.HasPrefix(line, []byte("#")) {
		return line
	} else if len(line) <= headerBytes {
		return nil
	}
	text := line[headerBytes : len(line)-1]
	if !bytes.Equal(Line(text), line) {
		return nil
	}
	return text
}

// WriteFile replaces a file by one text.
func WriteFile(path string, text []byte) error { return os.WriteFile(path, Line(text), 0o600) }

// WriteDurably is WriteFile, but waits for the disk. A failure or a power cut leaves either the former text or the new one.
func WriteDurably(path string, text []byte) error {
	next, err := os.OpenFile(path+".next", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = next.Write(Line(text))
	if err = errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReadFile returns that text, or nil if the file is missing or damaged.
func ReadFile(path string) []byte {
	line, err := os.ReadFile(path)
	if err != nil {
		return nil
	}
	return Text(line)
}
