package apply

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/took"
)

// History says when the versions in a copy can be compared with a version that came from elsewhere.
type History struct {
	// ID names one run of the Postgres server. The versions that nodes reach under one ID are all in one line of commits.
	// Under two IDs they may not be, because Postgres may have been restored in between.
	ID uint64
	// Loaded is the version at which the copy was taken from Postgres. It does not know when a row changed before that.
	Loaded uint64
	// Ledger is the one that the copy is of, as seal.LedgerSQL names it.
	Ledger uint32
	// Line is the copy's, as in row.Transaction. Its fence has reached every version of this series of ticks, so it holds for a
	// client that lags too. It alone changes while Postgres runs on.
	Line string
}

// Progress is how far the copy has come. It outlasts a Ticker, and any goroutine may read it.
type Progress struct {
	clock          clock
	history        atomic.Pointer[History]
	outdated       atomic.Pointer[finding]
	version, ticks atomic.Int64

	toNode, toTick     took.Histogram // of each commit
	applying, matching took.Histogram // of each tick
}

// NewProgress returns that of a node which has just started.
func NewProgress() *Progress { return &Progress{clock: clock{start: time.Now()}} }

// Behind returns the age of the copy's latest commit. In a quiet database that is up to one heartbeat.
func (p *Progress) Behind() time.Duration { return p.clock.behind(time.Now()) }

// History returns the copy's. It changes before the Sink gets the first tick that it is about.
func (p *Progress) History() History { return *cmp.Or(p.history.Load(), new(History)) }

// Age returns how long ago a commit was made, given its time by Postgres's clock.
func (p *Progress) Age(commit time.Time) time.Duration { return p.clock.age(commit, time.Now()) }

// Stats returns counters for the operator.
func (p *Progress) Stats() map[string]int64 {
	stats := map[string]int64{"copy_version": p.version.Load(), "copy_ticks": p.ticks.Load(), "behind_ms": p.Behind().Milliseconds()}
	p.toNode.Report(stats, "commit_to_node")
	p.toTick.Report(stats, "node_to_tick")
	p.applying.Report(stats, "tick_apply")
	p.matching.Report(stats, "tick_match")
	return stats
}

func (p *Progress) taken(committed time.Time, waited time.Duration) {
	p.toNode.Add(p.Age(committed) - waited)
	p.toTick.Add(waited)
}

// reached returns the age of the tick's commit, if it has ended.
func (p *Progress) reached(tick store.Tick) time.Duration {
	if tick.More {
		return 0
	}
	p.version.Store(int64(tick.Version))
	if !tick.Heartbeat.IsZero() {
		p.clock.reached(tick.Heartbeat, time.Now())
	}
	return p.clock.passed(tick.Time, time.Now())
}
