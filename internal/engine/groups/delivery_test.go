package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
)

// BenchmarkDelivery times a change from its view's result to the encoded patches, for clients whose state is not in the
// processor's cache. Each has twenty queries, and shares its board with a hundredth of the others, or with all.
func BenchmarkDelivery(b *testing.B) {
	const people, projects, own = 10_000, 100, 18
	n := loadedNode(b, projects+1)
	n.notices(people * own)
	n.insert("member", 2*people, func(i int) []int { return []int{i % 2 * (1 + i/2%projects), i / 2} })
	for person := range people {
		a := watcher(person)
		for i := range own {
			a.ask(notice, person*own+i)
		}
		a.ask(board, 0)
		a.ask(board, 1+person%projects)
		n.Join(a.Arrival)
		n.wait(0)
	}
	n.wait(time.Minute)
	other, commits := make([]byte, 256<<20), 0
	for name, changed := range map[string][2]int{"hot": {0, 1}, "boards": {1, projects}} {
		b.Run(name, func(b *testing.B) {
			var locked, free time.Duration
			patches := n.Stats.Patches
			for b.Loop() {
				commits++
				n.advance(n.ops(row.Update, "task", changed[1], func(i int) []int {
					return []int{(changed[0] + i) * tasksInProject, changed[0] + i, commits}
				})...)
				for i := 0; i < len(other); i += 64 {
					other[i]++
				}
				l, f := n.workInBatches()
				locked, free = locked+l, free+f
				n.wait(time.Second)
			}
			sent := float64(n.Stats.Patches - patches)
			b.ReportMetric(float64(locked)/sent, "locked-ns/patch")
			b.ReportMetric(float64(free)/sent, "free-ns/patch")
		})
	}
}

// workInBatches does what a worker does, and returns the time that it would have held the lock, and the rest.
func (n *node) workInBatches() (locked, free time.Duration) {
	for batch := make([]*sched.Fiber, 0, 8); !n.Queue().Idle(); batch = batch[:0] {
		began := time.Now()
		for n.Poll(); len(batch) < cap(batch) && !n.Queue().Idle(); {
			if fiber := n.Next(); fiber != nil {
				batch = append(batch, fiber)
			}
		}
		unlocked := time.Now()
		for _, fiber := range batch {
			fiber.Slice()
		}
		ran := time.Since(unlocked)
		for _, fiber := range batch {
			n.End(fiber)
		}
		locked, free = locked+time.Since(began)-ran, free+ran
	}
	return locked, free
}
