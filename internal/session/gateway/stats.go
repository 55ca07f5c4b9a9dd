package gateway

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

type counters struct {
	sentFrames, sentBytes, savedBytes          atomic.Int64
	sentWrites, blockedWrites                  atomic.Int64
	receivedMessages, receivedBytes            atomic.Int64
	withheld                                   atomic.Int64
	beats, movesAsked, prepared, sparesRefused atomic.Int64
	steered, sentOn, earlyHellos               atomic.Int64
	handshakesSkipped                          atomic.Int64
	resets, fromRecord, fromHello, fromAsking  atomic.Int64 // how the node learned what each arrival holds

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

// Stats returns the Server's counters. Each error code that has closed a socket has one, called closed_CODE.
func (s *Server) Stats() map[string]int64 {
	c := &s.counters
	connections, unauthenticated, evicted := s.connLimiter.Counts()
	waiting, loading := s.admission.Counts()
	rate, stops := s.outbox.pace.state()
	stats := map[string]int64{
		"connections":             connections,
		"unauthenticated":         unauthenticated,
		"unauthenticated_evicted": evicted,
		"sockets":                 int64(s.sessions.size()),
		"clients_waiting":         waiting,
		"handshakes_waiting":      s.tlsLine.Length(),
		"handshakes_skipped":      c.handshakesSkipped.Load(),
		"clients_loading":         loading,
		"burst_pace":              int64(s.outbox.pace.bursts.rate(time.Now())),
		"clients_steered":         c.steered.Load(),
		"clients_sent_on":         c.sentOn.Load(),
		"large_message_bytes":     s.unauthenticatedBytes.used.Load() + s.clientBytes.used.Load(),
		"sockets_queued":          int64(s.outbox.length()),
		"link_pace":               int64(rate),
		"link_waits":              stops,
		"sent_writes":             c.sentWrites.Load(),
		"sent_frames":             c.sentFrames.Load(),
		"sent_bytes":              c.sentBytes.Load(),
		"saved_bytes":             c.savedBytes.Load(),
		"blocked_writes":          c.blockedWrites.Load(),
		"received_messages":       c.receivedMessages.Load(),
		"received_bytes":          c.receivedBytes.Load(),
		"throttled_messages":      s.pools.throttled.Load(),
		"claims_missing":          s.claims.missing.Load(),
		"claims_mistyped":         s.claims.mistyped.Load(),
		"beats":                   c.beats.Load(),
		"moves_asked":             c.movesAsked.Load(),
		"clients_prepared":        c.prepared.Load(),
		"spares_refused":          c.sparesRefused.Load(),
		"beats_withheld":          c.withheld.Load(),
		"early_hellos":            c.earlyHellos.Load(),
		"joined_by_reset":         c.resets.Load(),
		"resumed_by_record":       c.fromRecord.Load(),
		"resumed_by_hello":        c.fromHello.Load(),
		"resumed_by_asking":       c.fromAsking.Load(),
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.Copy(stats, c.closed)
	return stats
}
