package run

import (
	"cmp"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// syncEvery bounds the dirty pages of a large file, which would hold up everybody's fsync on that disk.
const syncEvery = 32 << 20

var buffers = sync.Pool{New: func() any { return new([mapped.HugePage]byte) }}

// File is a new file that is written from start to end. Its first error sticks.
type File struct {
	file    *os.File
	output  pager.Output
	salt    uint32
	durable bool
	buffer  *[mapped.HugePage]byte
	held    int
	seal    Seal       // of what has left the buffer
	synced  chan error // of the sync under way, beside which writing goes on
	err     error
}

// CreateFile starts a file, which must end with Finish or Abort. A durable one is on the disk when Finish returns. The
// pager may be nil.
func CreateFile(path string, durable bool, p *pager.Pager) (*File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	buffer := buffers.Get().(*[mapped.HugePage]byte)
	return &File{file: file, output: p.Output(file), salt: rand.Uint32(), durable: durable, buffer: buffer}, nil
}

func (f *File) offset() uint64 { return uint64(f.seal.Size) + uint64(f.held) }

func (f *File) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n := copy(f.buffer[f.held:], rest)
		f.held, rest = f.held+n, rest[n:]
		if f.held == len(f.buffer) {
			f.flush()
		}
	}
	return len(b), f.err
}

// pad writes zeroes up to a multiple of some size. Like writeChecked, it leaves errors for Finish to report.
func (f *File) pad(multiple uint64) { _, _ = f.Write(make([]byte, -f.offset()%multiple)) }

// writeChecked fills in the checksum that a row, a leaf or a posting list starts with, writes it, and returns its offset.
func (f *File) writeChecked(b []byte, number int) uint64 {
	at := f.offset()
	le.PutUint32(b, Checksum(uint32(at)+uint32(number)+f.salt, b[crc32.Size:]))
	_, _ = f.Write(b)
	return at
}

// checksum returns that of everything written so far.
func (f *File) checksum() uint32 { return Checksum(f.seal.Sum, f.buffer[:f.held]) }

func (f *File) flush() {
	b := f.buffer[:f.held]
	f.seal, f.held = Seal{f.seal.Size + int64(len(b)), Checksum(f.seal.Sum, b)}, 0
	if f.err == nil {
		_, f.err = f.file.Write(b)
	}
	if f.err == nil {
		f.err = f.output.Wrote(len(b))
	}
	if f.err == nil && f.durable && (len(b) < len(f.buffer) || f.seal.Size%syncEvery == 0) {
		f.awaitSync()
		synced := make(chan error, 1)
		f.synced = synced
		go func() { synced <- f.file.Sync() }()
	}
}

func (f *File) awaitSync() {
	if f.synced != nil {
		f.err, f.synced = cmp.Or(f.err, <-f.synced), nil
	}
}

// Finish closes the file, or removes it if it could not be written.
func (f *File) Finish() (Seal, error) {
	f.flush()
	f.awaitSync()
	if f.err != nil {
		f.Abort()
		return Seal{}, f.err
	}
	if err := f.close(); err != nil {
		return Seal{}, errors.Join(err, os.Remove(f.file.Name()))
	}
	return f.seal, nil
}

// Abort removes the file. After Finish it does nothing.
func (f *File) Abort() {
	if f.buffer != nil {
		_, _ = f.close(), os.Remove(f.file.Name()) // a stray file goes when the store is next opened
	}
}

func (f *File) close() error {
	f.awaitSync()
	f.output.Close()
	buffers.Put(f.buffer)
	f.buffer = nil
	return f.file.Close()
}
