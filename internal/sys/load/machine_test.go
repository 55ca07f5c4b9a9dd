package load

import (
	"math"
	"runtime"
	"testing"
)

func TestAMachineIsBusyOnlyIfItStaysSo(t *testing.T) {
	var m Machine
	spend := func(looks int, taken, free float64) float64 {
		for range looks {
			m.note(machineTime{m.last.taken + taken, m.last.free + free})
		}
		return m.Busy()
	}
	if busy := spend(1, 8, 0); busy > 0.25 {
		t.Errorf("one full second reads as %.2f", busy)
	}
	if busy := spend(30, 6, 2); math.Abs(busy-0.75) > 0.01 {
		t.Errorf("six cores of eight read as %.2f", busy)
	}
	if before := m.Busy(); spend(1, -100, 3) != before || spend(1, 0, 0) != before {
		t.Errorf("a look that tells nothing has changed %.2f to %.2f", before, m.Busy())
	}
}

func TestLinuxTellsTheMachinesTime(t *testing.T) {
	if now := readMachine(); (now.taken > 0) != (runtime.GOOS == "linux") {
		t.Errorf("it is %+v", now)
	}
}
