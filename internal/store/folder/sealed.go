package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/store/run"
)

// writeSealed replaces a file, all or nothing, by content and its checksum.
func writeSealed(path string, content []byte, durable bool) error {
	next := path + ".next"
	sealed := binary.LittleEndian.AppendUint32(content, run.Checksum(0, content))
	if err := os.WriteFile(next, sealed, 0o600); err != nil {
		return err
	}
	if !durable {
		return os.Rename(next, path)
	}
	if err := syncPath(next); err != nil {
		return err
	}
	if err := os.Rename(next, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func readSealed(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return unseal(content, path)
}

func unseal(content []byte, name string) ([]byte, error) {
	end := len(content) - crc32.Size
	if end < 0 || run.Checksum(0, content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil, run.Damaged("%s fails its checksum", name)
	}
	return content[:end], nil
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// AppendSection puts content between its length and its checksum.
func AppendSection(dst, content []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(len(content))), content...)
	return binary.LittleEndian.AppendUint32(dst, run.Checksum(0, content))
}

// ReadSection is the inverse of AppendSection.
func ReadSection(r io.Reader) ([]byte, error) {
	const largest = 4 << 30
	var size uint64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > largest {
		return nil, run.Damaged("a part of it claims %d bytes", size)
	}
	var sealed bytes.Buffer // grows only with what really arrives
	if _, err := io.CopyN(&sealed, r, int64(size)+crc32.Size); err != nil {
		return nil, err
	}
	return unseal(sealed.Bytes(), "a part of it")
}
