package cores

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

func TestGatheringFindsTheHeapAndLeavesItsContents(t *testing.T) {
	const size = 8 << 20
	held := bytes.Repeat([]byte{7}, size)
	at := uintptr(unsafe.Pointer(&held[0]))
	if start, end := heapMapping(); at < start || at+size > end {
		t.Errorf("%#x is not in the mapping from %#x to %#x", at, start, end)
	}
	new(gatherer).gatherHeap()
	if bytes.Count(held, []byte{7}) != size {
		t.Error("the heap changed")
	}
}

func TestAPageIsGatheredAgainOnlyRarelyOrOnceItHasBeenSplit(t *testing.T) {
	region, err := mapped.Zeroes(2 * mapped.HugePage)
	if err != nil {
		t.Fatal(err)
	}
	defer mapped.Free(region)
	mapped.AdviseHuge(region, false) // or the kernel might fill the gap by itself
	page := region[-uintptr(unsafe.Pointer(&region[0]))%mapped.HugePage:][:mapped.HugePage]
	copy(page, bytes.Repeat([]byte{7}, len(page)))
	start, g := uintptr(unsafe.Pointer(&page[0])), new(gatherer)
	asked := func(passes int) (n int) {
		for range passes {
			g.gather(start, start+mapped.HugePage, func(uintptr) bool { n++; return true })
		}
		return n
	}
	if first, later := asked(1), asked(2*regatherEvery); first != 1 || later != 2 {
		t.Errorf("it was asked for %d times at first, and then %d", first, later)
	}
	if err := unix.Madvise(page[:unix.Getpagesize()], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if n := asked(2); n != 2 {
		t.Errorf("with a gap, it was asked for in %d passes of two", n)
	}
}
