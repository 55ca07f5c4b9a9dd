// Package extsort sorts more pairs of key and value than fit in memory.
//
// Each goroutine fills a Batch of its own, and spills it into a shared Sorter when it has grown large enough. Afterwards
// several goroutines may each merge a range of the keys. Spills are checksummed.
package extsort

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

const blockSize = 60 << 10 // which leaves most blocks within 64 KiB, for which s2 is fastest

// ErrDamaged means that a spill is not as it was written.
var ErrDamaged = errors.New("a file for sorting fails its checksum")

// Spill says where the sorted pairs of one batch are.
type Spill struct {
	Start  int64
	Blocks []Block
}

// Block is some whole pairs of a spill, compressed.
type Block struct {
	First        []byte // key
	End          int64  // after the spill's start
	Pairs, Bytes int
	Sum          uint32
}

// encode sorts the batch, and leaves its blocks in b.packed.
func (b *Batch) encode() (blocks []Block) {
	const lookahead = 16
	b.sortAll()
	b.packed, b.block = b.packed[:0], b.block[:0]
	first := 0
	for i, it := range b.items {
		if i+lookahead < len(b.items) {
			mapped.Prefetch(&b.data[b.items[i+lookahead].start], 1)
		}
		_, _, size := split(b.data[it.start:])
		if b.block = append(b.block, b.data[it.start:][:size]...); len(b.block) < blockSize && i+1 < len(b.items) {
			continue
		}
		b.packed = withRoom(b.packed, s2.MaxEncodedLen(len(b.block)))
		packed := s2.Encode(b.packed[len(b.packed):cap(b.packed)], b.block)
		b.packed = b.packed[:len(b.packed)+len(packed)]
		blocks = append(blocks, Block{
			First: bytes.Clone(b.key(b.items[first])), End: int64(len(b.packed)),
			Pairs: i + 1 - first, Bytes: len(b.block), Sum: crc32.ChecksumIEEE(packed),
		})
		b.block, first = b.block[:0], i+1
	}
	return blocks
}

// read returns one of the spill's blocks, still compressed, in the memory of a buffer.
func (s *Spill) read(file *os.File, number int, buffer []byte) ([]byte, error) {
	var start int64
	if number > 0 {
		start = s.Blocks[number-1].End
	}
	size := int(s.Blocks[number].End - start)
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := file.ReadAt(buffer, s.Start+start); err != nil || crc32.ChecksumIEEE(buffer) != s.Blocks[number].Sum {
		return nil, errors.Join(ErrDamaged, err)
	}
	return buffer, nil
}

// Sorter collects spills. Any goroutine may spill. Once none does any more, any may merge.
type Sorter struct {
	open    func() (*os.File, error)
	lasting bool

	mu     sync.Mutex
	file   *os.File
	users  int // of the file
	size   int64
	spills []Spill
}

// New returns a sorter that spills into a folder. Its file has no name, so a crash leaves nothing behind.
func New(dir string) *Sorter {
	return &Sorter{open: func() (*os.File, error) { return scratch.File(dir) }}
}

// Lasting returns a sorter that adds to a file which outlives it, so that a later one can Adopt its spills.
// The file is open only while it is read or written, so there can be any number of such sorters.
func Lasting(path string) *Sorter {
	return &Sorter{lasting: true, open: func() (*os.File, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600) }}
}

// withFile calls f without the lock.
func (s *Sorter) withFile(f func(*os.File) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		file, err := s.open()
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return errors.Join(err, file.Close())
		}
		s.file, s.size = file, info.Size()
	}
	file := s.file
	s.users++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		if s.users--; s.users == 0 && s.lasting {
			s.closeFile()
		}
	}()
	return f(file)
}

func (s *Sorter) closeFile() {
	if s.file != nil {
		s.file.Close() // every block is checked when it is read
		s.file = nil
	}
}

// Pairs returns how many have been spilled.
func (s *Sorter) Pairs() int { return s.Ranges(1)[0].Pairs }

// Spill moves the pairs of a batch to disk.
func (s *Sorter) Spill(b *Batch) error {
	_, err := s.Keep(b)
	return err
}

// Keep is Spill, and also says where the pairs went. After an error the sorter is of no more use.
func (s *Sorter) Keep(b *Batch) (Spill, error) {
	if len(b.items) == 0 {
		return Spill{}, nil
	}
	blocks := b.encode()
	b.data, b.items = b.data[:0], b.items[:0]
	spill := Spill{Blocks: blocks}
	err := s.withFile(func(file *os.File) error {
		s.mu.Lock()
		spill.Start = s.size
		s.spills, s.size = append(s.spills, spill), s.size+int64(len(b.packed))
		s.mu.Unlock()
		_, err := file.WriteAt(b.packed, spill.Start)
		return err
	})
	return spill, err
}

// Adopt takes over a spill that is in the sorter's file, unless it is damaged.
func (s *Sorter) Adopt(spill Spill) error {
	return s.withFile(func(file *os.File) (err error) {
		var buffer []byte
		for number := range spill.Blocks {
			if buffer, err = spill.read(file, number, buffer); err != nil {
				return err
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spills = append(s.spills, spill)
		return nil
	})
}

// Range is the keys from Low up to High. Either is nil if there is no such bound. The counts are estimates.
type Range struct {
	Low, High    []byte
	Pairs, Bytes int
}

// Ranges divides all keys into at most so many ranges, of about equal bytes.
func (s *Sorter) Ranges(most int) []Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	var blocks []*Block
	total, passed := 0, 0
	for _, spill := range s.spills {
		for i := range spill.Blocks {
			blocks, total = append(blocks, &spill.Blocks[i]), total+spill.Blocks[i].Bytes
		}
	}
	if most > 1 {
		slices.SortFunc(blocks, func(a, b *Block) int { return cmp.Or(bytes.Compare(a.First, b.First), a.Bytes-b.Bytes) })
	}
	ranges := make([]Range, 1, max(most, 1))
	for _, block := range blocks {
		if passed*most >= total*len(ranges) {
			ranges[len(ranges)-1].High = block.First
			ranges = append(ranges, Range{Low: block.First})
		}
		last := &ranges[len(ranges)-1]
		last.Pairs, last.Bytes, passed = last.Pairs+block.Pairs, last.Bytes+block.Bytes, passed+block.Bytes
	}
	return ranges
}

// Close lets go of the file. It may be called again.
func (s *Sorter) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeFile()
	s.size, s.spills = 0, nil
}
