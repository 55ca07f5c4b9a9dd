package admit

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	mostNetworks, probersInNetwork = 256, 4
	// A prober may pass the door once in probeGap, after a burst.
	probeGap, probeBurst = 100 * time.Millisecond, 4
)

// probers remembers how the last probes began. Under TLS a probe shows itself only after its handshake, but each prober
// comes from one address, and its first record always has the same header. Whoever imitates one gains only a few turns.
type probers struct {
	mu    sync.Mutex
	known map[netip.Addr][]prober // the latest last
}

type prober struct {
	header recordHeader
	paidTo time.Time
}

type recordHeader [5]byte

func (p *probers) find(c *Conn) int {
	return slices.IndexFunc(p.known[c.network], func(k prober) bool { return k.header == recordHeader(c.opening[:]) })
}

// NoteProbe says that the connection has brought a probe, so that the next one like it need not wait.
func (c *Conn) NoteProbe() {
	const handshakeRecord = 22
	p := &c.limiter.probers
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.opening[0] != handshakeRecord || p.find(c) >= 0 {
		return
	}
	known := p.known[c.network]
	for other := range p.known {
		if known != nil || len(p.known) < mostNetworks {
			break
		}
		delete(p.known, other)
	}
	known = known[max(len(known)+1-probersInNetwork, 0):]
	p.known[c.network] = append(known, prober{header: recordHeader(c.opening[:])})
}

func (p *probers) allow(c *Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := p.find(c)
	if i < 0 {
		return false
	}
	known := &p.known[c.network][i]
	owed := max(time.Until(known.paidTo), 0)
	if owed >= probeBurst*probeGap {
		return false
	}
	known.paidTo = time.Now().Add(owed + probeGap)
	return true
}
