package groups

import (
	"testing"
	"time"
)

// Repairing one of the views takes 60 ms of the node's one core, and a commit comes every 100 ms.
func TestAClientWhoseViewsAreFarBehindMovesOnOrIsRefused(t *testing.T) {
	const repair, wait = 60 * time.Millisecond, 30 * time.Second
	for views, refused := range map[int]bool{20: false, 40: false, 60: false, 600: true} {
		n := newNode(t, slowReads(15_000), func(c *Config) { c.Limits.Wait = wait })
		silence := n.longestSilence(views)
		atMost(t, "the longest without a patch", silence, min(5*time.Duration(views)*repair/2, wait+3*time.Second))
		n.expect("whether its queries were refused", n.Stats.Refusals > 0, refused)
	}
}
