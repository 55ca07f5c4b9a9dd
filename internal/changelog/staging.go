package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

const (
	mostStaged = 4 // at once, by one reader

	// A node that has every part asks again after a quarter of the time for which none has come, within these bounds.
	leastStagePause = 2 * time.Millisecond
	mostStagePause  = 250 * time.Millisecond
	stagePatience   = 2 * time.Second // with a tailer that does not answer, unless commits wait for the stage
	stageTries      = 4               // since one fetch that times out can use up that patience
	stageMemory     = time.Minute     // after which a name that has not been heard is forgotten
)

// Stager makes one open transaction ready to commit. One goroutine at a time calls it.
type Stager interface {
	// Add takes the next ops, which Postgres made after it had committed a version. While none come, it is called with none
	// now and then. After an error the commit comes in pieces, like one that was never staged.
	Add(ctx context.Context, after uint64, ops []row.Op) error
	Close()
}

// staging is the stages that one reader's owner is making ready, each on a goroutine that fetches its parts. It is only a
// shortcut: whatever goes wrong, the stage is forgotten, and the log still has its commit. Any goroutine may use it.
type staging struct {
	log     *Log
	begin   func() (Stager, error) // nil if the owner stages nothing
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	passed  atomic.Uint64 // every commit up to here has been handed on

	mu     sync.Mutex
	active map[uint64]*staged
	heard  map[uint64]time.Time // when each was last named, if it has ever been begun
}

// staged is one of those.
type staged struct {
	name    uint64
	address string
	claims  chan *claim   // has room for the only one
	done    chan struct{} // closed when the goroutine will serve no claim
}

// claim asks for a stage's Stager, once that has had so many parts.
type claim struct {
	parts    uint32
	ready    chan Stager
	returned chan struct{}
}

// hear begins the stages that a live batch names: open ones in a keepalive, or one that has just committed.
func (a *staging) hear(b *live) {
	if a.begin == nil {
		return
	}
	if b.staged {
		a.open(b.run, b.address)
	}
	for list := b.body; b.keepalive() && len(list) >= 8; list = list[8:] {
		a.open(binary.BigEndian.Uint64(list), b.address)
	}
}

func (a *staging) open(name uint64, address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if _, begun := a.heard[name]; begun {
		a.heard[name] = now
		return
	} else if len(a.active) >= mostStaged || a.ctx.Err() != nil {
		return
	}
	maps.DeleteFunc(a.heard, func(name uint64, at time.Time) bool { return now.Sub(at) > stageMemory && a.active[name] == nil })
	s := &staged{name: name, address: address + stageSuffix, claims: make(chan *claim, 1), done: make(chan struct{})}
	a.heard[name], a.active[name] = now, s
	a.workers.Go(func() { a.run(s) })
}

func (a *staging) get(name uint64) *staged {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.active[name]
}

func (a *staging) forget(s *staged) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.active, s.name)
}

var errStageGone = errors.New("the transaction has been rolled back, or has come in another way")

func (a *staging) run(s *staged) {
	stager, err := a.begin()
	if err == nil {
		defer stager.Close()
		err = a.follow(s, stager)
	}
	a.forget(s)
	close(s.done)
	if err != nil && !errors.Is(err, errStageGone) && a.ctx.Err() == nil {
		a.log.logger.Warn("a large transaction cannot be staged, so its commit will hold up later ones", "reason", err)
	}
}

// follow gives the stager each part as it comes, until the stage has been claimed and has all its parts.
func (a *staging) follow(s *staged, stager Stager) error {
	var claimed *claim
	parts := stageParts{name: s.name, stager: stager}
	timer, grew, answered, failures := time.NewTimer(0), time.Now(), time.Now(), 0
	for {
		select {
		case claimed = <-s.claims:
		case <-timer.C:
		case <-a.ctx.Done():
			return a.ctx.Err()
		}
		if claimed != nil && parts.taken == claimed.parts && len(parts.unparsed) == 0 {
			claimed.ready <- stager
			<-claimed.returned
			return nil
		}
		reply, err := a.log.fetch(a.ctx, s.address, fetchRequest{from: position{run: s.name, parts: parts.taken}}.encode())
		// Commits wait for a claimed stage, but one late reply of a living tailer costs less than doing it all again.
		onlyLate := failures == 0 && errors.Is(err, context.DeadlineExceeded) && a.log.HearsTailer()
		if failures++; err != nil && (claimed != nil && !onlyLate || failures >= stageTries && time.Since(answered) > stagePatience) {
			return err
		} else if err != nil {
			timer.Reset(retryPause)
			continue
		}
		wait, _ := time.ParseDuration(reply.Header.Get(waitHeader))
		ended, _ := strconv.ParseUint(reply.Header.Get(endedHeader), 10, 64)
		switch notBefore := time.Now().Add(wait); {
		case len(reply.Data) > 0:
			err = parts.add(a.ctx, reply.Data)
			grew, wait = time.Now(), time.Until(notBefore)
		case reply.Header.Get(evictedHeader) != "" || claimed != nil || ended != 0 && a.passed.Load() >= ended:
			err = errStageGone
		default:
			err = stager.Add(a.ctx, 0, nil)
			wait = min(max(time.Since(grew)/4, leastStagePause), mostStagePause)
		}
		if err != nil {
			return err
		}
		answered, failures = time.Now(), 0
		timer.Reset(wait)
	}
}

// stageParts turns the parts of a stage into calls of its Stager.
type stageParts struct {
	name     uint64
	stager   Stager
	taken    uint32
	unparsed []byte // the start of a piece that fills several parts
}

func (p *stageParts) add(ctx context.Context, message []byte) error {
	for len(message) > 0 {
		b, rest, err := parseBatch(message)
		if err != nil || b.run != p.name || b.part != p.taken {
			return cmp.Or(err, errDamaged)
		}
		body, err := b.contents()
		if err != nil {
			return err
		}
		if body = slices.Clip(body); len(p.unparsed) > 0 { // the rest of the message must not be appended over
			body = append(p.unparsed, body...)
		}
		message, p.taken, p.unparsed = rest, p.taken+1, nil
		if len(body) < sizeBytes || len(body)-sizeBytes < int(binary.BigEndian.Uint32(body)) {
			p.unparsed = body
			continue
		}
		piece, err := parseTransaction(body[sizeBytes:])
		if err == nil {
			err = p.stager.Add(ctx, b.after, piece.Ops)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stagedCommit is the end of a stage, which a chain has joined in place of the commit's parts.
type stagedCommit struct {
	row.Transaction
	of    *staged
	parts uint32

	// The chain's place before it.
	version uint64
	time    int64
}

// ErrNotStaged means that a commit will come again from Next, in pieces.
var ErrNotStaged = errors.New("the commit's stage has been given up")

// Commit must follow whenever Next returns the commit of a stage. It waits until the Stager has had every op, and lends it
// to commit. If that returns ErrNotStaged, or the stage has failed, the reader goes back to before the commit.
func (r *Reader) Commit(ctx context.Context, commit func(Stager) error) error {
	c := r.chain.staged
	r.chain.staged = nil
	claim := &claim{parts: c.parts, ready: make(chan Stager, 1), returned: make(chan struct{})}
	defer close(claim.returned)
	c.of.claims <- claim
	err := ErrNotStaged
	select {
	case stager := <-claim.ready:
		err = commit(stager)
	case <-c.of.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	r.staging.forget(c.of)
	if errors.Is(err, ErrNotStaged) {
		r.chain.version, r.chain.time = c.version, c.time
		r.heard, r.fillAt, r.cursor = max(r.heard, c.Version), time.Now(), 0
	}
	return err
}

func (a *staging) close() {
	a.mu.Lock()
	a.stop()
	a.mu.Unlock()
	a.workers.Wait()
}
