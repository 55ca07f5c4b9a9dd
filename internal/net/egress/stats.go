package egress

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/took"
	"github.com/levada-sync/levada/protocol"
)

type counters struct {
	sentFrames, sentBytes, savedBytes atomic.Int64
	sentWrites, blockedWrites         atomic.Int64

	waits [priorities]took.Histogram // of each write, by its most urgent frame

	mu     sync.Mutex
	closed map[string]int64 // by code
}

func (c *counters) countClose(code protocol.Code) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed == nil {
		c.closed = map[string]int64{}
	}
	c.closed["closed_"+string(code)]++
}

// Stats returns the Outbox's counters. Each error code that has closed a socket has one, called closed_CODE.
func (o *Outbox) Stats() map[string]int64 {
	c := &o.counters
	rate, stops := o.Link.state()
	stats := map[string]int64{
		"sockets_queued": int64(o.length()),
		"link_pace":      int64(rate),
		"link_waits":     stops,
		"sent_writes":    c.sentWrites.Load(),
		"sent_frames":    c.sentFrames.Load(),
		"sent_bytes":     c.sentBytes.Load(),
		"saved_bytes":    c.savedBytes.Load(),
		"blocked_writes": c.blockedWrites.Load(),
	}
	for u, name := range [...]string{vital: "vital", prompt: "answer", change: "change", inBurst: "burst", idle: "idle"} {
		c.waits[u].Report(stats, name+"_egress")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.Copy(stats, c.closed)
	return stats
}
