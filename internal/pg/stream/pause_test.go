package stream

import (
	"encoding/binary"
	"testing"
	"time"
)

func TestABacklogOfBatchesIsPacedAsOneTransactionUntilItHasCaughtUp(t *testing.T) {
	s := &Conn{Options: Options{Pause: time.Microsecond}, Narrowed: true}
	batch := func(late time.Duration) time.Duration {
		s.sent = Epoch.Add(late)
		s.follow(binary.BigEndian.AppendUint64([]byte("B12345678"), 0))
		for range 1000 {
			s.follow(append([]byte("U"), make([]byte, 150)...))
		}
		s.follow([]byte("C"))
		return s.pause()
	}
	for i, c := range []struct{ late, want time.Duration }{
		{time.Millisecond, s.Pause}, {time.Millisecond, s.Pause}, {60 * time.Millisecond, s.Pause},
		{60 * time.Millisecond, 12 * time.Millisecond}, {time.Minute, longestPause}, {time.Millisecond, s.Pause},
	} {
		if got := batch(c.late); got != c.want {
			t.Errorf("after batch %d, which was %v late, it pauses for %v and not %v", i, c.late, got, c.want)
		}
	}
}
