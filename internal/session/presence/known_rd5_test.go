//go:build knownbugs

package presence

import (
	"testing"
	"time"
)

func TestAClientThatMovesSeesNobodyLeave(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		ada, _ := c.nodes[0].enter("ada", "room", 1), c.nodes[1].enter("ben", "room", 1)
		ada.seesAfter(time.Second, "ada{} ben{}")
		ada.Close()
		ada = c.nodes[2].enter("ada", "room", 2)
		for range 1000 {
			if time.Sleep(time.Millisecond); ada.view() == "ada{}" {
				t.Fatal("the mover was shown a room without the others")
			}
		}
	})
}
