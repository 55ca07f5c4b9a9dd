package changelog

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestBatchesComeAsOftenAsTheQuickestNodeTakesThem(t *testing.T) {
	var a subscribers
	// gapWith has each process report its presence once in the longest time that it may take.
	gapWith := func(wanted ...time.Duration) time.Duration {
		for _, gap := range wanted {
			var l Log
			l.WantBatchesEvery(gap)
			a.hear(l.presence())
		}
		for range 3 * presenceInterval / 2 / countGap {
			a.estimate(presenceInterval)
		}
		return a.gap().Truncate(time.Millisecond)
	}
	const tailer, idle, busy = 0, 5 * time.Millisecond, 25 * time.Millisecond
	for i, c := range []struct {
		wanted []time.Duration
		gap    time.Duration
	}{
		{[]time.Duration{tailer}, 0},
		{[]time.Duration{busy, tailer, busy}, busy},
		{[]time.Duration{busy, idle, tailer, busy}, idle},
		{[]time.Duration{busy, busy}, busy}, // the idle one has gone
		{[]time.Duration{time.Hour}, mostBatchGap},
		{nil, 0},
	} {
		if got := gapWith(c.wanted...); got != c.gap {
			t.Errorf("%d: for %v, batches are %v apart", i, c.wanted, got)
		}
	}
}

func TestTheSlotsReaderIsToldHowOftenCommitsAreWanted(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		var paced atomic.Int64
		pace := func(gap time.Duration) { paced.Store(int64(gap)) }
		s := startScript(t, l, "e", 0, 0, func(r *tenure) { r.pace = pace })
		for i, wanted := range []time.Duration{25 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
			l.WantBatchesEvery(wanted)
			time.Sleep(5 * presenceInterval)
			s.send(commit(uint64(i+1), 10))
			await(t, "the pace", func() bool { return paced.Load() == int64(wanted) })
		}
	})
}
