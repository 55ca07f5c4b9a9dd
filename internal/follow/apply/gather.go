package apply

import (
	"context"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// load is the size of some pieces of a commit.
type load struct{ ops, bytes int }

var (
	// A commit up to this size is one tick, unless it starts early. The copy then need not be saved before it.
	oneTick = load{32 << 10, 16 << 20}
	// The further ticks of a larger one are smaller, since the engine keeps several.
	furtherTick = load{16 << 10, 4 << 20}
	// This much of a commit is worth a tick while the node waits for more. It is enough for all cores, in the store and the engine.
	earlyTick = load{4 << 10, 1 << 20}
)

// earlyGap is the least time between two commits that start early though they may fit one tick. Each costs a flush.
const earlyGap = time.Second

func (l load) reaches(limit load) bool { return l.ops >= limit.ops || l.bytes >= limit.bytes }

func (l *load) add(pieces []row.Transaction) {
	for _, piece := range pieces {
		l.ops += len(piece.Ops)
		for i := range piece.Ops {
			l.bytes += len(piece.Ops[i].Key) + len(piece.Ops[i].Row)
		}
	}
}

// portion is what has been read for the next tick.
type portion struct {
	transactions []row.Transaction
	history      uint64 // as the feed had it then
	early        bool   // their commit has not all arrived, and may never
	err          error
}

func (p *portion) more() bool { return p.transactions[len(p.transactions)-1].More }

// gather reads whole commits, or pieces of one commit until it ends or they reach a limit. It may return early pieces if it is
// told so, and if those can be undone. After a commit's first tick it touches only the feed and the mender, so it may run beside one.
func (t *Ticker) gather(ctx context.Context, first, whole, early bool) (p portion) {
	limit := furtherTick
	if first {
		limit = oneTick
	}
	for size := (load{}); ; whole = false {
		read, err := t.config.Mender.Next(whole)
		if len(read) == 0 && err == nil {
			read, err = t.readFeed(ctx, early)
		}
		if err != nil {
			return portion{err: err}
		}
		p.transactions, p.history, p.early = append(p.transactions, read...), t.feed.History(), t.feed.Early()
		if !p.more() {
			for i := len(p.transactions) - len(read) - 1; i >= 0; i-- { // the engine knows a commit's changes by their version
				p.transactions[i].Version = p.transactions[i+1].Version
			}
			return p
		}
		size.add(read)
		for i := 0; early && i < len(read); i++ {
			early = store.CanUndo(read[i])
		}
		switch {
		case p.early && !early: // so it waits for the rest
		case size.reaches(limit), p.early && size.reaches(earlyTick) && t.feed.Starved() && (!first || t.startIsCheap()):
			return p
		}
	}
}

// startIsCheap reports whether a commit can start early without a wait for the disk, or a flush for each of a stream of batches.
func (t *Ticker) startIsCheap() bool {
	return time.Since(t.startedEarly) > earlyGap && !t.copy.Saving()
}

func (t *Ticker) readFeed(ctx context.Context, early bool) ([]row.Transaction, error) {
	read, err := t.feed.Next(ctx, early)
	if err != nil {
		return nil, err
	} else if t.copy.Committed().IsZero() && t.feed.History() != t.copy.Origin().History {
		return nil, ErrUnproven
	}
	return t.feed.AppendBacklog(ctx, read, min(t.progress.Behind()/4, backlogPatience)), nil
}
