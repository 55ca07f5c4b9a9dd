package gateway

import (
	"maps"
	"sync/atomic"
)

type counters struct {
	receivedMessages, receivedBytes            atomic.Int64
	beats, movesAsked, prepared, sparesRefused atomic.Int64
	steered, sentOn, sentHome, earlyHellos     atomic.Int64
	handshakesSkipped                          atomic.Int64
	resets, fromRecord, fromHello, fromAsking  atomic.Int64 // how the node learned what each arrival has
}

// Stats returns the Server's counters. Each error code that has closed a socket has one, called closed_CODE.
func (s *Server) Stats() map[string]int64 {
	c := &s.counters
	connections, unauthenticated, evicted := s.connLimiter.Counts()
	arrivals := s.admission.Counts()
	stats := map[string]int64{
		"connections":             connections,
		"unauthenticated":         unauthenticated,
		"unauthenticated_evicted": evicted,
		"sockets":                 int64(s.sessions.size()),
		"clients_waiting":         int64(arrivals.Waiting),
		"dials_waiting":           int64(arrivals.Dials),
		"dials_expired":           s.connLimiter.GaveUp(),
		"handshakes_waiting":      int64(arrivals.Handshakes),
		"handshakes_skipped":      c.handshakesSkipped.Load(),
		"clients_loading":         int64(arrivals.Loading),
		"clients_steered":         c.steered.Load(),
		"clients_sent_home":       c.sentHome.Load(),
		"clients_sent_on":         c.sentOn.Load(),
		"large_message_bytes":     s.unauthenticatedBytes.used.Load() + s.clientBytes.used.Load(),
		"received_messages":       c.receivedMessages.Load(),
		"received_bytes":          c.receivedBytes.Load(),
		"throttled_messages":      s.pools.throttled.Load(),
		"claims_missing":          s.claims.missing.Load(),
		"claims_mistyped":         s.claims.mistyped.Load(),
		"beats":                   c.beats.Load(),
		"moves_asked":             c.movesAsked.Load(),
		"clients_prepared":        c.prepared.Load(),
		"spares_refused":          c.sparesRefused.Load(),
		"spares":                  int64(s.spares.table.Len()),
		"spares_taken":            s.spares.taken.Load(),
		"spares_invited":          s.spares.invited.Load(),
		"spares_alarmed":          s.spares.alarms.Load(),
		"spares_used":             s.spares.used.Load(),
		"clients_watched":         s.spares.inviter.Watched.Load(),
		"early_hellos":            c.earlyHellos.Load(),
		"joined_by_reset":         c.resets.Load(),
		"resumed_by_record":       c.fromRecord.Load(),
		"resumed_by_hello":        c.fromHello.Load(),
		"resumed_by_asking":       c.fromAsking.Load(),
	}
	s.admission.Report(stats)
	maps.Copy(stats, s.outbox.Stats())
	return stats
}
