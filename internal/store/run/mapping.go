package run

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Mapping is the bytes of a run or of a side file, mapped into memory.
type Mapping struct {
	data     []byte
	table    string      // the table's name, for errors
	uncached atomic.Bool // the kernel is not keeping the whole file in memory
}

// open maps a file and returns its checksum. Reading every byte for that also brings the file into memory.
func (m *Mapping) open(path string) (sum uint32, err error) {
	f, err := os.Open(path)
	if os.IsNotExist(err) {
		return 0, fmt.Errorf("%w: the file is missing", ErrDamaged)
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if info.Size() < footerSize {
		return 0, fmt.Errorf("%w: the file has only %d bytes", ErrDamaged, info.Size())
	}
	if m.data, err = mapped.File(f, int(info.Size())); err != nil {
		return 0, err
	}
	// Huge pages spare most TLB misses. But a page that is evicted later should come back alone, not with 2 MB.
	mapped.AdviseHuge(m.data, true)
	defer mapped.AdviseHuge(m.data, false)
	err = Guard(func() error {
		for part := range slices.Chunk(m.data, 256<<10) { // the collector cannot stop the world during one call
			sum = Checksum(sum, part)
		}
		return nil
	})
	return sum, err
}

// Size returns the bytes of the file.
func (m *Mapping) Size() int64 { return int64(len(m.data)) }

// check tests a row, a leaf or a posting list, each of which starts with its checksum. Its offset and its number seed
// the checksum, so that undamaged bytes from the wrong place fail too.
func (m *Mapping) check(at uint64, number uint32, b []byte) {
	if Checksum(uint32(at)+number, b[crc32.Size:]) != le.Uint32(b) {
		panic(fmt.Sprintf("a file of table %s fails its checksum at byte %d", m.table, at))
	}
}

// Adapt suits the mapping to how much of it the kernel keeps in memory. One goroutine should call it now and then.
//
// While the file fits, the kernel is left to its usual ways, which keep pages that are in use. Once it does not, a
// fault must read one page only: reading megabytes around each would evict all the rest.
func (m *Mapping) Adapt() (uncached bool) {
	if uncached = !mapped.MostlyCached(m.data); m.uncached.Swap(uncached) != uncached {
		mapped.AdviseRandom(m.data, uncached)
	}
	return uncached
}

// Uncached reports whether reading the file is likely to wait for the disk.
func (m *Mapping) Uncached() bool { return m.uncached.Load() }

// Reload reads an uncached file back into memory, in order. Only the goroutine that calls Adapt may call it.
func (m *Mapping) Reload(ctx context.Context) {
	const step = 1 << 20 // which a tick's own reads may have to wait behind
	if !m.Uncached() {
		return
	}
	for part := range slices.Chunk(m.data, step) {
		if ctx.Err() != nil {
			return
		}
		mapped.Recall(part)
	}
	m.Adapt()
}

// startReading asks the disk for some bytes of the file, and does not wait for them.
func (m *Mapping) startReading(from, to uint64) {
	const step = 128 << 10 // the kernel may cut a longer request short
	page := uint64(os.Getpagesize())
	for part := range slices.Chunk(m.data[from/page*page:max(from, to)], step) {
		mapped.ReadAhead(part)
	}
}
