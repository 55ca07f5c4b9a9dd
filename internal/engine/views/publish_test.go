package views

import (
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
)

// retainProbe notes whether anybody retains a set when its view tells of a new state, which is partway through publish.
type retainProbe struct {
	Subscriber
	set      rows.Set
	retained bool
}

func (p *retainProbe) StateChanged() {
	defer func() { p.retained = recover() == nil }()
	p.set.Retain().Release()
}

func TestFormerMentionsAreRetainedUntilTheyHaveBeenCompared(t *testing.T) {
	f := newFixture(t)
	f.commit(f.post(1, 1), f.post(2, 2))
	r, lender := f.board(1), f.board(2)
	f.work()
	r.newest.Mentions = lender.newest.Rows.Retain() // any set will do that has no other reference
	f.commit(f.move(2, 3))
	f.work()
	lender.outdate()
	probe := &retainProbe{Subscriber: r, set: r.newest.Mentions}
	r.subscribers()[0].Subscriber = probe

	s := step{view: r.View, tick: f.ticks.latest()}
	s.out.Rows, s.out.Fact = r.newest.Rows, compile.Something
	s.publish()
	r.subscribers()[0].Subscriber = r
	f.expect("the former mentions are retained", probe.retained, true)
}
