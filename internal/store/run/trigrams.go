package run

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/trigram"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// chunk is the trigram index of some consecutive leaves of the primary index. Chunks are independent, so that they can
// be built side by side in bounded memory.
//
// Trigrams are hashed into buckets, and so there is no dictionary. Each bucket has a posting list: the rows that have
// one of its trigrams, numbered from the start of the chunk. A list is a bitmap, with one 32-bit word for each leaf,
// unless the gaps between its rows take less room as varints. Its length tells which of the two it is.
//
//	chunk     for each bucket, and once more, where its list starts (4); the lists
//	list      checksum (4), the bitmap or the gaps
type chunk struct {
	start             uint64
	firstLeaf, leaves uint64
	bucketBits        uint64
}

const (
	mostChunkLeaves = 2048     // 65,536 rows, whose bitmap of 8 KB stays in the fastest cache during a search
	chunkRowBytes   = 16 << 20 // wide rows make shorter chunks
	mostBucketBits  = 15
	mostLists       = 12 // of a long pattern only the shortest lists are read: the others would exclude little more
)

// writeTrigrams writes the chunks, and returns the file's contents, which list them.
func (r *Run) writeTrigrams(file *File, spec SideSpec) ([]byte, error) {
	leaves := r.indexes[0].leaves
	step := min(max(chunkRowBytes/(r.rowBytes*leafEntries), 1), mostChunkLeaves)
	chunks := make([]chunk, groups(leaves, step))
	for i := range chunks {
		chunks[i] = chunk{firstLeaf: uint64(i * step), leaves: uint64(min(step, leaves-i*step))}
	}
	builders := make([]chunkBuilder, min(spec.Workers, len(chunks)))
	for batch := range slices.Chunk(chunks, len(builders)) {
		var group errgroup.Group
		for i := range batch {
			group.Go(func() error { return builders[i].collect(r, spec, &batch[i]) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for i := range batch {
			builders[i].writeTo(file, &batch[i])
		}
	}
	return bytesOf(chunks), nil
}

func (s *Side) loadTrigrams(contents []byte) {
	const chunkSize = 32
	s.chunks = slices.Clone(cut[chunk](&contents, len(contents)/chunkSize)) // copied, as they have no checksum of their own
}

// chunkBuilder collects the posting lists of one chunk after another, and reuses its memory.
type chunkBuilder struct {
	lists  [][]byte // for each bucket, the gaps between its rows; the first gap is from row -1
	next   []uint32 // for each bucket, the row after the last that it has
	hashes []trigram.Hash
}

func (b *chunkBuilder) collect(r *Run, spec SideSpec, c *chunk) error {
	// A bucket takes 8 bytes even if it is empty, so a chunk with few rows gets few buckets.
	c.bucketBits = uint64(min(bits.Len64(c.leaves*leafEntries*uint64(r.rowBytes)/256), mostBucketBits))
	if buckets := 1 << c.bucketBits; len(b.lists) != buckets {
		b.lists, b.next = make([][]byte, buckets), make([]uint32, buckets)
	}
	first := int(c.firstLeaf)
	return r.eachRow(spec, first, first+int(c.leaves), func(position int, _ Ref, cells row.Row) error {
		next := uint32(position-first*leafEntries) + 1
		b.hashes = spec.AppendHashes(b.hashes[:0], cells)
		for _, h := range b.hashes {
			if bucket := h.Bucket(uint(c.bucketBits)); b.next[bucket] != next {
				b.lists[bucket] = binary.AppendUvarint(b.lists[bucket], uint64(next-b.next[bucket]))
				b.next[bucket] = next
			}
		}
		return nil
	})
}

// writeTo leaves errors for the file to report, and the builder empty.
func (b *chunkBuilder) writeTo(f *File, c *chunk) {
	c.start = f.offset()
	bitmap := make([]uint32, c.leaves)
	at := 4 * (len(b.lists) + 1)
	scratch := le.AppendUint32(nil, uint32(at))
	for _, gaps := range b.lists {
		at += crc32.Size + min(len(gaps), 4*len(bitmap))
		scratch = le.AppendUint32(scratch, uint32(at))
	}
	_, _ = f.Write(scratch)
	for bucket, list := range b.lists {
		b.lists[bucket], b.next[bucket] = list[:0], 0
		if len(list) >= 4*len(bitmap) {
			decodeGaps(bitmap, list)
			list = bytesOf(bitmap)
		}
		scratch = append(scratch[:crc32.Size], list...)
		f.writeChecked(scratch, bucket)
	}
}

// decodeGaps overwrites a bitmap with the rows of a list of gaps.
func decodeGaps(bitmap []uint32, gaps []byte) {
	clear(bitmap)
	row := ^uint64(0)
	for at := 0; at < len(gaps); {
		var gap uint64
		gap, at = uvarint(gaps, at)
		row += gap
		bitmap[row/leafEntries] |= 1 << (row % leafEntries)
	}
}

// Search finds the rows of a run that may contain some text. It can be started again and again.
type Search struct {
	scan  Scan
	found []candidates // the leaves that are still to come, from next onwards
	next  int

	lists         []postingList
	matches, list []uint32 // bitmaps of the chunk that is being searched
}

// candidates is some live entries of a leaf of the primary index.
type candidates struct{ leaf, entries uint32 }

type postingList struct {
	bucket     int
	start, end uint64
}

// list returns where a chunk has the list of a hash. If what says so is damaged, the list fails its checksum.
func (s *Side) list(t *pager.Turn, c chunk, h trigram.Hash) postingList {
	bucket := h.Bucket(uint(c.bucketBits))
	at := c.start + 4*uint64(bucket)
	s.Need(t, at, at+8)
	bounds := s.data[at:]
	return postingList{bucket, c.start + uint64(le.Uint32(bounds)), c.start + uint64(le.Uint32(bounds[4:]))}
}

// readLists brings in all the lists of some hashes at once, so that the waits for them overlap.
func (s *Side) readLists(t *pager.Turn, hashes []trigram.Hash) {
	hashes = hashes[:min(len(hashes), 2*mostLists)]
	for _, c := range s.chunks {
		for _, h := range hashes {
			at := c.start + 4*uint64(h.Bucket(uint(c.bucketBits)))
			s.Want(t, at, at+8)
		}
	}
	t.Read()
	for _, c := range s.chunks {
		for _, h := range hashes {
			l := s.list(t, c, h)
			s.Want(t, l.start, l.end)
		}
	}
	t.Read()
}

// Start finds the rows that are alive at a tick and are listed under all of some hashes, and returns their number.
// It reads none of the rows. Next goes to the first.
func (s *Search) Start(t *pager.Turn, side *Side, hashes []trigram.Hash, tick uint64) (rows int) {
	primary := &side.run.indexes[0]
	s.scan.x, s.scan.reverse, s.scan.left, s.found, s.next = primary, false, 0, s.found[:0], 0
	s.scan.Turn, s.scan.ahead = t, readAhead{}
	if side.Paged() {
		side.readLists(t, hashes)
	}
	for _, c := range side.chunks {
		if !s.intersect(side, c, hashes) {
			continue
		}
		for i, entries := range s.matches {
			if number := int(c.firstLeaf) + i; entries != 0 {
				if entries &^= primary.marks.deadAt(number, tick); side.run.Prunes.Any() {
					primary.read(t, &s.scan.leaf, number)
					entries = primary.unpruned(t, &s.scan.leaf, number, entries, tick)
				}
				if entries != 0 {
					s.found, rows = append(s.found, candidates{uint32(number), entries}), rows+bits.OnesCount32(entries)
				}
			}
		}
	}
	return rows
}

// Reset lets go of the run, and keeps the search's own memory for the next Start.
func (s *Search) Reset() { s.scan, s.found, s.next = Scan{}, s.found[:0], 0 }

// intersect leaves in s.matches the rows of a chunk that its shortest lists agree on, and reports whether there are any.
func (s *Search) intersect(side *Side, c chunk, hashes []trigram.Hash) bool {
	s.lists = s.lists[:0]
	for _, h := range hashes {
		s.lists = append(s.lists, side.list(s.scan.Turn, c, h))
	}
	slices.SortFunc(s.lists, func(a, b postingList) int { return cmp.Compare(a.end-a.start, b.end-b.start) })
	s.matches, s.list = slices.Grow(s.matches[:0], int(c.leaves))[:c.leaves], slices.Grow(s.list[:0], int(c.leaves))[:c.leaves]
	for i, l := range s.lists[:min(len(s.lists), mostLists)] {
		side.Need(s.scan.Turn, l.start, l.end)
		side.check(l.start, uint32(l.bucket), side.data[l.start:l.end])
		switch list := side.data[l.start+crc32.Size : l.end]; len(list) {
		case 0:
			return false
		case 4 * len(s.list):
			copy(bytesOf(s.list), list)
		default:
			decodeGaps(s.list, list)
		}
		if i == 0 {
			s.matches, s.list = s.list, s.matches
		} else if !and(s.matches, s.list) {
			return false
		}
	}
	return true
}

// and removes from a bitmap what another lacks, and reports whether anything is left.
func and(bitmap, other []uint32) bool {
	var left uint32
	for i, word := range other[:len(bitmap)] {
		bitmap[i] &= word
		left |= bitmap[i]
	}
	return left != 0
}

// Next moves on, and reports whether there is a row.
func (s *Search) Next() bool {
	if s.scan.left == 0 {
		if s.next == len(s.found) {
			return false
		}
		c := s.found[s.next]
		s.next++
		s.scan.x.read(s.scan.Turn, &s.scan.leaf, int(c.leaf))
		s.scan.left, s.scan.cold = c.entries, c.entries
	}
	return s.scan.Next()
}

// Row returns the row and its version.
func (s *Search) Row() (row.Row, uint64) { return s.scan.Row() }
