package tail

import "testing"

func TestALargeTransactionThatIsSpilledWithItsSavepointsGetsNoMoreMemory(t *testing.T) {
	const memory = 64 << 20
	var w spillWatch
	for i, look := range []struct {
		spilled
		heard  int64
		futile bool
	}{
		{spilled{0, 0}, 1, false},
		{spilled{10000, 1 << 20}, 1, false},
		{spilled{30000, 3 << 20}, 1, false},
		{spilled{50001, memory}, 1, false},
		{spilled{50001, memory}, 5, false},
		{spilled{50011, memory + 1000}, 6, false}, // and from here on, one savepoint at a time
		{spilled{50021, memory + 2000}, 7, true},
	} {
		if w.futile(look.spilled, look.heard, int64(i+1), memory) != look.futile {
			t.Errorf("look %d did not find futile=%t", i+1, look.futile)
		}
	}
}
