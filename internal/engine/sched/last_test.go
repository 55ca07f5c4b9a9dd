package sched

import (
	"testing"
	"time"
)

// frame is a job that costs as much as sending a patch.
type frame struct{ Task }

func (f *frame) Start() Step  { return f }
func (f *frame) Run(r *Fiber) { r.Spent(FramePrice) }
func (*frame) Finish(error)   {}

func TestTheLastStepOfBulkWorkHasHalfOfAFullCore(t *testing.T) {
	const burst, cost = 2000, FramePrice + TaskPrice
	for last, want := range map[bool]time.Duration{true: 2 * burst * cost, false: 8 * burst * cost} {
		q := &Queue{Now: time.Hour}
		add := func(class Class) {
			f := &frame{Task{Last: last}}
			f.Job = f
			q.Add(&f.Task, &Client{Account: new(Account)}, class, q.Now)
		}
		for range burst {
			add(Bulk)
		}
		began := q.Now + classes[Bulk].delay
		for ; q.Waiting(Bulk) > 0; q.Now += cost {
			if q.Waiting(Upkeep) == 0 {
				add(Upkeep)
			}
			fiber := q.Next()
			fiber.Slice()
			if q.End(fiber); q.Late() > time.Millisecond {
				t.Fatalf("tasks are %v late", q.Late())
			}
		}
		if took := q.Now - began; took > want || took < want*3/4 {
			t.Errorf("last %v: the burst took %v, and not about %v", last, took, want)
		}
		q.Close()
	}
}
