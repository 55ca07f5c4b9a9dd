package waits

import (
	"time"

	"github.com/levada-sync/levada/internal/sys/took"
)

// Patches counts where the time goes between a tick and each patch that it causes. The zero Patches is empty.
type Patches struct{ ordinary, burst patchTimes }

type patchTimes struct{ repair, delay, queue, whole took.Histogram }

func (p *Patches) of(burst bool) *patchTimes {
	if burst {
		return &p.burst
	}
	return &p.ordinary
}

// News counts a patch's first change: the time from its tick until a view was repaired, and the pacer's delay after that.
func (p *Patches) News(burst bool, repair, delay time.Duration) {
	p.of(burst).repair.Add(repair)
	p.of(burst).delay.Add(delay)
}

// Begun counts a patch's turn: the time since it fell due, and since the tick of its first change.
func (p *Patches) Begun(burst bool, queue, whole time.Duration) {
	p.of(burst).queue.Add(queue)
	p.of(burst).whole.Add(whole)
}

// Report adds the counters to a node's.
func (p *Patches) Report(stats map[string]int64) {
	for kind, t := range map[string]*patchTimes{"change": &p.ordinary, "burst": &p.burst} {
		t.repair.Report(stats, kind+"_repair")
		t.delay.Report(stats, kind+"_delay")
		t.queue.Report(stats, kind+"_queue")
		t.whole.Report(stats, kind+"_tick_to_patch")
	}
}
