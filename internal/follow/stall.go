package follow

import (
	"context"
	"time"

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
	for sleep(ctx, min(max(t.Behind()/10, leastAskGap), greatestAskGap)) {
		if t.Behind() > stalledAfter {
			t.examineStall(ctx)
		}
	}
}

func (t *ticker) examineStall(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	version, heard := t.version.Load(), t.config.Log.HearsTailer()
	now, err := t.config.Upstream.Now(ctx)
	switch {
	case err != nil:
	case uint64(version) > now.Position:
		t.outdated.Store(&finding{version, "it has commits that Postgres has lost"})
		// A tailer that started while the log was down does not know that. If this fails, the next look tries again.
		_ = t.config.Upstream.CheckCopy(ctx, t.epoch, "", uint64(version))
	case !heard:
		confirmed, err := upstream.Confirmed(ctx, t.config.Upstream)
		if err != nil || uint64(version) >= confirmed || t.config.Log.HearsTailer() {
			return
		}
		// A new slot starts further on, a moment before its tailer is heard. So that one must be seen to move.
		moved := t.unheardAt > uint64(version) && confirmed > t.unheardAt
		since := uint64(version)
		if moved {
			since = t.unheardAt // it may be yet another slot
		}
		t.unheardAt = confirmed
		if gap, err := t.config.Upstream.GapAfter(ctx, t.epoch, since); gap || err != nil && !moved {
			return
		}
		t.outdated.Store(&finding{version, "a tailer that it does not hear is delivering commits: " +
			"it is cut off from the log, or another process has the slot and another --log"})
	}
}
