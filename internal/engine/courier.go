package engine

import (
	"slices"

	"github.com/levada-sync/levada/internal/engine/hub"
	"github.com/levada-sync/levada/internal/engine/sched"
)

// Courier lets a worker write the frames that it has queued, as egress.Courier describes.
type Courier interface {
	Begin()
	Deliver()
}

// noCourier leaves the frames to the sockets' owner.
type noCourier struct{}

func (noCourier) Begin()   {}
func (noCourier) Deliver() {}

// runSlices runs a batch without the lock, and returns the runs that have not stepped aside. Patches that follow each other
// are written together. None waits for a view's step, which may stand still on a page of the copy.
func (r *run) runSlices(batch []*sched.Run, courier Courier) []*sched.Run {
	defer courier.Deliver()
	return slices.DeleteFunc(batch, func(run *sched.Run) bool {
		if _, isGroup := run.Job().(*hub.Group); isGroup {
			courier.Begin()
		} else {
			courier.Deliver()
		}
		return r.stepsAside(run)
	})
}
