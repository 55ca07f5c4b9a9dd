package apply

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
		ticks := NewProgress()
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

func TestBehindIgnoresSkew(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		now := time.Now()
		c := &clock{start: now}
		c.compare(now.Add(skew), now)
		now = now.Add(time.Minute)
		if age := c.reached(now.Add(skew-3*time.Second), now); age != 3*time.Second {
			t.Errorf("skew %v: a commit of 3 s ago is %v old", skew, age)
		}
		if behind := c.behind(now.Add(time.Second)); behind != 4*time.Second {
			t.Errorf("skew %v: a second later the copy is %v behind", skew, behind)
		}
		c.reached(now.Add(skew+time.Hour), now) // Postgres's clock was put forward
		if behind := c.behind(now.Add(time.Second)); behind != time.Second {
			t.Errorf("skew %v: a second after a step the copy is %v behind", skew, behind)
		}
	}
}
