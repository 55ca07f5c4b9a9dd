package stack

import (
	"testing"
	"unsafe"
)

//go:noinline
func descend(kib int) byte {
	var frame [1000]byte
	if use(frame[:]); kib > 1 {
		return descend(kib-1) + frame[0]
	}
	return frame[0]
}

func TestAGrownStackDoesNotMoveAgain(t *testing.T) {
	moved := make(chan bool)
	go func() {
		var local byte
		Grow()
		before := uintptr(unsafe.Pointer(&local))
		descend(18)
		moved <- uintptr(unsafe.Pointer(&local)) != before
	}()
	if <-moved {
		t.Error("the stack was copied within 18 KiB")
	}
}
