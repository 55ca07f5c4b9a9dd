package engine

import "time"

const (
	// The gap between one client's patches trades delay for frames, so it follows what the frames cost: a node that
	// sends a few thousand a second has the least, and one that sends 20,000, which is a third of a core, has 40 ms.
	leastGap, mostGap = 10 * time.Millisecond, 40 * time.Millisecond
	gapPerPatch       = 2 * time.Microsecond

	gapSpan = 5 * time.Second // over which patches are averaged: long enough to span bursts
)

// gap chooses the least time between one client's patches.
type gap struct {
	perSecond float64
	patches   int64
	at        time.Duration
}

// after takes note of how many patches have been sent in all.
func (g *gap) after(now time.Duration, patches int64) time.Duration {
	passed := now - g.at
	g.perSecond += (float64(patches-g.patches) - g.perSecond*passed.Seconds()) / max(passed, gapSpan).Seconds()
	g.patches, g.at = patches, now
	return min(max(time.Duration(g.perSecond)*gapPerPatch, leastGap), mostGap)
}
