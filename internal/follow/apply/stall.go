package apply

import (
	"context"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
)

const (
	// A copy that has had no commit for stalledAfter asks Postgres why. The longer that lasts the less often it asks, since
	// every node does when the log is down.
	stalledAfter   = 2 * time.Second
	leastAskGap    = 500 * time.Millisecond
	greatestAskGap = 10 * time.Second
)

// finding is why the copy is out of date. It holds for as long as the copy is at that version.
type finding struct {
	version int64
	reason  string
}

// Outdated returns why Postgres shows this node alone to be at fault for its stale copy, or "" if it does not.
func (p *Progress) Outdated() string {
	if found := p.outdated.Load(); found != nil && found.version == p.version.Load() {
		return found.reason
	}
	return ""
}

// StallWatch tells a stall that all nodes share from one that is this node's own, with no help from the log or from peers.
type StallWatch struct {
	Upstream *pg.DB
	Log      *changelog.Log
	Epoch    string
	Progress *Progress // takes the findings

	unheard unheardLines
}

func (w *StallWatch) run(ctx context.Context) {
	defer w.Progress.outdated.Store(nil)
	for last := int64(0); retry.Sleep(ctx, min(max(w.Progress.Behind()/10, leastAskGap), greatestAskGap)); {
		// A copy that lags but moves does not ask. Every node's does beside a slow Postgres, which needs no more logins.
		before := last
		if last = w.Progress.version.Load(); last == before && w.Progress.Behind() > stalledAfter {
			w.Examine(ctx)
		}
	}
}

// Examine asks Postgres once why the copy has stalled.
func (w *StallWatch) Examine(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
	defer cancel()
	version := w.Progress.version.Load()
	now, err := w.Upstream.Now(ctx)
	switch {
	case err != nil:
	case uint64(version) > now.Position:
		w.Progress.outdated.Store(&finding{version, "it has commits that Postgres has lost"})
		// A tailer that started while the log was down does not know that. If this fails, the next look tries again.
		_ = epochs.CheckCopy(ctx, w.Upstream, w.Epoch, "", uint64(version))
	case !w.Log.HearsTailer():
		l := look{asked: time.Now()}
		l.fences, err = epochs.Fences(ctx, w.Upstream, uint64(version))
		l.answered = time.Now()
		if err == nil && w.unheard.reachOthers(l, w.Progress.History().Line, w.Log.LastHeard()) {
			w.Progress.outdated.Store(&finding{version, "a tailer that it does not hear is delivering commits: " +
				"it is cut off from the log, or another process has the slot and another --log"})
		}
	}
}

// look is one reading of the fences that are ahead of the copy.
type look struct {
	asked, answered time.Time
	fences          map[string]uint64 // by line
}

// unheardLines follows the lines that are ahead of the copy, from one look to the next.
//
// A fence that is ahead does not show that anybody has its commits: it may be waiting for a standby, or its tailer may have
// lost the log, as all nodes have. But such a tailer gives up within changelog.GivesUpWithin, and its line ends with it. So a
// line that moves for longer than that, while this node hears nothing, is reaching a log that this node does not.
type unheardLines struct {
	last  look
	since map[string]time.Time // when each line of the last look was first seen
}

// reachOthers takes a look, the copy's own line, and when the node last heard a tailer.
func (u *unheardLines) reachOthers(l look, own string, heard time.Time) (found bool) {
	since := map[string]time.Time{}
	for line, upto := range l.fences {
		before, seen := u.last.fences[line]
		if seen {
			since[line] = u.since[line]
		} else if !strings.HasPrefix(own+".", line+".") { // which was there before the silence
			since[line] = l.answered
		}
		unheardFor := min(u.last.asked.Sub(since[line]), u.last.asked.Sub(heard))
		found = found || seen && upto > before && unheardFor > changelog.GivesUpWithin
	}
	u.last, u.since = l, since
	return found
}
