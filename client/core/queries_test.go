package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func (h *harness) refuseForLoad(id uint32) {
	state := protocol.QueryState{ID: id, State: protocol.Refused, Code: protocol.Overloaded, Message: "it waited 5s"}
	h.patch(protocol.Patch{Queries: []protocol.QueryState{state}}, nil)
}

// retried lets time pass, with beats, until the client opens a query, and returns its id and how long that took.
func (h *harness) retried() (id uint32, waited time.Duration) {
	h.t.Helper()
	for len(h.last.Send) == 0 {
		if waited += time.Millisecond; waited > time.Minute {
			return 0, waited
		}
		h.now = h.now.Add(time.Millisecond)
		h.say(&protocol.Beat{})
	}
	return h.last.Send[0].(*protocol.Open).Queries[0].ID, waited
}

func TestAnOverloadedQueryIsTriedAgainUnderNewIDsWithBackOff(t *testing.T) {
	h := liveHarness(t)
	h.queries.retryRefused = true
	id := uint32(1)
	for delay := firstRetryDelay; delay < 4*maxRetryDelay; delay *= 2 {
		h.refuseForLoad(id)
		h.shows(1, "partial 1:a 2:b")
		next, waited := h.retried()
		if most := min(delay, maxRetryDelay); next <= id || waited < most/2 || waited > most+time.Millisecond {
			t.Fatalf("id %d was followed by %d after %v, want a new one after up to %v", id, next, waited, most)
		}
		if reason := h.results[1].Reason; reason == nil || reason.Message != "it waited 5s" {
			t.Fatalf("the app sees the reason %v while the query is tried again", reason)
		}
		id = next
	}
	h.patch(protocol.Patch{Queries: complete(1)}, nil) // the node's word on an id that is no longer in use
	h.shows(1, "partial 1:a 2:b")
	h.patch(protocol.Patch{Queries: complete(id)}, nil)
	if h.shows(1, "complete 1:a 2:b"); h.results[1].Reason != nil {
		t.Errorf("a complete query has the reason %v", h.results[1].Reason)
	}
	h.Close(1)
	h.take()
	h.sent(fmt.Sprintf(`{"type":"close","ids":[%d]}`, id))
}

func TestAWaitingQueryIsLeftOutOfAHelloAndEndsWhenClosed(t *testing.T) {
	h := liveHarness(t)
	h.queries.retryRefused = true
	other := h.open(allNotes)
	h.queries.open[1].retries, h.queries.open[other].retries = 99, 99 // so that they wait longer than a reconnect takes
	h.refuseForLoad(1)
	h.refuseForLoad(other)
	if hello := h.reconnect(); len(hello.Queries) > 0 {
		t.Errorf("the hello has %v", hello.Queries)
	}
	h.patch(protocol.Patch{First: true}, nil)
	h.Close(other)
	h.take()
	h.sent("")
	id, _ := h.retried()
	if h.patch(protocol.Patch{Queries: complete(id)}, nil); id != other+1 {
		t.Errorf("the query was tried again as %d", id)
	}
	h.shows(1, "complete 1:a 2:b")
	if id, _ := h.retried(); id != 0 {
		t.Errorf("the closed query was tried again, as %d", id)
	}
}

func TestQueriesFarOverTheBudgetAreRefusedAlone(t *testing.T) {
	h := newHarness(t)
	for range 2*protocol.MaxUnanswered + 1 {
		if _, err := h.Open([]byte(allNotes), nil); err != nil {
			t.Fatal(err)
		}
	}
	sent := h.connect().Queries
	for i, want := range []int{protocol.MaxUnanswered, protocol.MaxUnanswered, 1} {
		if len(sent) != want {
			t.Fatalf("%d queries were sent at once, want %d", len(sent), want)
		}
		p := protocol.Patch{First: i == 0, Reset: i == 0}
		for _, q := range sent {
			p.Queries = append(p.Queries, protocol.QueryState{ID: q.ID, State: protocol.Refused, Code: protocol.OverBudget})
		}
		sent = nil
		for _, m := range h.patch(p, nil).Send {
			sent = append(sent, m.(*protocol.Open).Queries...)
		}
	}
	if len(sent) > 0 {
		t.Errorf("%d queries were sent again", len(sent))
	}
}

func TestARefusalOfAnyKindStaysShownUntilARetryIsAnswered(t *testing.T) {
	for code, longest := range map[protocol.Code]time.Duration{
		protocol.BadQuery: 10 * time.Second, protocol.Undeclared: 10 * time.Second, protocol.Internal: 10 * time.Second,
		protocol.OverBudget: 30 * time.Second,
	} {
		h := liveHarness(t)
		h.queries.retryRefused = true
		id, waited := uint32(1), time.Duration(0)
		for range 8 {
			h.patch(protocol.Patch{Queries: []protocol.QueryState{{ID: id, State: protocol.Refused, Code: code}}}, nil)
			if id, waited = h.retried(); h.results[1].State != Refused || h.results[1].Reason.Code != code {
				t.Fatalf("%s: the app sees %v during a retry", code, h.results[1])
			}
		}
		if waited < longest/2 || waited > longest+time.Millisecond {
			t.Errorf("%s: the last retry came after %v", code, waited)
		}
		if hello := h.reconnect(); len(hello.Queries) != 1 {
			t.Fatalf("%s: the next node was not asked for the unanswered retry", code)
		}
		if h.patch(protocol.Patch{First: true}, nil); h.results[1].State != Refused {
			t.Fatalf("%s: the app sees %v before the next node has answered", code, h.results[1])
		}
		h.patch(protocol.Patch{Queries: complete(id)}, nil)
		h.shows(1, "complete 1:a 2:b")
	}
}

func TestManyRefusedQueriesAreRetriedAboutTenASecond(t *testing.T) {
	if retries := retriesInAMinute(t, 200, protocol.Undeclared); retries < 200 || retries > 600 {
		t.Errorf("%d retries in a minute", retries)
	}
}

func TestQueriesOverTheirBudgetAreRetriedMoreSlowlyTheMoreThereAre(t *testing.T) {
	if retries := retriesInAMinute(t, 30, protocol.OverBudget); retries < 30 || retries > 3*30 {
		t.Errorf("%d retries in a minute", retries)
	}
}

// retriesInAMinute opens so many queries, and refuses every opening.
func retriesInAMinute(t *testing.T, queries int, code protocol.Code) int {
	h := liveHarness(t)
	h.queries.retryRefused = true
	var refusals []protocol.QueryState
	refuse := func(id uint32) {
		refusals = append(refusals, protocol.QueryState{ID: id, State: protocol.Refused, Code: code})
	}
	for range queries {
		refuse(h.open(allNotes))
	}
	h.take()
	retries := 0
	for range 600 {
		h.now = h.now.Add(100 * time.Millisecond)
		h.patch(protocol.Patch{Queries: refusals}, nil)
		refusals = nil
		for _, message := range h.last.Send {
			for _, q := range message.(*protocol.Open).Queries {
				refuse(q.ID)
				retries++
			}
		}
	}
	return retries
}
