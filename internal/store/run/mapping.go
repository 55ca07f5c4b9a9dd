package run

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"github.com/levada-sync/levada/internal/sys/pager"
)

// Mapping is the bytes of a run or of a side file, mapped into memory.
type Mapping struct {
	data []byte
	salt uint32 // seeds every checksum but that of the whole
	pager.File
	table string // the table's name, for errors
	sum   uint32 // of the whole file
}

// smallFile is as much as the disk reads in one request. So checking all of such a file costs no more than checking its end.
const smallFile = 256 << 10

// open maps a file, and reads nothing of it.
func (m *Mapping) open(path string, p *pager.Pager) error {
	f, err := os.Open(path)
	if os.IsNotExist(err) {
		return fmt.Errorf("%w: the file is missing", ErrDamaged)
	} else if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < footerSize {
		return fmt.Errorf("%w: the file has only %d bytes", ErrDamaged, info.Size())
	}
	m.data, err = m.Map(p, f, info.Size())
	return err
}

// openSaved is open for a file that may have been damaged since it was written. It reads and checks all of one that is small,
// or has no pager.
func (m *Mapping) openSaved(path string, p *pager.Pager) error {
	if err := m.open(path, p); err != nil || p != nil && m.Size() > smallFile {
		return err
	}
	return m.Load(func() error { return nil })
}

// openWritten is open for a file that has just been finished.
func (m *Mapping) openWritten(f *File, path string, p *pager.Pager) error {
	err := m.open(path, p)
	if err == nil {
		m.Cached(f.output.Kept())
	}
	return err
}

// Load brings the whole file into memory, and checks it. It calls stop now and then, whose error ends it.
func (m *Mapping) Load(stop func() error) error {
	var sum uint32
	err := Guard(func() error {
		return m.ReadAll(func(part []byte) error {
			for piece := range slices.Chunk(part, 256<<10) { // the collector cannot stop the world during one call
				sum = Checksum(sum, piece)
			}
			return stop()
		})
	})
	if err == nil && sum != m.sum {
		return fmt.Errorf("%w: a file of table %s fails its checksum", ErrDamaged, m.table)
	}
	return err
}

// pointerSize is that of the start of a footer: where the contents start (8), the checksum of all before them (4), and the
// file's salt (4).
const pointerSize = 16

// appendPointer adds the start of a footer to the contents, which must be the next bytes to be written.
func (f *File) appendPointer(contents []byte) []byte {
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(contents, f.offset()), f.checksum()), f.salt)
}

// contents checks the end of the file, and returns the contents. A checksum can be continued from any point, so that of the
// whole file vouches for its end without the rest being read.
func (m *Mapping) contents(footerSize int) []byte {
	size := uint64(len(m.data))
	end := size - uint64(footerSize)
	m.Need(nil, end, size)
	start, before := le.Uint64(m.data[end:]), le.Uint32(m.data[end+8:])
	if m.Need(nil, start, end); Checksum(before, m.data[start:]) != m.sum {
		panic("the end of the file fails its checksum")
	}
	m.salt = le.Uint32(m.data[end+12:])
	return m.data[start:end:end]
}

// Size returns the bytes of the file.
func (m *Mapping) Size() int64 { return int64(len(m.data)) }

// check tests a row, a leaf or a posting list, each of which starts with its checksum. Its offset, its number and the salt
// seed the checksum, so that undamaged bytes from the wrong place fail too, also those of a file that had the disk's block before.
func (m *Mapping) check(at uint64, number uint32, b []byte) {
	if Checksum(uint32(at)+number+m.salt, b[crc32.Size:]) != le.Uint32(b) {
		panic(fmt.Sprintf("a file of table %s fails its checksum at byte %d", m.table, at))
	}
}
