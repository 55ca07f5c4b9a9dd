package gateway

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	// overflowLook is the least time between two looks at the machine's drops, and so the time to react.
	overflowLook = 4 * time.Millisecond
	// overflowPause lets the link's queue empty.
	overflowPause = 15 * time.Millisecond
	// The drops of one overflow take one step of slowing, however many looks they span.
	overflowSpan = 100 * time.Millisecond
	slowingStep  = 0.12
	mostSlowing  = 0.6
	// slowingDecay is the time in which a step wears off: longer than between bursts, so the next gains by it.
	slowingDecay = 20 * time.Second

	maxInterfaces = 16
)

// overflow slows a node's sending while its own machine drops outgoing packets.
//
// TCP cannot do that: each socket has only a frame in flight, and all that lost theirs retransmit together, on top of
// the pace. Retransmissions would be a poor signal, since any client on a bad network causes them.
type overflow struct {
	drops func() int64 // so far; nil if the system does not tell

	known           int64
	looked, stepped time.Time
	slowing         float64 // by which each write's time is lengthened
	count           int64
}

// look returns how long the senders should pause.
func (f *overflow) look(now time.Time) time.Duration {
	passed := now.Sub(f.looked)
	if f.drops == nil || passed < overflowLook {
		return 0
	}
	f.slowing = max(f.slowing-slowingStep*float64(passed)/float64(slowingDecay), 0)
	drops := f.drops()
	ours := drops > f.known && passed < overflowSpan // those of a time without writes are not
	if f.known, f.looked = drops, now; !ours {
		return 0
	}
	if now.Sub(f.stepped) >= overflowSpan {
		f.slowing, f.stepped = min(f.slowing+slowingStep, mostSlowing), now
		f.count++
	}
	return overflowPause
}

// dropCounters are the open files in which Linux counts the packets that each interface has dropped on their way out.
type dropCounters struct {
	files  []*os.File
	buffer [24]byte
}

func openDropCounters() *dropCounters {
	c := new(dropCounters)
	names, _ := filepath.Glob("/sys/class/net/*/statistics/tx_dropped") // the pattern is well formed
	if len(names) > maxInterfaces {                                     // most are then other programs' links
		return c
	}
	for _, name := range names {
		if file, err := os.Open(name); err == nil {
			c.files = append(c.files, file)
		}
	}
	return c
}

func (c *dropCounters) sum() (drops int64) {
	for _, file := range c.files {
		n, _ := file.ReadAt(c.buffer[:], 0) // an interface that has gone counts nothing
		count, _ := strconv.ParseInt(string(bytes.TrimSpace(c.buffer[:n])), 10, 64)
		drops += count
	}
	return drops
}

func (c *dropCounters) close() {
	for _, file := range c.files {
		file.Close()
	}
}
