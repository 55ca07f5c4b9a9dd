package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/store"
)

// A logical subscriber commits with the times of another server.
func TestBehindIgnoresTheTimesOfAReplicationOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag, gap = 3 * time.Second, 100 * time.Millisecond
		ticks := &ticker{Follower: &Follower{}}
		ticks.clock.start = time.Now()
		ticks.clock.compare(time.Now(), time.Now())
		for _, off := range []time.Duration{0, -72 * time.Hour, 72 * time.Hour, 0} {
			time.Sleep(time.Minute)
			beat := time.Now().Add(-lag)
			ticks.reached(store.Tick{Time: beat, Heartbeat: beat})
			if behind := ticks.Behind(); behind != lag {
				t.Errorf("before a commit that is %v off, a heartbeat leaves the copy %v behind", off, behind)
			}
			time.Sleep(gap)
			commit := beat.Add(gap + off)
			age := ticks.Age(commit)
			ticks.reached(store.Tick{Time: commit})
			if behind := ticks.Behind(); behind != age || age > lag+gap || off == 0 && age != lag {
				t.Errorf("a commit that is %v off is %v old, and leaves the copy %v behind", off, age, behind)
			}
		}
	})
}
