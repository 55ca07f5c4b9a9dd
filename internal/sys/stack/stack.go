// Package stack spares a goroutine the copying of its stack. Any goroutine may use it.
//
// Go doubles a stack whenever it is full, and then has to look up and adjust every frame. A goroutine that lives for one handshake
// or one write goes through that several times, each time deeper, which took a fortieth of a node's time.
package stack

// Grow gives the caller 32 KiB of stack at once. It is cheapest near the start of a goroutine.
//
//go:noinline
func Grow() {
	if never {
		var frame [20 << 10]byte
		use(frame[:])
	}
}

// never is a variable, so that the compiler reserves the frame, which nothing ever clears or touches.
var never bool

//go:noinline
func use([]byte) {}
