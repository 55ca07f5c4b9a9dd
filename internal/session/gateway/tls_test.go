package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/protocol"
)

// corked keeps what TLS writes, once it is corked, so that a test decides how records meet the node.
type corked struct {
	net.Conn
	corked bool
	kept   []byte
}

func (c *corked) Write(record []byte) (int, error) {
	if !c.corked {
		return c.Conn.Write(record)
	}
	c.kept = append(c.kept, record...)
	return len(record), nil
}

// The poller sees only the kernel's bytes, so a session that parked while TLS had read ahead would miss messages.
func TestRecordsThatComeTogetherOrInPartsAreAllHeard(t *testing.T) {
	r := newRig(t, withTLS)
	tcp, err := net.Dial("tcp", r.address)
	must(t, err)
	defer tcp.Close()
	must(t, tcp.SetDeadline(time.Now().Add(longWait)))
	wire := &corked{Conn: tcp}
	p := &peer{t: t, Conn: tls.Client(wire, &tls.Config{RootCAs: r.cfg.TLS.RootCAs, ServerName: "127.0.0.1"})}
	_, _, err = ws.Dialer{}.Upgrade(p, &url.URL{Host: r.address, Path: "/sync"})
	must(t, err)
	p.send(helloOf(1))
	g := receive(t, r.joins)

	wire.corked = true
	for round := range uint32(3) {
		for id := range uint32(10) {
			p.send(&protocol.Close{IDs: []uint32{10*round + id}})
		}
		cut := len(wire.kept) - 5
		_, err := tcp.Write(wire.kept[:cut])
		must(t, err)
		wire.kept = wire.kept[cut:]
		for id, call := range g.awaitCalls(t, int(10*round+9)) {
			if call.([]uint32)[0] != uint32(id) {
				t.Fatalf("message %d became %v", id, call)
			}
		}
	}
}

// The certificate is chosen in the midst of a handshake's work, so a test can hold the handshakes up there.
func TestACrowdsHandshakesTakeTurnsAndThoseWhoGaveUpAreSkipped(t *testing.T) {
	const staying, leaving = 40, 10
	var computed atomic.Int64
	goOn := make(chan struct{})
	r := newRig(t, withTLS, func(c *Config) {
		certificate := c.TLS.Certificates[0]
		c.TLS.Certificates, c.TLS.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			computed.Add(1)
			<-goOn
			return &certificate, nil
		}
	})
	release := sync.OnceFunc(func() { close(goOn) })
	defer release()
	turns, results := int64(max(cores.Most()/2, 1)), make(chan error, 1000)
	dial := func(n, waiting int64) (conns []net.Conn) {
		for range n {
			tcp, err := net.Dial("tcp", r.address)
			must(t, err)
			t.Cleanup(func() { tcp.Close() })
			conns = append(conns, tcp)
			go func() {
				results <- tls.Client(tcp, &tls.Config{RootCAs: r.cfg.TLS.RootCAs, ServerName: "127.0.0.1"}).Handshake()
			}()
		}
		eventually(t, func() bool { return r.Stats()["handshakes_waiting"] == waiting && computed.Load() == turns },
			func() any { return r.Stats() })
		return conns
	}
	dial(turns+staying, staying)
	for _, conn := range dial(leaving, staying+leaving) {
		must(t, conn.Close())
		<-results
	}
	release()
	for range turns + staying {
		must(t, <-results)
	}
	if runtime.GOOS == "linux" {
		eventually(t, func() bool { return r.Stats()["handshakes_skipped"] == leaving }, func() any { return r.Stats() })
	}
}

// The crowd is in the kernel's backlog before the node accepts anybody, as after a restart. The node cannot tell for how
// long a dial has waited there.
func TestOnOneCoreACrowdLeavesTheKernelBeforeMostAreSignedFor(t *testing.T) {
	const clients = 120 // the shortest backlog that a system gives is 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer tcp.Close()
	for range clients {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		must(t, err)
		defer conn.Close()
		must(t, conn.SetReadDeadline(time.Unix(1, 0))) // so that it only sends its first message
		_ = tls.Client(conn, &tls.Config{ServerName: "node"}).Handshake()
	}

	conns := admit.NewConns(clients, time.Hour)
	signed := make(chan int64, clients) // how many had been accepted by then
	var failed atomic.Int64
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		open, _, _ := conns.Counts()
		signed <- open + failed.Load()
		return nil, errors.New("its turn is all that counts")
	}}
	line := admit.New(admit.Config{Cores: 1, Loading: 1, Handshake: time.Hour, Node: func() admit.Node { return admit.Node{} }})
	l := newTLSListener(admit.Listen(tcp, conns, line, nil, time.Hour, t.Context().Done()), config, line, new(counters))
	for range clients {
		conn, err := l.Accept()
		must(t, err)
		go func() {
			_ = conn.(*tls.Conn).Handshake()
			failed.Add(1)
			conn.Close()
		}()
	}
	early := 0
	for range clients {
		if receive(t, signed) < clients-1 {
			early++
		}
	}
	if early > clients/2 {
		t.Errorf("the newest but one was accepted after %d others had been signed for", early)
	}
}
