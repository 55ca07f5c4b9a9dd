package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/protocol"
)

const firstBackoff, maxBackoff = 100 * time.Millisecond, 5 * time.Second

func TestReconnectTriesItsNodeFirstAndThenAllOthers(t *testing.T) {
	h := liveHarness(t, "b", "c")
	had, tried := h.Status().Addr, map[string]bool{}
	var longest time.Duration
	for attempt := range 30 {
		h.Disconnected(h.now, h.last.Socket, errBroken)
		h.last = Effects{}
		wait := h.until(dials)
		if attempt == 0 && (h.last.Dial != had || wait > firstBackoff) {
			t.Fatalf("after %v it tried %s, and it had %s", wait, h.last.Dial, had)
		}
		tried[h.last.Dial], longest = true, max(longest, wait)
		if attempt == 2 && len(tried) != 3 {
			t.Fatalf("three attempts went to %v", tried)
		}
	}
	if longest < maxBackoff/2 || longest > maxBackoff {
		t.Fatalf("the longest back-off was %v", longest)
	}
}

func TestSilenceEndsASocketWithinFiveSeconds(t *testing.T) {
	for name, reach := range map[string]func(*harness){
		"hello":   func(h *harness) { h.until(dials); h.Connected(h.now, h.last.Socket) },
		"welcome": func(h *harness) { h.connect() },
		"live":    func(h *harness) { h.connect(); h.patch(protocol.Patch{First: true, Reset: true}, nil) },
	} {
		h := newHarness(t, "b")
		reach(h)
		had := h.Status().Addr
		if wait := h.until(hangsUp); !errors.Is(h.last.Hangup, link.ErrSilent) || wait < beat {
			t.Fatalf("%s: %v after %v", name, h.last.Hangup, wait)
		} else if wait += h.until(func(e Effects) bool { return e.Socket != 0 }); wait > 5*time.Second || h.Status().Addr == had {
			t.Fatalf("%s: after %v it tried %s, and it had %s", name, wait, h.Status().Addr, had)
		}
	}
}

func TestASilentDialIsOvertakenWithinFiveSeconds(t *testing.T) {
	h := newHarness(t, "b")
	h.until(dials)
	had := h.Status().Addr
	wait := h.until(func(e Effects) bool { return e.DialSpare != "" })
	if h.Connected(h.now, h.last.Spare); wait > 5*time.Second || h.Status().Addr == had {
		t.Fatalf("after %v it reached %s, and it had %s", wait, h.Status().Addr, had)
	}
}

func TestSlowFrameIsNotSilence(t *testing.T) {
	h := liveHarness(t)
	for range 10 {
		h.now = h.now.Add(beat)
		h.Receiving(h.now, h.last.Socket)
		if h.take().Hangup != nil {
			t.Fatal(h.last.Hangup)
		}
	}
}

func TestEachErrorGetsItsAction(t *testing.T) {
	for want, codes := range map[string][]protocol.Code{
		"moved, group, held":        {"unavailable", "overloaded", "draining", "behind", "new_epoch", "internal"},
		"group, held":               {protocol.Slow, protocol.WriteGap},
		"group":                     {protocol.BadResume},
		"held":                      {protocol.LedgerBehind, protocol.ClientExpired},
		"token, group, held":        {protocol.TokenExpired},
		"token, moved, group, held": {protocol.Unauthorized},
		"stopped, group, held":      {"bad_message", "too_large", "wrong_user", "replaced", "old_protocol"},
	} {
		for _, code := range codes {
			h := liveHarness(t, "b")
			had, e, start, got := h.Status().Addr, protocol.Errorf(code, "because"), h.now, ""
			e.RetryMS = 700
			if h.say(e).NeedToken {
				got += ", token"
			} else if h.Status().Stopped != nil && h.Deadline().IsZero() {
				got += ", stopped"
				h.Resume(h.now)
			}
			h.SetToken(h.now, jwt(`{"sub": 1}`))
			hello := h.connect()
			for i, is := range []bool{h.Status().Addr != had, hello.Client != "", hello.Content != nil} {
				if is {
					got += []string{", moved", ", group", ", held"}[i]
				}
			}
			if wait := h.now.Sub(start); got != ", "+want || wait < 700*time.Millisecond {
				t.Errorf("%s: got %q after %v, want %q", code, got, wait, want)
			}
		}
	}
}

func TestARefusedClientDialsMoreOftenThanItAsksForTokens(t *testing.T) {
	h, asked := liveHarness(t), 0
	refusal := protocol.Errorf(protocol.Unauthorized, "no")
	refusal.RetryMS = 1000
	for range 40 {
		if h.say(refusal).NeedToken {
			asked++
			h.SetToken(h.now, jwt(`{"sub": 1}`))
		}
		h.connect()
	}
	if asked != 12 || h.Status().Unauthorized == nil {
		t.Errorf("it asked %d times, and tells the app %v", asked, h.Status().Unauthorized)
	}
	if h.say(protocol.Errorf(protocol.Unauthorized, "for good")); h.Status().Stopped == nil {
		t.Error("it goes on after a refusal with no time to retry")
	}
}

func TestTokenIsRefreshedBeforeItExpires(t *testing.T) {
	h := newHarness(t)
	h.SetToken(h.now, jwt(fmt.Sprintf(`{"sub": 1, "exp": %d}`, h.now.Unix()+4)))
	h.connect()
	h.patch(protocol.Patch{First: true, Reset: true}, nil)
	needsToken := func(e Effects) bool { return e.NeedToken }
	wait := h.until(needsToken)
	h.TokenFailed(h.now)
	h.last = Effects{}
	if wait += h.until(needsToken); wait < 2*time.Second || wait >= 4*time.Second {
		t.Fatalf("it asked for the second time after %v", wait)
	}
	h.SetToken(h.now, "next")
	h.take()
	h.sent(`{"type":"token","token":"next"}`)
}

func TestATokenIsExtendedWhileItWaitsForItsPatch(t *testing.T) {
	h := newHarness(t)
	fresh := func(left int64) string {
		token := jwt(fmt.Sprintf(`{"sub": 1, "exp": %d}`, h.now.Unix()+left))
		h.SetToken(h.now, token)
		return `{"type":"token","token":"` + token + `"`
	}
	fresh(10)
	h.until(dials)
	h.Connected(h.now, h.last.Socket)
	h.take()
	second := fresh(20)
	h.take()
	h.sent("")
	h.say(&protocol.Welcome{Client: h.client, Epoch: h.epoch, SchemaID: "s", Schema: []byte(testSchema)})
	h.sent(second + `,"extend":true}`)
	h.take()
	h.sent("")
	h.patch(protocol.Patch{First: true, Reset: true}, nil)
	h.sent(second + "}")
	third := fresh(30)
	h.take()
	h.sent(third + `,"extend":true}`)
	h.patch(protocol.Patch{Claims: true}, nil)
	h.sent(third + "}")
}

func TestClaimsChangeWithThePatchThatFollowsThem(t *testing.T) {
	h := liveHarness(t)
	id := h.open(`{"from": "note", "where": ["id", "=", {"auth": "note"}]}`)
	h.take()
	h.SetToken(h.now, jwt(`{"sub": 1, "note": 1}`))
	h.take()
	h.SetToken(h.now, jwt(`{"sub": 1, "note": 2}`))
	h.patch(protocol.Patch{Queries: complete(id)}, nil)
	h.sent("")
	h.shows(id, "complete")
	if sent := h.patch(protocol.Patch{Claims: true}, nil).Send; len(sent) != 1 {
		t.Fatal("the second token was not sent once the first was answered")
	}
	h.shows(id, "complete 1:a")
	h.patch(protocol.Patch{Claims: true}, nil)
	h.shows(id, "complete 2:b")
}

func TestAHandOverShowsNoGapAndLosesNoQueryOrWrite(t *testing.T) {
	h := liveHarness(t, "b")
	old := h.last.Socket
	spare := h.say(&protocol.Move{}).Spare
	h.Connected(h.now, spare)
	if prepare := h.take().SendSpare.(*protocol.Prepare); len(prepare.Queries) != 1 || prepare.Held != nil {
		t.Fatalf("it prepared with %+v", prepare)
	}

	// The old socket works as ever meanwhile.
	h.patch(protocol.Patch{}, map[int64]string{3: "c"})
	later := h.open(`{"from": "note", "limit": 1}`)
	if h.write(`{"delete": "note", "row": {"id": 1}}`); len(h.last.Send) != 2 || h.last.Socket != old {
		t.Fatalf("socket %d was sent %v", h.last.Socket, h.last.Send)
	}
	late := h.frame(protocol.Patch{}, nil).Append(nil)

	h.Receive(h.now, spare, []byte(`{"type":"prepared"}`), false)
	hello := h.take().Send[0].(*protocol.Hello)
	if h.last.Socket != spare || h.last.Spare != 0 || h.last.Hangup != nil || !h.Status().Live ||
		hello.Position != h.Status().Position || len(hello.Queries) != 2 {
		t.Fatalf("with %+v and %+v, it said %+v", h.last, h.Status(), hello)
	}
	if h.Receive(h.now, old, late, true); len(h.take().Applied) > 0 {
		t.Fatal("it applied a patch from the socket that it had left")
	}
	h.say(&protocol.Welcome{Client: h.client, Epoch: h.epoch, SchemaID: "s"})
	h.shows(1, "complete 2:b 3:c")
	h.patch(protocol.Patch{First: true, Queries: append(complete(1), complete(later)...)}, nil)
	h.sent("write 1 settled 0")
}

func TestAClientCanBeSteeredOnlyOnceOnItsWay(t *testing.T) {
	if newHarness(t).connect().Movable {
		t.Error("a client with one address may be sent on")
	}
	h := newHarness(t, "b")
	if !h.connect().Movable {
		t.Error("a client with two may not")
	}
	reason := protocol.Errorf(protocol.Draining, "go on")
	reason.Try = "not listed"
	h.say(reason)
	if h.connect().Movable {
		t.Error("it may be sent on again")
	}
	h.patch(protocol.Patch{First: true, Reset: true}, nil)
	if !h.reconnect().Movable {
		t.Error("having been live, it may not")
	}
}
