// Package mapped gives memory that Go's collector neither scans nor counts: mapped files, and zeroed regions.
// Its owner must free it, and nobody may touch it afterwards.
package mapped

import (
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Line is the size of a cache line.
const CacheLine = 64

// HugePage is the size of a huge page. A file written in aligned pieces of this size can be cached in them.
const HugePage = 2 << 20

// mmap avoids unix.Mmap, which shares a lock with unix.Munmap: a tick that needs a new arena would wait while the
// kernel drops a deleted run of gigabytes.
func mmap(fd, size, protection, flags int) ([]byte, error) {
	start, err := unix.MmapPtr(fd, 0, nil, uintptr(size), protection, flags)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*byte)(start), size), nil
}

// File maps the start of a file for reading.
func File(f *os.File, size int) ([]byte, error) {
	b, err := mmap(int(f.Fd()), size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	return b, nil
}

// Zeroes returns a region of which only the pages that get written take memory.
func Zeroes(size int) ([]byte, error) {
	b, err := mmap(-1, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes of memory: %w", size, err)
	}
	return b, nil
}

// Free gives back what File or Zeroes returned. Nil is ignored.
func Free(b []byte) {
	if b != nil {
		_ = unix.MunmapPtr(unsafe.Pointer(&b[0]), uintptr(len(b))) // fails only for what was never mapped
	}
}

// AdviseRandom says whether a fault in a mapped file should read one page only, or those around it too.
func AdviseRandom(b []byte, random bool) {
	advice := unix.MADV_NORMAL
	if random {
		advice = unix.MADV_RANDOM
	}
	_ = unix.Madvise(b, advice) // ignoring it is only slower
}

// ReadAhead starts to read part of a mapped file from the disk. The part must start at a page.
func ReadAhead(b []byte) {
	const most = 128 << 10 // that the kernel is sure to take from one call
	for piece := range slices.Chunk(b, most) {
		_ = unix.Madvise(piece, unix.MADV_WILLNEED) // ignoring it is only slower
	}
}

// As views aligned bytes as values, which must have no pointers.
func As[T any](b []byte) []T {
	var one T
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(one)))
}

// Prefetch starts to bring cache lines in, from at onwards. It never faults, wherever they lie.
//
// To take the address of a field, Go checks its object for nil by reading it, and so waits for that. Test for nil first.
func Prefetch[T any](at *T, lines int) { prefetch(uintptr(unsafe.Pointer(at)), lines) }

// PrefetchSlice is Prefetch for the start of a slice, which is all of a short one.
func PrefetchSlice[T any](s []T) {
	const mostLines = 8
	if len(s) > 0 {
		Prefetch(&s[0], min(1+len(s)*int(unsafe.Sizeof(s[0]))/CacheLine, mostLines))
	}
}

// PrefetchAll is Prefetch for a whole slice.
func PrefetchAll[T any](s []T) {
	if len(s) > 0 {
		Prefetch(&s[0], 1+len(s)*int(unsafe.Sizeof(s[0]))/CacheLine)
	}
}

// PrefetchBehind is Prefetch for what an interface value points to.
func PrefetchBehind(value any, lines int) { prefetch((*[2]uintptr)(unsafe.Pointer(&value))[1], lines) }

// Span is some cache lines to be fetched. The zero value is none.
type Span uintptr

// SpanOf returns the lines from at onwards, which must be fewer than Line.
func SpanOf[T any](at *T, lines int) Span {
	return Span(uintptr(unsafe.Pointer(at))&^(CacheLine-1)) | Span(lines)
}

// In returns the offsets of a span in the region that it lies in.
func (s Span) In(region []byte) (from, to uint64) {
	from = uint64(uintptr(s)&^(CacheLine-1) - uintptr(unsafe.Pointer(unsafe.SliceData(region))))
	return from, from + uint64(s%CacheLine)*CacheLine
}

// Fetch prefetches many places. A prefetch stalls the processor until its page has been looked up, so those of
// different pages overlap only if next to nothing is done between them.
func Fetch(spans ...Span) {
	for _, s := range spans {
		if s != 0 {
			prefetch(uintptr(s), int(s%CacheLine))
		}
	}
}

// Discard gives back the memory of the whole pages within part of a region. What they have afterwards is undefined.
func Discard(b []byte) {
	page := os.Getpagesize()
	if skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % uintptr(page)); len(b) >= skip+page {
		_ = unix.Madvise(b[skip:][:(len(b)-skip)/page*page], unix.MADV_DONTNEED) // ignoring it only costs memory
	}
}
