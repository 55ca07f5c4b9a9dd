package changelog

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// maxTake bounds the bytes of transactions that are handed on at once, give or take one batch or piece.
const maxTake = 512 << 10

// chain turns batches that come in any order, twice or not at all into an unbroken sequence of whole commits.
//
// A Postgres that was put back to an older state of its disk uses the same versions again for other commits. So a commit
// is known by its version together with its time, and a batch continues the chain only if it has that very commit, or
// names it as the one before.
type chain struct {
	dir     string // for the spool
	memory  int    // likewise: the bytes of parts that it may keep off the disk
	version uint64 // every commit up to here is ready, or has been taken
	time    int64  // of the commit at version, in microseconds since 1970; 0 if version is a snapshot's
	history uint64 // of the latest batch that was joined
	line    string // likewise

	ready     []row.Transaction
	sizes     []int // of each in ready
	readySize int
	takenSize int    // of all that has left ready
	spool     *spool // its commit follows ready
	// abandoned says that a commit was dropped after some of its pieces had been taken.
	abandoned bool
}

// fit is how a batch relates to a chain.
type fit int

const (
	joined    fit = iota
	redundant     // it adds nothing
	afterGap      // something before it is missing
)

// offer takes from b whatever continues the chain, which must not be full.
func (c *chain) offer(b *batch) (fit, error) {
	switch {
	case b.after > c.version:
		return afterGap, nil
	case !b.more && b.last <= c.version:
		return redundant, nil
	case b.after == c.version && c.time != 0 && b.afterTime != 0 && b.afterTime != c.time,
		!b.whole() && c.time != 0 && b.after < c.version:
		if b.more {
			return redundant, nil
		}
		return afterGap, nil
	case !b.whole():
		return c.offerPart(b)
	}
	body, err := b.contents()
	if err != nil {
		return afterGap, err
	}
	all, err := parseTransactions(body)
	if err != nil {
		return afterGap, err
	}
	for i := range all {
		all[i].NoHeartbeat, all[i].Line = b.noHeartbeat && len(all[i].Ops) == 0, b.line
	}
	// A batch that spans our version without having that commit is of a history that has forked from ours.
	ours := func(t row.Transaction) bool { return t.Version == c.version && t.Time.UnixMicro() == c.time }
	if c.time != 0 && b.after < c.version && !slices.ContainsFunc(all, ours) {
		return afterGap, nil
	}
	c.ready = slices.Grow(c.ready, len(all))
	for _, t := range all {
		if t.Version > c.version {
			size := len(body) / len(all)
			c.time = t.Time.UnixMicro()
			c.ready, c.sizes, c.readySize = append(c.ready, t), append(c.sizes, size), c.readySize+size
		}
	}
	c.version, c.history, c.line = b.last, b.history, b.line
	c.dropSpool()
	return joined, nil
}

func (c *chain) offerPart(b *batch) (fit, error) {
	if b.part == 0 && !c.spool.holds(b) {
		c.dropSpool()
		c.spool = &spool{dir: c.dir, memory: c.memory, tenure: b.tenure, after: b.after}
	}
	if !c.spool.holds(b) || b.part != c.spool.parts {
		if b.more { // another tailer may yet start this commit again
			return redundant, nil
		}
		return afterGap, nil
	}
	if err := c.spool.add(b); err != nil {
		c.dropSpool()
		return afterGap, err
	}
	if !b.more {
		c.version, c.history, c.line = b.last, b.history, b.line // takePieces learns the time, before any further offer
	}
	return joined, nil
}

func (c *chain) position() position {
	if c.spool == nil {
		return position{version: c.version}
	}
	return position{c.version, c.spool.tenure, c.spool.parts}
}

func (c *chain) full() bool { return c.readySize >= maxTake || c.blocked() }

// blocked reports whether a large commit must be taken before any batch is offered.
func (c *chain) blocked() bool { return c.spool.complete() }

// take returns the next transactions, if there are any. Only the last can be a piece whose commit has not ended.
func (c *chain) take() ([]row.Transaction, error) {
	if len(c.ready) == 0 {
		return c.takePieces()
	}
	return c.takeReady(), nil
}

// takeReady returns whole commits.
func (c *chain) takeReady() []row.Transaction {
	n, size := 0, 0
	for ; n < len(c.ready) && size < maxTake; n++ {
		size += c.sizes[n]
	}
	taken := c.ready[:n:n]
	c.ready, c.sizes, c.readySize = c.ready[n:], c.sizes[n:], c.readySize-size
	c.takenSize += size
	if len(c.ready) == 0 {
		c.ready = nil
	}
	return taken
}

func (c *chain) takePieces() (pieces []row.Transaction, _ error) {
	for size := 0; size < maxTake && c.spool.hasPiece(); {
		piece, n, err := c.spool.next()
		if err != nil {
			return nil, err
		}
		if c.spool.ended {
			piece.Version, piece.Line = c.version, c.line
		}
		pieces, size = append(pieces, piece), size+n
		if !piece.More {
			c.time, c.spool.given = piece.Time.UnixMicro(), false
			c.dropSpool()
		}
	}
	return pieces, nil
}

func (c *chain) dropSpool() {
	if c.spool != nil {
		scratch.Discard(c.spool.file)
		c.spool, c.abandoned = nil, c.abandoned || c.spool.given
	}
}
