package link

import (
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

var rest = &protocol.Beat{Idle: true, RestMS: 9000}

// restingRig has a spare that watches its node, and has just been told that the socket rests.
func restingRig(t *testing.T, addrs ...string) *rig {
	r := newRig(t, addrs...)
	r.connected(r.last.Socket)
	r.say(&protocol.Welcome{BeatMS: 3000, QuickBeatMS: 1400, Node: "mine"})
	r.MarkLive(r.now)
	if e := r.say(&protocol.Invite{}); host(e.DialSpare) == host(r.Addr()) || r.Query(true) != "watch=mine" {
		t.Fatalf("beside %s it dialed %s?%s", r.Addr(), e.DialSpare, r.Query(true))
	}
	if e := r.connected(r.last.Spare); !e.SendToken || e.Prepare {
		t.Fatalf("once connected: %+v", e)
	}
	r.wantSent(r.spareSays(&protocol.Watching{Node: "other", BeatMS: 24_000}), &protocol.Watched{By: "other"})
	r.say(rest)
	return r
}

func (r *rig) wantSent(e Effects, want protocol.Message) {
	r.t.Helper()
	if !reflect.DeepEqual(e.Send, want) {
		r.t.Fatalf("it sent %#v, want %#v", e.Send, want)
	}
}

func (r *rig) wantHelloOn(spare uint64) {
	r.t.Helper()
	if e := r.last; e.Socket != spare || !e.SendHello || e.Hangup == nil || e.Dial != "" {
		r.t.Fatalf("with the spare %d: %+v", spare, e)
	}
}

func pings(e Effects) bool { return e.SendSpare != nil }

func TestAnAlarmMovesAClientOnlyIfItsNodeDoesNotAnswer(t *testing.T) {
	r := restingRig(t, "a:1", "a:2", "b:1", "b:2")
	present, spare := r.last.Socket, r.last.Spare
	if r.wantSent(r.spareSays(&protocol.Alarm{}), &protocol.Ping{}); !pings(r.last) {
		t.Fatalf("at the alarm: %+v", r.last)
	}
	r.say(rest)
	if e := r.spareSays(&protocol.Ready{}); e != (Effects{Socket: present, Spare: spare}) {
		t.Fatalf("after a false alarm: %+v", e)
	}
	before := r.Dialed()
	r.spareSays(&protocol.Alarm{})
	r.spareSays(&protocol.Ready{})
	if r.wantHelloOn(spare); !errors.Is(r.last.Hangup, ErrSilent) || before != 1 || r.Dialed() != 2 {
		t.Errorf("the reason was %v, with %d sockets and then %d", r.last.Hangup, before, r.Dialed())
	}
}

func TestASocketRestsThroughPatchesUntilTheClientIsUsed(t *testing.T) {
	r := restingRig(t, "a", "b")
	if r.Heard(r.now, r.last.Socket); r.Deadline(true).Sub(r.now) != 14400*time.Millisecond {
		t.Errorf("after a patch it would wait for %v", r.Deadline(true).Sub(r.now))
	}
	r.now = r.now.Add(5 * time.Second)
	r.Sent(r.now)
	if wait := r.until(pings); wait != 2*time.Second || r.last.DialSpare != "" {
		t.Errorf("%v after it sent something: %+v", wait, r.last)
	}
	spare := r.last.Spare
	r.spareSays(&protocol.Ready{})
	r.wantHelloOn(spare)
}

func TestAClientWhoseOwnNetworkStallsKeepsBothSockets(t *testing.T) {
	r := restingRig(t, "a", "b")
	r.Sent(r.now)
	r.until(pings)
	before := Effects{Socket: r.last.Socket, Spare: r.last.Spare}
	r.now = r.now.Add(2 * time.Second)
	r.Tick(r.now, true)
	if r.say(&protocol.Beat{}); r.spareSays(&protocol.Ready{}) != before {
		t.Errorf("got %+v", r.last)
	}
}

func TestABrokenSocketGivesWayToItsSpareWhichMayBeDeadToo(t *testing.T) {
	r := restingRig(t, "a", "b", "c")
	spare := r.last.Spare
	r.Disconnected(r.now, r.last.Socket, io.EOF)
	r.last = r.Take()
	r.wantHelloOn(spare)
	if wait := r.until(dialsSpare); wait != 2*time.Second {
		t.Errorf("a spare that did not answer was raced after %v", wait)
	}
}

func TestAClientThatLosesItsSpareStillLeavesASilentNodeInTime(t *testing.T) {
	r := restingRig(t, "a", "b", "c")
	r.Disconnected(r.now, r.last.Spare, io.EOF)
	told := r.until(func(e Effects) bool { return e.Send != nil })
	r.wantSent(r.last, &protocol.Watched{})
	if raced := told + r.until(dialsSpare); raced > 4800*time.Millisecond || r.Query(true) != "spare=mine" {
		t.Errorf("after %v it dialed with %q", raced, r.Query(true))
	}
}

func TestANodeHearsOfALostSpareOnlyIfItCountsOnIt(t *testing.T) {
	r := restingRig(t, "a", "b")
	r.Disconnected(r.now, r.last.Spare, io.EOF)
	r.say(&protocol.Beat{Idle: true, RestMS: 3000})
	if wait := r.Deadline(true).Sub(r.now); wait != 4800*time.Millisecond {
		t.Errorf("beside a node that knows, it has something to do after %v", wait)
	}
	r.say(rest)
	if wait := r.until(func(e Effects) bool { return e.Send != nil }); wait != 0 {
		t.Errorf("it took a long rest for %v", wait)
	}
	r.wantSent(r.last, &protocol.Watched{})
}

func TestASpareThatIsRefusedIsNotDialedAgainUninvited(t *testing.T) {
	r := restingRig(t, "a", "b", "c")
	first := r.say(&protocol.Invite{})
	r.Disconnected(r.now, first.Spare, io.EOF)
	if r.until(func(Effects) bool { return true }); r.last.Spare != 0 {
		t.Fatalf("after the refusal: %+v", r.last)
	}
	r.wantSent(r.last, &protocol.Watched{})
	if again := r.say(&protocol.Invite{}); again.DialSpare == first.DialSpare || again.DialSpare == r.Addr() {
		t.Errorf("it dialed %s and then %s, beside %s", first.DialSpare, again.DialSpare, r.Addr())
	}
}

func TestAHandOverUsesTheSpareUnlessAnotherNodeIsMeant(t *testing.T) {
	r := restingRig(t, "a", "b", "c")
	spare := r.last.Spare
	if e := r.say(&protocol.Move{Try: r.Addrs()[2], Spare: true}); !e.Prepare || e.Spare != spare {
		t.Fatalf("asked to go anywhere: %+v", e)
	}
	if e := r.spareSays(&protocol.Prepared{}); e != (Effects{Socket: spare, SendHello: true}) || !r.Online() {
		t.Fatalf("once prepared: %+v", e)
	}
	r = restingRig(t, "a", "b", "c")
	if e := r.say(&protocol.Move{Try: r.Addrs()[2]}); e.DialSpare != r.Addrs()[2] || r.Query(true) != "spare" {
		t.Errorf("asked to go to %s: %+v", r.Addrs()[2], e)
	}
}

// All clients hear of a new epoch at once, and must not all come back at once.
func TestASpareDoesNotCutABackOffShort(t *testing.T) {
	r := restingRig(t, "a", "b")
	if e := r.say(protocol.Errorf(protocol.NewEpoch, "")); e.Socket != 0 || e.Spare != 0 {
		t.Errorf("got %+v", e)
	}
}
