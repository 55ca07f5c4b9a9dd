package admit

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	clientsHello = "\x16\x03\x01\x06\x00 of a browser"
	probersHello = "\x16\x03\x01\x02\x00 of a prober"
	// What the node spends on each, on its one core.
	handshakeTime, loadTime = time.Millisecond, 3 * time.Millisecond
)

// dial is the node's end of a connection, whose client has sent its first message.
type dial struct {
	Stream
	from   net.IP
	first  string
	unread bytes.Reader
	at     time.Time
	ended  chan bool // whether it was served
	once   sync.Once
}

func (d *dial) Read(into []byte) (int, error)       { return d.unread.Read(into) }
func (d *dial) RemoteAddr() net.Addr                { return &net.TCPAddr{IP: d.from} }
func (*dial) SetReadDeadline(time.Time) error       { return nil }
func (*dial) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
func (d *dial) Close() error                        { d.end(false); return nil }
func (d *dial) end(served bool)                     { d.once.Do(func() { d.ended <- served }) }

// house is a node of one core behind a Door.
type house struct {
	net.Listener
	*rig
	conns   *Conns
	backlog chan net.Conn
	core    chan struct{}

	handshakes, loads atomic.Int64
}

func (h *house) Accept() (net.Conn, error) {
	select {
	case conn := <-h.backlog:
		return conn, nil
	case <-h.t.Context().Done():
		return nil, net.ErrClosed
	}
}

func newHouse(t *testing.T, files int) *house {
	h := &house{rig: newRig(t), conns: NewConns(files, time.Second)}
	h.backlog, h.core = make(chan net.Conn, 1<<16), make(chan struct{}, 1)
	h.conns.ShedDial = h.ShedDial
	link := func() (_, _ float64) { return 1e9, 0 }
	door := Listen(h, h.conns, h.Controller, link, time.Hour, t.Context().Done())
	go func() {
		for conn, err := door.Accept(); err == nil; conn, err = door.Accept() {
			go h.serve(conn.(*Conn))
		}
	}()
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for those who wait for a handshake
	return h
}

func (h *house) compute(work time.Duration) {
	h.core <- struct{}{}
	time.Sleep(work)
	<-h.core
}

func (h *house) serve(c *Conn) {
	defer c.Close()
	d := c.Stream.(*dial)
	if read, _ := io.ReadAll(c); string(read) != d.first {
		h.t.Errorf("%q was read as %q", d.first, read)
	}
	if d.first == clientsHello || d.first == probersHello {
		if !h.Handshake(c.Network()) {
			return
		}
		h.compute(handshakeTime)
		h.EndHandshake()
	}
	if d.first != clientsHello {
		c.NoteProbe()
		d.end(true)
		return
	}
	h.handshakes.Add(1)
	h.conns.MarkAuthenticated(c)
	if place, refusal := h.Enter(h.t.Context().Done(), c.Waited); refusal == nil && h.load(place) {
		h.loads.Add(1)
		d.end(time.Since(d.at) < protocol.DialTime+time.Second)
	}
}

func (h *house) load(place *Place) bool {
	defer place.Leave()
	defer place.Loaded()
	if place.Approach(new(User)) != nil || place.Load() != nil {
		return false
	}
	h.compute(loadTime)
	return true
}

func (h *house) dial(network int, first string) <-chan bool {
	from := net.IPv4(10, byte(network>>16), byte(network>>8), byte(network))
	d := &dial{from: from, first: first, at: time.Now(), ended: make(chan bool, 1)}
	d.unread.Reset([]byte(first))
	h.backlog <- d
	return d.ended
}

// storm dials ten times as fast as the node can serve, from some networks, and calls meanwhile ten times a second.
func (h *house) storm(span time.Duration, random *rand.Rand, networks int, meanwhile func()) {
	const step = 10 * time.Millisecond
	for i := range span / step {
		for range random.IntN(int(2 * 10 * step / (handshakeTime + loadTime))) {
			h.dial(1+random.IntN(networks), clientsHello)
		}
		if time.Sleep(step); i%10 == 9 {
			meanwhile()
		}
	}
}

// expect fails unless a dial is served within some time.
func (h *house) expect(what string, within time.Duration, network int, first string) {
	began, ended := time.Now(), h.dial(network, first)
	go func() {
		if served := <-ended; !served || time.Since(began) > within {
			h.t.Errorf("%s was served: %v, after %v", what, served, time.Since(began))
		}
	}()
}

func TestInAStormANodeLoadsAsManyAsEverAndAnswersItsProbes(t *testing.T) {
	const span = 4 * time.Second
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		networks, files := []int{1, 1 << 20}[seed%2], []int{4000, 1 << 20}[seed/2]
		synctest.Test(t, func(t *testing.T) {
			h := newHouse(t, files)
			<-h.dial(1, probersHello)
			h.storm(span, random, networks, func() {
				h.expect("a probe under TLS", 300*time.Millisecond, 1, probersHello)
				h.expect("a plain probe", 300*time.Millisecond, 1, "GET /live HTTP/1.1")
			})
			best, loads := int64(span/(handshakeTime+loadTime)), h.loads.Load()
			time.Sleep(protocol.DialTime + 2*time.Second)
			if loads < best*9/10 || h.handshakes.Load() != h.loads.Load() {
				t.Errorf("seed %d: %d loads of %d, and in all %d for %d handshakes",
					seed, loads, best, h.loads.Load(), h.handshakes.Load())
			}
			if open, _, _ := h.conns.Counts(); open > 0 || len(h.byNetwork) > 0 || h.dialed[load] != 0 {
				t.Errorf("seed %d: %d connections are left, with %+v", seed, open, h.Counts())
			}
		})
	}
}

func TestOneNetworkCannotFillTheLine(t *testing.T) {
	for _, files := range []int{4000, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			h, other := newHouse(t, files), 1
			h.storm(3*time.Second, rand.New(rand.NewPCG(1, 0)), 1, func() {
				other++
				h.expect("another network's client", 2*time.Second, other, clientsHello)
			})
			time.Sleep(2 * time.Second)
		})
	}
}

// A dead node's clients come on their spares, and may be thousands.
func TestThoseWhoNeedNotDialCannotKeepTheDoorShut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHouse(t, 1000)
		for range 3 * LongLine {
			go func() {
				for t.Context().Err() == nil {
					place, _ := h.Enter(t.Context().Done(), false)
					h.load(place)
				}
			}()
		}
		for range 3 * crowd {
			go func() {
				for t.Context().Err() == nil {
					h.Decode(t.Context().Done(), false, func() { time.Sleep(loadTime) })
				}
			}()
		}
		time.Sleep(time.Second)
		h.expect("a dial", 4*LongLine*loadTime, 1, clientsHello)
		time.Sleep(protocol.DialTime + time.Second)
	})
}

func TestWhoeverImitatesAProberGainsFewTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := NewConns(1, time.Second)
		like := func(network, length int) *Conn {
			from := netip.AddrFrom4([4]byte{10, 0, byte(network >> 8), byte(network)})
			return &Conn{limiter: conns, network: from, opening: opening{22, 3, 1, byte(length)}}
		}
		passed := 0
		for i := range 10_000 {
			like(i%1000, i%100).NoteProbe()
			like(0, 0).NoteProbe()
			if conns.probers.allow(like(1001, 0)) {
				t.Fatal("a stranger passed")
			}
		}
		for like(0, 0).NoteProbe(); passed < 100 && conns.probers.allow(like(0, 0)); {
			passed++
		}
		if passed != probeBurst || len(conns.probers.known) > mostNetworks {
			t.Errorf("%d passed at once, and %d networks are known", passed, len(conns.probers.known))
		}
	})
}
