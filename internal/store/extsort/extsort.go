// Package extsort sorts more pairs of key and value than fit in memory.
//
// Each goroutine fills a Batch of its own, and spills it into a shared Sorter when it has grown large enough.
// Spills are checksummed, and their file has no name, so a crash leaves nothing behind.
package extsort

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const blockSize = 64 << 10

// Batch is pairs in memory. The zero value is empty.
type Batch struct {
	data  []byte
	items []item

	// A node sorts while it serves clients, so each spill uses the memory of the last, and leaves the collector nothing.
	packed bytes.Buffer
	packer *s2.Writer
}

// item carries the start of its key, which settles most comparisons without a visit to the data.
type item struct {
	head       [2]uint64
	start      int
	key, value uint32 // lengths
}

const itemSize = 32

func headOf(key []byte) [2]uint64 {
	var padded [16]byte
	copy(padded[:], key)
	return [2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// Add copies a pair into the batch, and returns the memory that this took.
func (b *Batch) Add(key, value []byte) int {
	b.items, b.data = withRoom(b.items, 1), withRoom(b.data, len(key)+len(value))
	b.items = append(b.items, item{headOf(key), len(b.data), uint32(len(key)), uint32(len(value))})
	b.data = append(append(b.data, key...), value...)
	return len(key) + len(value) + itemSize
}

// withRoom doubles a slice that is full. Append grows a large one by a quarter, which allocates five times its final size.
func withRoom[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return slices.Grow(s, max(more, len(s)))
}

func (b *Batch) sort() {
	slices.SortFunc(b.items, func(x, y item) int {
		if x.head[0] != y.head[0] {
			return cmp.Compare(x.head[0], y.head[0])
		}
		if x.head[1] != y.head[1] {
			return cmp.Compare(x.head[1], y.head[1])
		}
		return bytes.Compare(b.data[x.start:][:x.key], b.data[y.start:][:y.key])
	})
}

func (b *Batch) encode() ([]byte, error) {
	if b.packer == nil {
		b.packer = s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(blockSize))
	}
	w := b.packer
	b.packed.Reset()
	w.Reset(&b.packed)
	var pair []byte
	for _, it := range b.items {
		pair = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(pair[:0], it.key), it.value)
		pair = append(pair, b.data[it.start:][:int(it.key)+int(it.value)]...)
		if _, err := w.Write(pair); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return b.packed.Bytes(), err
}

// Sorter collects spills. Any goroutine may spill; then one merges.
type Sorter struct {
	dir string

	mu     sync.Mutex
	file   *os.File
	size   int64
	spills []spill
}

type spill struct {
	start, size int64
	pairs       int
}

// New returns a sorter that spills into a folder.
func New(dir string) *Sorter { return &Sorter{dir: dir} }

// Pairs returns how many have been spilled.
func (s *Sorter) Pairs() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, spill := range s.spills {
		n += spill.pairs
	}
	return n
}

// Spill moves the pairs of a batch to disk.
func (s *Sorter) Spill(b *Batch) error {
	if len(b.items) == 0 {
		return nil
	}
	b.sort()
	packed, err := b.encode()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "spill"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(packed, s.size); err != nil {
		return err
	}
	s.spills = append(s.spills, spill{s.size, int64(len(packed)), len(b.items)})
	s.size += int64(len(packed))
	b.data, b.items = b.data[:0], b.items[:0]
	return nil
}

// Size returns the bytes spilled so far.
func (s *Sorter) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

// Close gives the disk space back. It may be called again.
func (s *Sorter) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Close() // nothing in it is needed any more
	}
	s.file, s.size, s.spills = nil, 0, nil
}

// Merge visits every spilled pair in the order of the keys, and closes the sorter. A pair is valid during its visit.
func (s *Sorter) Merge(visit func(key, value []byte) error) error {
	defer s.Close()
	var heap []*source
	for _, sp := range s.spills {
		unpacked := s2.NewReader(io.NewSectionReader(s.file, sp.start, sp.size), s2.ReaderMaxBlockSize(blockSize))
		src := &source{in: bufio.NewReader(unpacked), left: sp.pairs}
		if err := src.next(); err != nil {
			return err
		}
		heap = append(heap, src)
	}
	for i := len(heap) / 2; i >= 0; i-- {
		sink(heap, i)
	}
	for len(heap) > 0 {
		least := heap[0]
		if err := visit(least.key, least.pair[len(least.key):]); err != nil {
			return err
		}
		if least.left == 0 {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		} else if err := least.next(); err != nil {
			return err
		}
		sink(heap, 0)
	}
	return nil
}

type source struct {
	head      [2]uint64
	key, pair []byte
	in        *bufio.Reader
	left      int
	sizes     [8]byte
}

func (s *source) next() error {
	_, err := io.ReadFull(s.in, s.sizes[:])
	if err == nil {
		key, value := int(binary.LittleEndian.Uint32(s.sizes[:])), int(binary.LittleEndian.Uint32(s.sizes[4:]))
		s.pair = slices.Grow(s.pair[:0], key+value)[:key+value]
		_, err = io.ReadFull(s.in, s.pair)
		s.key, s.head = s.pair[:key], headOf(s.pair[:key])
	}
	s.left--
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (s *source) before(other *source) bool {
	if s.head[0] != other.head[0] {
		return s.head[0] < other.head[0]
	}
	if s.head[1] != other.head[1] {
		return s.head[1] < other.head[1]
	}
	return bytes.Compare(s.key, other.key) < 0
}

func sink(heap []*source, i int) {
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}
