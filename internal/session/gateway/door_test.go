package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

// The node has no time for handshakes, and more dials come than it has room for. A dial that is closed comes back at
// once and is paid for again, whereas one that waits at the door costs nothing.
func TestNoDialThatWaitsForItsHandshakeIsClosedToMakeRoom(t *testing.T) {
	const dials = admit.MaxUnauthenticated + 100
	var signing atomic.Int64
	goOn := make(chan struct{})
	defer close(goOn)
	r := newRig(t, withTLS, func(c *Config) {
		certificate := c.TLS.Certificates[0]
		c.patience.hello = time.Hour
		c.TLS.Certificates, c.TLS.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			signing.Add(1)
			<-goOn
			return &certificate, nil
		}
	})
	var closed atomic.Int64
	for range dials {
		conn, err := r.dialTCP()
		must(t, err)
		defer conn.Close()
		go func() {
			if tls.Client(conn, &tls.Config{ServerName: "node"}).Handshake() != nil {
				closed.Add(1)
			}
		}()
	}
	waiting := func() int64 {
		stats := r.Stats()
		return stats["dials_waiting"] + stats["handshakes_waiting"] + signing.Load()
	}
	eventually(t, func() bool { return waiting()+r.Stats()["dials_expired"]+closed.Load() >= dials },
		func() any { return r.Stats() })
	if stats := r.Stats(); stats["unauthenticated_evicted"] > 0 || stats["dials_waiting"]+stats["dials_expired"] < dials/2 {
		t.Errorf("%d waiting dials were closed: %v", closed.Load(), stats)
	}
}

func TestDialsWaitBeforeTheirUpgradesWhileTheLineIsLong(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.lineUp(1+admit.LongLine, helloOf)
		ask := func(target string) *bufio.Reader {
			conn := r.connection()
			_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", target)
			must(t, err)
			return bufio.NewReader(conn)
		}
		dial := ask("/sync")
		for _, probe := range []string{"/ready", "/live"} {
			if answer, err := http.ReadResponse(ask(probe), nil); err != nil || answer.StatusCode != http.StatusOK {
				t.Errorf("%s got %v, %v", probe, answer, err)
			}
		}
		if time.Sleep(5 * time.Second); r.Stats()["dials_waiting"] != 1 || !r.ShortOfTime() {
			t.Fatalf("got %v", r.Stats())
		}
		receive(t, r.joins).Loaded()
		_, err := http.ReadResponse(dial, nil)
		must(t, err)
	}, oneEndlessTurn, noReadAhead)
}

func TestANodeThatIsFarBehindOrLateStillTakesHellos(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		spare := r.keepSpare(1)
		if r.change(func(s *State) { s.Behind = time.Minute }); r.ShortOfTime() {
			t.Error("the log's lag counts as load")
		}
		r.change(func(s *State) { s.Late = time.Minute })
		spare.send(helloOf(1))
		receive(t, r.joins).Loaded()
		if r.connect(helloOf(2)); !r.ShortOfTime() {
			t.Error("its own lateness does not")
		}
	})
}
