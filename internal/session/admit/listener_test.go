package admit

import (
	"net"
	"testing"
	"time"
)

// endless has a connection from elsewhere for every Accept.
type endless struct{ net.Listener }

func (endless) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

func TestArrivalsGetWhatTheLinkHasFree(t *testing.T) {
	const gap = time.Microsecond
	cost := func(used float64) time.Duration {
		l := &pacedListener{Listener: endless{}, link: func() (_, _ float64) { return float64(time.Second / gap), used }}
		for {
			before := time.Now()
			l.paidTo = before
			_, _ = l.Accept()
			if time.Since(before) < arrivalSlack { // or it has forgiven some of the past
				return l.paidTo.Sub(before)
			}
		}
	}
	for used, want := range map[float64]time.Duration{0: 16 * gap, 0.5: 32 * gap, 1: 64 * gap} {
		if got := cost(used); got != want {
			t.Errorf("with %v of the link in use, an arrival takes %v, and should take %v", used, got, want)
		}
	}
}
