package link

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

var fiveNodes = []string{"a:1", "b:1", "c:1", "d:1", "e:1"}

func dials(e Effects) bool { return e.Dial != "" }

func TestANewClientGoesHomeAtOnce(t *testing.T) {
	r := newRig(t, fiveNodes...)
	home, second := r.Addrs()[3], r.Addrs()[2]
	r.connected(r.last.Socket)
	r.say(&protocol.Place{Piece: "abc", Home: home, Second: second})
	r.say(&protocol.Error{Code: protocol.Draining, Action: protocol.Retry, Try: home})
	if waited := r.until(dials); waited > 0 || r.last.Dial != home || r.Query(false) != "piece=abc" {
		t.Errorf("after %v it dialed %s?%s", waited, r.last.Dial, r.Query(false))
	}
	if !r.Placed() || r.Movable() || r.Brief(false) {
		t.Errorf("placed %v, movable %v, brief %v", r.Placed(), r.Movable(), r.Brief(false))
	}
	if waited := r.until(dialsSpare); waited != slowFirstDial || r.last.DialSpare != second {
		t.Errorf("its home was silent, and after %v it tried %s", waited, r.last.DialSpare)
	}
}

func TestAClientTriesItsSecondNodeAndThenAllTheOthers(t *testing.T) {
	r := liveRig(t, fiveNodes...)
	home, second := r.Addr(), r.Addrs()[3]
	r.say(&protocol.Place{Piece: "abc", Home: home, Second: second})
	if r.Fallback() != second || !strings.HasSuffix(r.Query(true), "piece=cba") {
		t.Fatalf("it falls back on %s?%s", r.Fallback(), r.Query(true))
	}
	var tried []string
	for range 2 + len(fiveNodes) {
		r.Disconnected(r.now, r.last.Socket, io.EOF)
		r.until(dials)
		tried = append(tried, r.last.Dial)
	}
	if tried[0] != home || tried[1] != second || len(slices.Compact(slices.Sorted(slices.Values(tried)))) != len(fiveNodes) {
		t.Errorf("it tried %v", tried)
	}
}

func TestAPlaceLeadsOnlyToTheAppsOwnAddresses(t *testing.T) {
	r := liveRig(t, fiveNodes...)
	next := r.Fallback()
	r.say(&protocol.Place{Piece: "a&b=c", Home: "elsewhere:1", Second: "elsewhere:2"})
	if r.Fallback() != next || r.Query(false) != "" {
		t.Errorf("it falls back on %s?%s", r.Fallback(), r.Query(false))
	}
}

func TestTheNextRunStartsAtHome(t *testing.T) {
	r := liveRig(t, fiveNodes...)
	if r.say(&protocol.Place{Home: "c:1", Second: "d:1"}); r.Place() != (protocol.Place{}) {
		t.Errorf("a place without a piece is kept, as %+v", r.Place())
	}
	r.say(&protocol.Place{Piece: "abc", Home: "c:1", Second: "d:1"})
	for seed := range uint64(5) {
		next := New(fiveNodes, rand.New(rand.NewPCG(seed, 0)), time.Time{})
		if next.StartIn(r.Place()); next.Addr() != "c:1" || next.Fallback() != "d:1" || !next.Placed() {
			t.Errorf("it starts at %s, and falls back on %s", next.Addr(), next.Fallback())
		}
	}
}

func TestSparesTryEveryOtherNodeWhicheverIsTheSecond(t *testing.T) {
	for second := 1; second < len(fiveNodes); second++ {
		r := liveRig(t, fiveNodes...)
		r.say(&protocol.Place{Home: r.Addr(), Second: r.Addrs()[second]})
		tried := map[string]bool{r.Addr(): true}
		for range len(fiveNodes) - 1 {
			r.until(dialsSpare)
			tried[r.last.DialSpare] = true
			r.Disconnected(r.now, r.last.Spare, io.EOF)
		}
		if len(tried) != len(fiveNodes) {
			t.Errorf("with %s as its second node, it tried %v", r.Addrs()[second], tried)
		}
	}
}

func TestAClientReturnsToANodeThatItHasLeftOnlyAfterAllOthers(t *testing.T) {
	r := liveRig(t, "a:1", "a:2", "a:3")
	r.say(&protocol.Place{Home: r.Addr(), Second: r.Addrs()[2]})
	for _, want := range []int{2, 1, 2} {
		r.Leave(r.now, io.EOF)
		if r.until(dials); r.last.Dial != r.Addrs()[want] {
			t.Fatalf("it dialed %s, and not %s", r.last.Dial, r.Addrs()[want])
		}
	}
}
