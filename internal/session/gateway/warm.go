package gateway

import "sync/atomic"

// mostWarm bounds the goroutines that wait for a session to run.
const mostWarm = 16

// warmPool keeps a few old goroutines, since a new one has to grow its stack several times to check a token or to parse a
// query. Any goroutine may use it.
type warmPool struct {
	work    chan func()
	closed  <-chan struct{}
	waiting atomic.Int32
}

// run is a go statement that prefers one of those. It never blocks.
func (p *warmPool) run(f func()) {
	select {
	case p.work <- f:
	default:
		go p.stay(f)
	}
}

func (p *warmPool) stay(f func()) {
	for ; f != nil; f = p.next() {
		f()
	}
}

// next returns nil if the goroutine is not needed.
func (p *warmPool) next() (f func()) {
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) <= mostWarm {
		select {
		case f = <-p.work:
		case <-p.closed:
		}
	}
	return f
}
