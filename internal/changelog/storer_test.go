package changelog

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// The last part of a large commit is a short message. A rest after each would store only 20 such commits a second, and
// once the send buffer was full, every commit would wait behind them.
func TestStorerRestsOnlyWhenItHasCaughtUp(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s := &storer{log: l, database: "d", epoch: "e", buffer: newSendBuffer(), confirm: func(uint64) {}}
		var history []row.Transaction
		for version := range uint64(10) {
			history = append(history, commit(2+version, maxBody+100))
		}
		for _, b := range pack(1, 1, history, never) {
			s.buffer.add(b, time.Now())
		}
		err := s.findEnd(t.Context())
		for s.position = (position{version: 1}); err == nil && s.position.version < s.buffer.last(); {
			err = s.storeNext(t.Context())
		}
		if err != nil || s.rests != 1 {
			t.Errorf("it rested %d times: %v", s.rests, err)
		}
	})
}
