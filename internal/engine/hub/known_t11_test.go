//go:build knownbugs

package hub

import (
	"testing"
	"time"
)

// The node has just the memory that a wrong guess takes. A user can bring that about by opening other queries.
func TestALackOfMemoryTellsNothingOfAHiddenRow(t *testing.T) {
	spacious, _ := guessAtAHiddenRow(t, 43)
	told := func(guess int) string {
		d, query := guessAtAHiddenRow(t, guess, func(c *Config) { c.Limits.NodeBytes = spacious.Memory() })
		d.wait(time.Second)
		return string(d.states[query].Code)
	}
	if right, wrong := told(42), told(43); right != wrong {
		t.Errorf("a right guess at a hidden row is refused as %q, and a wrong one as %q", right, wrong)
	}
}
