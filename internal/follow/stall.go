package follow

import (
	"context"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/upstream"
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
func (f *Follower) Outdated() string {
	if found := f.outdated.Load(); found != nil && found.version == f.version.Load() {
		return found.reason
	}
	return ""
}

// watchStall tells a stall that all nodes share from one that is this node's own, with no help from the log or from peers.
func (t *ticker) watchStall(ctx context.Context) {
	defer t.outdated.Store(nil)
	var unheard unheardLines
	for sleep(ctx, min(max(t.Behind()/10, leastAskGap), greatestAskGap)) {
		if t.Behind() > stalledAfter {
			t.examineStall(ctx, &unheard)
		}
	}
}

func (t *ticker) examineStall(ctx context.Context, unheard *unheardLines) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	version := t.version.Load()
	now, err := t.config.Upstream.Now(ctx)
	switch {
	case err != nil:
	case uint64(version) > now.Position:
		t.outdated.Store(&finding{version, "it has commits that Postgres has lost"})
		// A tailer that started while the log was down does not know that. If this fails, the next look tries again.
		_ = t.config.Upstream.CheckCopy(ctx, t.epoch, "", uint64(version))
	case !t.config.Log.HearsTailer():
		l := look{asked: time.Now()}
		l.fences, err = upstream.Fences(ctx, t.config.Upstream, uint64(version))
		l.answered = time.Now()
		if err == nil && unheard.reachOthers(l, t.History().Line, t.config.Log.LastHeard()) {
			t.outdated.Store(&finding{version, "a tailer that it does not hear is delivering commits: " +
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
		} else if line != own { // which was there before the silence
			since[line] = l.answered
		}
		unheardFor := min(u.last.asked.Sub(since[line]), u.last.asked.Sub(heard))
		found = found || seen && upto > before && unheardFor > changelog.GivesUpWithin
	}
	u.last, u.since = l, since
	return found
}
