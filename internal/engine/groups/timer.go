package groups

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
)

// patchTimer says when a group is sent its next patch, and since when it has waited for the node. It has no clock.
type patchTimer struct {
	due    time.Duration // 0 if the group has no news
	rhythm pace.Rhythm
	// pausedSince is since when views that are behind have kept the group from any later version, or 0. It has nothing to do
	// with the pacer's delay.
	pausedSince time.Duration
	// owedSince is when the oldest news that a lagSurvey has found came to the node, or 0.
	owedSince time.Duration
	// oldest is when the first commit arrived that the group has news of or waits for, or 0.
	oldest time.Duration
	// restsUntil is when a client should be done with the edits that it has been sent. Changes of rows wait for that.
	restsUntil time.Duration

	// burst says that all its news came to very many groups at once. Patches of other news may then pass this one.
	burst bool
	// hasBurst says that some of it did. Its frame then leaves with the burst's, and not behind the changes that wait for those.
	hasBurst bool
	// prompt says that some of its news is of an ordinary commit, so that the bulk work which stalls that is hurried.
	prompt bool
	// excused says that something other than the node has put off the patch that is due, and socketWasBusy that the
	// group's socket has.
	excused, socketWasBusy bool
}

// dueBy makes the patch due at a time, unless it is due sooner already.
func (t *patchTimer) dueBy(at time.Duration) {
	if at = max(at, 1); t.due == 0 || at < t.due {
		t.due = at
	}
}

// endDelay makes the changes of rows due as soon as the client can take them.
func (t *patchTimer) endDelay(now time.Duration) {
	if t.oldest != 0 {
		t.dueBy(max(now, t.restsUntil))
	}
}

// concerns notes a commit that the next patch should bring.
func (t *patchTimer) concerns(arrived time.Duration) {
	if t.oldest == 0 || arrived < t.oldest {
		t.oldest = arrived
	}
}

// A client hashes and stores the whole of an edited row. Whole rows would fill its socket, and it would skip versions. Edits
// never do, so they are sent no faster than a browser takes whole rows (journal/1165).
const (
	quicklyEdited = 256 << 10 // bytes in one patch
	perEditedByte = 40 * time.Nanosecond
	longestRest   = 500 * time.Millisecond
)

// rest notes that the client has been sent edits of rows that have so many bytes in all.
func (t *patchTimer) rest(now time.Duration, edited int) {
	t.restsUntil = min(max(t.restsUntil, now)+time.Duration(edited)*perEditedByte, now+longestRest)
}

// pausedByView notes that the patch waits for a repair, and reports whether that wait has just begun.
func (t *patchTimer) pausedByView(now time.Duration) (begun bool) {
	if t.pausedSince != 0 {
		return false
	}
	if t.pausedSince = max(now, 1); t.due != 0 && !t.excused {
		t.pausedSince = min(t.pausedSince, t.due) // the group's own task may have waited long behind those of its views
	}
	return true
}

// pausedByTick notes that the patch waits for the next whole tick. A large transaction, or the log, is not the node's doing.
func (t *patchTimer) pausedByTick() { t.pausedSince, t.excused = 0, true }

// pausedBySocket notes that the socket could not take the patch.
func (t *patchTimer) pausedBySocket() { t.pausedSince, t.excused, t.socketWasBusy = 0, true, true }

// taken notes that a patch has taken all the news. Unblocked says that it has come to a later tick, or that none is awaited.
func (t *patchTimer) taken(unblocked bool) {
	t.prompt, t.oldest, t.hasBurst = t.prompt && !unblocked, 0, false
	if t.due, t.owedSince, t.burst, t.excused, t.socketWasBusy = 0, 0, false, false, false; unblocked {
		t.pausedSince = 0
	}
}

// wait returns since when a patch has been due, or 0, and what it waits for.
func (t *patchTimer) wait(now time.Duration) (since time.Duration, what string) {
	switch {
	case t.pausedSince != 0:
		return t.pausedSince, forRepair
	case t.due <= now:
		return t.due, forPatch
	}
	return 0, ""
}
