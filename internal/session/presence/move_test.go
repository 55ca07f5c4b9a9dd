package presence

import (
	"testing"
	"time"
)

var bensID = digest("ben" + digest("ben"))

func TestAClientThatMovesSeesNobodyLeave(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		ada, _ := c.nodes[0].enter("ada", "room", 1), c.nodes[1].enter("ben", "room", 1)
		ada.seesAfter(time.Second, "ada{} ben{}")
		ada.Close()
		ada = c.nodes[2].enter("ada", "room", 2, bensID)
		moved := time.Now()
		for range 1000 {
			if time.Sleep(time.Millisecond); ada.view() == "ada{}" {
				t.Fatal("the mover was shown a room without the others")
			}
			if time.Since(moved) >= moment {
				ada.seesAfter(0, "ada{} ben{}")
			}
		}
	})
}

func TestAClientThatMovesLearnsWhoHasLeftMeanwhile(t *testing.T) {
	simulate(t, 2, func(c *cluster) {
		c.nodes[0].enter("ada", "room", 2, bensID).seesAfter(linger+sweepGap+moment, "ada{}")
		c.nodes[0].enter("cy", "room", 2, bensID).seesAfter(moment, "ada{} cy{}")
	})
}
