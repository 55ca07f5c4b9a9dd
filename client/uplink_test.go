package client

import (
	"testing"
	"time"
)

func TestALongMessageTakesFewRoundTripsThoughThoseHaveBecomeLonger(t *testing.T) {
	u, now, sent := uplink{takesParts: true}, time.Unix(0, 0), uint64(0)
	send := func(bytes int, roundTrip time.Duration) (trips int) {
		u.waiting = append(u.waiting, make([]byte, bytes))
		for ; len(u.waiting) > 0; trips++ {
			u.pump(now, func(frame) { sent++ })
			now = now.Add(roundTrip)
			u.got(now, sent)
		}
		return trips
	}
	send(20_000, 40*time.Millisecond)
	if trips := send(900_000, 440*time.Millisecond); trips > 8 {
		t.Errorf("it took %d round trips", trips)
	}
}
