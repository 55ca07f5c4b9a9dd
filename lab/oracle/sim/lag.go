package sim

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

// pace does all the work that is not starved, with some harm now and then, and lets time pass.
func (w *world) pace(step cases.Step) {
	w.starves = true
	defer func() { w.starves = false }()
	if w.rand.IntN(8) == 0 {
		w.stir()
	}
	for _, s := range w.sockets {
		s.busy = w.Knobs.Busy && s.busy != (w.rand.IntN(4) == 0)
	}
	w.work(w.happened)
	w.pass(time.Duration(step.Pace) * time.Millisecond)
}

// starve may have a slice of a view that has just been taken stand still.
func (n *simNode) starve(fiber *sched.Fiber) {
	if _, ofView := fiber.Job().(*views.View); !ofView || !n.starves || n.Knobs.Starve == 0 || n.rand.IntN(n.Knobs.Starve) > 0 {
		return
	}
	still := time.Duration(300+n.rand.IntN(2200)) * time.Millisecond
	if n.starved[fiber] = n.now + still; still > time.Second {
		n.Counts["slices that stand still for over a second"]++
	}
}
