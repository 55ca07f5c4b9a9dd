package egress

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// burstOnALink has a link of 30,000 writes a second carry a burst to 10,000 of 13,333 sockets, beside so many
// other frames a second. It returns when the burst had left, and the longest wait of one of the others.
func burstOnALink(perSecond int, other priority) (burst, longest time.Duration) {
	const sockets, reached, writeTime = 13_333, 10_000, time.Second / 30_000
	o, _ := queueOf(0, prompt)
	o.cfg.Passing = 600 * time.Millisecond
	all := make([]Socket, sockets)
	random, hot, since := rand.New(rand.NewPCG(1, 2)), map[*Socket]bool{}, map[*Socket]time.Duration{}
	for i := range reached {
		hot[&all[i]] = true
		o.push(&all[i], inBurst)
	}
	for made, now := 0, time.Duration(0); now < 3*time.Second; now = time.Since(o.started) {
		for ; made < int(now.Seconds()*float64(perSecond)); made++ {
			s := &all[int(sockets*random.Float64()*random.Float64())*7%sockets] // some are far busier than others
			since[s] = cmp.Or(since[s], now)
			o.push(s, other)
		}
		var batch []*Socket
		if o.waiting() > 0 {
			batch, _ = o.next(nil)
		}
		for _, s := range batch {
			if hot[s] || since[s] != 0 {
				time.Sleep(writeTime)
			}
			if hot[s] {
				burst = now
			}
			longest, since[s], hot[s] = max(longest, now-cmp.Or(since[s], now)), 0, false
		}
		time.Sleep(time.Microsecond)
	}
	return burst, longest
}

func TestABurstAndPromptFramesShareALinkThatIsShort(t *testing.T) {
	for _, rate := range []int{5000, 20_000, 28_000} {
		synctest.Test(t, func(t *testing.T) {
			if burst, longest := burstOnALink(rate, prompt); burst > 600*time.Millisecond || longest > 120*time.Millisecond {
				t.Errorf("beside %d prompt frames a second, the burst took %v, and one of those %v", rate, burst, longest)
			}
		})
	}
}

// The burst's own frames take 333 ms.
func TestABurstGoesBeforeLaterChangesAndTakesThemAlong(t *testing.T) {
	for _, rate := range []int{5000, 20_000, 28_000} {
		synctest.Test(t, func(t *testing.T) {
			if burst, longest := burstOnALink(rate, change); burst > 370*time.Millisecond || longest > 400*time.Millisecond {
				t.Errorf("beside %d changes a second, the burst took %v, and one of those %v", rate, burst, longest)
			}
		})
	}
}

func TestAnAnswerPassesABurstThatAChangeFollowsOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _ := queueOf(10_000, inBurst)
		changed, answered := new(Socket), new(Socket)
		o.push(changed, change)
		o.push(answered, prompt)
		if batch, _ := o.next(nil); batch[0] != answered || slices.Contains(batch, changed) {
			t.Error("want the answer first, and then the burst")
		}
		time.Sleep(o.cfg.Passing / 2)
		if batch, _ := o.next(nil); batch[0] != changed {
			t.Error("the change still waits for the burst")
		}
	})
}
