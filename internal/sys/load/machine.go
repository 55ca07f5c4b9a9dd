package load

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// A burst fills any machine for a moment, so its load is a mean of about machineLooks looks.
const machineLookEvery, machineLooks = time.Second, 5

// Machine measures the cores that the process may run on, whoever uses them: other nodes, the kernel's networking, or the
// host of a virtual machine. The zero Machine reads as idle. One goroutine calls Run, and any may read.
type Machine struct {
	busy atomic.Uint64 // the bits of a float64
	last machineTime
}

// machineTime is the seconds that some cores have had since the machine started.
type machineTime struct{ taken, free float64 }

// Busy returns the share of those cores that has been taken lately, from 0 to 1.
func (m *Machine) Busy() float64 { return math.Float64frombits(m.busy.Load()) }

// Run measures until the context ends.
func (m *Machine) Run(ctx context.Context) {
	for m.last = readMachine(); clock.Sleep(ctx, machineLookEvery); {
		m.note(readMachine())
	}
}

// note passes over a look whose times have gone back, as they do when the process is given other cores.
func (m *Machine) note(now machineTime) {
	taken, free := now.taken-m.last.taken, now.free-m.last.free
	if m.last = now; taken >= 0 && free >= 0 && taken+free > 0 {
		busy := m.Busy()
		m.busy.Store(math.Float64bits(busy + (taken/(taken+free)-busy)/machineLooks))
	}
}
