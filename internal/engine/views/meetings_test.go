package views

import "testing"

func TestAViewKeepsAFewOldResultsWhileItsSubscriberIsPaused(t *testing.T) {
	const commits, mostMeetings = 100, 7
	f := newFixture(t)
	_, quick := f.board(1), f.board(2)
	f.work()
	f.commit(f.post(0, 1))
	stuck, rows := f.queue.Next(), map[int64]int{}
	quick.paused = true
	for id := range commits {
		at := f.commit(f.post(1+id, 2))
		f.work()
		rows[at] = quick.rowsAt(at)
		f.queue.Now += keepResults / 20
	}
	f.queue.Now += keepResults
	f.commit()
	span, known := f.Span(0), 0
	span.Narrow(quick.View)
	for at, want := range rows {
		if span.Has(at) {
			known++
			f.expect("its rows at a tick that it still claims", quick.rowsAt(at), want)
		}
	}
	f.expect("whether it has kept some results, and only few", []bool{known > 3, len(quick.older()) <= mostMeetings}, []bool{true, true})

	quick.paused = false
	f.queue.Now += keepResults
	f.commit()
	f.expect("its older results once nobody waits", len(quick.older()), 0)
	f.finish(stuck)
}
