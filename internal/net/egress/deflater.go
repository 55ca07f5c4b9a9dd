package egress

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"

	"github.com/klauspost/compress/flate"
)

const (
	// A chunk ends where the hash of its last 64 bytes starts with chunkBits zeros, so chunks average 16 KiB. Shorter ones
	// are found in the cache more often, but compress worse.
	leastChunk, mostChunk = 8 << 10, 64 << 10
	chunkBits             = 13

	deflateLevel    = 1
	generationBytes = 4 << 20 // the cache has two generations
)

// endOfDeflate is an empty block that is marked as the last.
var endOfDeflate = []byte{1, 0, 0, 0xff, 0xff}

// gear gives each byte its part in the rolling hash.
var gear = func() (table [256]uint64) {
	random := rand.NewPCG(1, 2)
	for i := range table {
		table[i] = random.Uint64()
	}
	return table
}()

// deflater compresses patches, and compresses a long run of rows that many clients get only once.
//
// It cuts each patch into chunks at places that depend only on the bytes just before them (content-defined chunking).
// Two patches that share a run of rows are therefore cut alike within that run, whatever comes before it. Each chunk is
// compressed by itself and cached, and DEFLATE lets such pieces be joined into one stream.
//
// One goroutine at a time may use it. Its zero value is ready.
type deflater struct {
	writer        *flate.Writer
	recent, older generation

	compressedBytes int64 // plain bytes that were not found in the cache
}

// append adds a whole DEFLATE stream of plain to dst.
func (d *deflater) append(dst, plain []byte) []byte {
	for len(plain) > 0 {
		n := chunkLength(plain)
		dst, plain = append(dst, d.compress(plain[:n])...), plain[n:]
	}
	return append(dst, endOfDeflate...)
}

// appendStored starts a DEFLATE stream with a few bytes as they are, which would keep the chunk after them from being shared.
func appendStored(dst, few []byte) []byte {
	if n := byte(len(few)); n > 0 {
		return append(append(dst, 0, n, 0, ^n, 0xff), few...)
	}
	return dst
}

func chunkLength(plain []byte) int {
	if len(plain) < 3*leastChunk { // as most frames of rows are, which have been cut by their content already
		return len(plain)
	}
	var hash uint64
	for i := leastChunk; i < min(len(plain), mostChunk); i++ {
		if hash = hash<<1 + gear[plain[i]]; hash>>(64-chunkBits) == 0 {
			return i + 1
		}
	}
	return min(len(plain), mostChunk)
}

// compress returns bytes that are valid until the next call.
func (d *deflater) compress(chunk []byte) []byte {
	key := sha256.Sum256(chunk)
	if deflated, ok := d.recent.find(key); ok {
		return deflated
	}
	if d.recent.isFull() {
		d.recent, d.older = d.older, d.recent
		d.recent.reset()
	}
	start := d.recent.bytes.Len()
	if deflated, ok := d.older.find(key); ok {
		d.recent.bytes.Write(deflated)
	} else {
		if d.writer == nil {
			d.writer, _ = flate.NewWriter(nil, deflateLevel) // it fails only for a bad level
		}
		d.writer.Reset(&d.recent.bytes)
		_, _ = d.writer.Write(chunk) // a buffer takes everything
		_ = d.writer.Flush()         // which ends on a whole byte
		d.compressedBytes += int64(len(chunk))
	}
	return d.recent.add(key, start)
}

// generation is half of the cache. Its chunks lie in one buffer, which is used again, so that they are never garbage.
type generation struct {
	bytes  bytes.Buffer
	chunks map[[sha256.Size]byte][2]int // where each starts and ends, by the hash of the plain chunk
}

func (g *generation) find(key [sha256.Size]byte) (deflated []byte, ok bool) {
	at, ok := g.chunks[key]
	return g.bytes.Bytes()[at[0]:at[1]], ok
}

// add enters the chunk that has just been written, from start on.
func (g *generation) add(key [sha256.Size]byte, start int) []byte {
	if g.chunks == nil {
		g.chunks = map[[sha256.Size]byte][2]int{}
	}
	g.chunks[key] = [2]int{start, g.bytes.Len()}
	return g.bytes.Bytes()[start:]
}

// isFull leaves room for a chunk that does not compress.
func (g *generation) isFull() bool {
	return g.bytes.Len()+2*sha256.Size*len(g.chunks) > generationBytes-2*mostChunk
}

func (g *generation) reset() {
	g.bytes.Reset()
	clear(g.chunks)
}
