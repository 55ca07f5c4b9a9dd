package cores

import (
	"bytes"
	"testing"
	"unsafe"
)

func TestGatheringFindsTheHeapAndLeavesItsContents(t *testing.T) {
	const size = 8 << 20
	held := bytes.Repeat([]byte{7}, size)
	at := uintptr(unsafe.Pointer(&held[0]))
	if start, end := heapMapping(); at < start || at+size > end {
		t.Errorf("%#x is not in the mapping from %#x to %#x", at, start, end)
	}
	gatherHeap()
	if bytes.Count(held, []byte{7}) != size {
		t.Error("the heap changed")
	}
}
