package admit

import (
	"net"
	"testing"
	"testing/synctest"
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
			l.letIn.Store(1)
			_, _ = l.Accept()
			if time.Since(before) < arrivalSlack { // or it has forgiven some of the past
				return l.paidTo.Sub(before)
			}
		}
	}
	for used, want := range map[float64]time.Duration{0: 8 * gap, 0.5: 16 * gap, 1: 32 * gap} {
		if got := cost(used); got != want {
			t.Errorf("with %v of the link in use, an arrival takes %v, and should take %v", used, got, want)
		}
	}
}

func TestACrowdIsSeenWhileItWaitsInTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := NewConns(1000, time.Hour)
		l := &pacedListener{Listener: endless{}, link: func() (_, _ float64) { return 24_000, 0.5 }, paced: conns.notePaced}
		accept := func(gap time.Duration) bool {
			for range 1000 {
				time.Sleep(gap)
				conn, _ := l.Accept()
				l.noteLetIn(conn)
			}
			return conns.HasCrowd()
		}
		if before, during, after := accept(10*time.Millisecond), accept(0), accept(10*time.Millisecond); before || !during || after {
			t.Errorf("a crowd was seen before: %v, during: %v, after: %v", before, during, after)
		}
	})
}

func TestManyNewConnectionsAreACrowdButNotForStayingSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := NewConns(1000, time.Hour)
		for i := range crowd + 1 {
			if conns.enter(nil); conns.HasCrowd() != (i == crowd) {
				t.Fatalf("with %d connections, HasCrowd is %v", i+1, conns.HasCrowd())
			}
		}
		if time.Sleep(time.Second); conns.HasCrowd() {
			t.Error("silent connections are still a crowd")
		}
	})
}
