package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// compileFor runs a pacer's line on a clock of its own, with each user asking again as soon as it has been served. It
// returns the share of a core that they got.
func compileFor(p *pacer, start time.Time, length time.Duration, users int) float64 {
	const piece = 2 * time.Millisecond
	for user := range users {
		p.line = append(p.line, &place{fmt.Sprint(user), make(chan struct{})})
	}
	var spent time.Duration
	for now := start; now.Before(start.Add(length)); p.running = nil {
		now = now.Add(p.call(now))
		if p.running != nil {
			now, spent = now.Add(piece), spent+piece
			p.bill(now, p.running.user, piece)
			p.line = append(p.line, &place{p.running.user, make(chan struct{})})
		}
	}
	return float64(spent) / float64(length)
}

func TestUsersWhoCompileMuchShareALittleOfACore(t *testing.T) {
	for users, most := range map[int]float64{1: 0.13, 200: 0.24} {
		p, start := new(pacer), time.Unix(1, 0)
		if got := compileFor(p, start, time.Minute, users); got > most || got < most/2 {
			t.Errorf("%d users got %.3f cores", users, got)
		}
		p.bill(start.Add(time.Hour), "modest", 0)
		if len(p.paid) != 1 {
			t.Errorf("%d users are remembered", len(p.paid))
		}
	}
}

func TestWhoeverOwesLeastCompilesFirst(t *testing.T) {
	p, now := new(pacer), time.Unix(1, 0)
	for _, user := range []struct {
		name  string
		spent time.Duration
	}{{"greedy", time.Second}, {"heavy", 2 * userBurst / userShare}, {"modest", time.Millisecond}} {
		p.bill(now, user.name, user.spent)
		p.line = append(p.line, &place{user.name, make(chan struct{})})
	}
	var order []string
	for ; len(p.line) > 0; p.running = nil {
		if rest := p.call(now); rest > 0 {
			now, order = now.Add(rest), append(order, "rest")
		} else {
			order = append(order, p.running.user)
		}
	}
	if want := []string{"modest", "rest", "heavy", "greedy"}; !slices.Equal(order, want) {
		t.Errorf("the order was %v", order)
	}
}

func TestOneCompilesAtATimeAndOneWhoLeavesHoldsUpNobody(t *testing.T) {
	p := new(pacer)
	first, gone, last := p.enter("a"), p.enter("b"), p.enter("c")
	p.leave(gone)
	if !closed(first.called) || closed(last.called) {
		t.Fatal("only the first should have been called")
	}
	p.leave(first)
	if !closed(last.called) || closed(gone.called) {
		t.Error("the last should have been called next")
	}
}
