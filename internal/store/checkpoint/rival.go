package checkpoint

import (
	"slices"

	"github.com/levada-sync/levada/internal/store/folder"
)

// A checkpoint is its source's version, so no helper has its newest runs, nor any if each has made its own first copy. A helper
// that has nothing left to give may therefore race the source with its own checkpoint. It goes on only while it is set to win
// by far, so the race takes little of the disk or of the link from a source that is well.

// race fetches a helper's checkpoint into the same folder, and ends the fetch if that is whole first.
func (f *fetch) race(helper Peer, head Head) {
	f.racing.Lock()
	defer f.racing.Unlock()
	rival := f.enter(head)
	if rival == nil {
		return
	}
	defer f.receiving.Done()
	go rival.endUnlessAhead(f)
	if rival.finish(rival.takeFrom(helper, head.Manifest.Runs, slices.All)) != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() == nil {
		f.winner = &head
		f.end()
	}
}

// enter returns the fetch of what another checkpoint needs beside the runs that have come, or nil if this one has ended.
func (f *fetch) enter(head Head) *fetch {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return nil
	}
	f.receiving.Add(1)
	return f.to.begin(f.ctx, slices.DeleteFunc(SmallestFirst(head.Manifest.Runs), func(r folder.Run) bool {
		return f.come[r.ID] == r.Seal
	}))
}

// endUnlessAhead ends a rival once it is not set to finish in half the time that the other fetch still needs.
func (f *fetch) endUnlessAhead(other *fetch) {
	for ours, theirs := f.bytes.Load(), other.bytes.Load(); f.lasts(f.to.IdleGiver); {
		ourRate, theirRate := float64(f.bytes.Load()-ours), float64(other.bytes.Load()-theirs)
		if 2*f.left()*theirRate > other.left()*ourRate {
			f.mu.Lock()
			f.end()
			f.mu.Unlock()
		}
	}
}

// left returns about how many bytes have yet to come.
func (f *fetch) left() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	var left int64
	for _, r := range f.missing {
		left += r.Seal.Size
	}
	return float64(max(left-f.partial.Load(), 1))
}
