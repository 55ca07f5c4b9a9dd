package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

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
		"dial":    func(h *harness) { h.until(dials) },
		"hello":   func(h *harness) { h.until(dials); h.Connected(h.now, h.last.Socket) },
		"welcome": func(h *harness) { h.connect() },
		"live":    func(h *harness) { h.connect(); h.patch(protocol.Patch{First: true, Reset: true}, nil) },
	} {
		h := newHarness(t, "b")
		reach(h)
		had := h.Status().Addr
		if wait := h.until(hangsUp); !errors.Is(h.last.Hangup, ErrSilent) || wait < beat {
			t.Fatalf("%s: %v after %v", name, h.last.Hangup, wait)
		} else if wait += h.until(dials); wait > 5*time.Second || h.last.Dial == had {
			t.Fatalf("%s: after %v it tried %s, and it had %s", name, wait, h.last.Dial, had)
		}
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
		"moved, group, held":   {"unavailable", "overloaded", "draining", "behind", "new_epoch", "internal"},
		"group, held":          {protocol.Slow, protocol.WriteGap},
		"group":                {protocol.BadResume},
		"held":                 {protocol.LedgerBehind, protocol.ClientExpired},
		"token, group, held":   {protocol.TokenExpired},
		"stopped, group, held": {"bad_message", "too_large", "unauthorized", "wrong_user", "replaced", "old_protocol"},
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

// behind runs a minute of beats and probes, and returns where the client moved.
func behind(t *testing.T, mine, theirs func(elapsed time.Duration) int64) (moved bool, probes int) {
	h := liveHarness(t, "b")
	had, start := h.Status().Addr, h.now
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 100 * time.Millisecond {
		h.now = start.Add(elapsed)
		h.Tick(h.now)
		if addr := h.take().Probe; addr != "" {
			probes++
			h.Probed(h.now, addr, protocol.Readiness{Ready: true, BehindMS: theirs(elapsed)})
		}
		if ms := mine(elapsed); elapsed%beat != 0 {
			continue
		} else if ms == 0 { // a node that is current and busy sends patches, and no beats
			h.patch(protocol.Patch{}, nil)
		} else if h.say(&protocol.Beat{BehindMS: ms}).Hangup != nil {
			h.until(dials)
			return h.last.Dial != had, probes
		}
	}
	return false, probes
}

func TestClientMovesOnlyToAFresherNode(t *testing.T) {
	always := func(ms int64) func(time.Duration) int64 { return func(time.Duration) int64 { return ms } }
	if moved, _ := behind(t, always(4000), always(100)); !moved {
		t.Error("it stayed with a node that is behind")
	}
	if moved, probes := behind(t, always(4000), always(2500)); moved || probes < 10 {
		t.Errorf("with a rival hardly fresher: moved %v, %d probes", moved, probes)
	}
	if _, probes := behind(t, always(1500), always(0)); probes > 0 {
		t.Error("it looks around though its node is fresh")
	}
	for end := 4 * time.Second; end < 30*time.Second; end += 300 * time.Millisecond {
		stall := func(elapsed time.Duration) int64 {
			if elapsed > end {
				return 0
			}
			return elapsed.Milliseconds()
		}
		if moved, _ := behind(t, stall, stall); moved {
			t.Fatalf("it moved because of a stall of Postgres that ended after %v", end)
		}
		twice := func(elapsed time.Duration) int64 { return (elapsed % end).Milliseconds() }
		if moved, _ := behind(t, twice, twice); moved {
			t.Fatalf("it moved because of stalls of %v, one after another", end)
		}
		sooner := func(elapsed time.Duration) int64 { return stall(elapsed + 900*time.Millisecond) }
		if moved, _ := behind(t, stall, sooner); moved {
			t.Fatalf("it moved because another node recovered a little sooner from a stall of %v", end)
		}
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

func TestAFirstDialIsGivenUpForANodeThatAnswersSooner(t *testing.T) {
	for _, connected := range []bool{false, true} {
		h := newHarness(t, "b")
		h.until(dials)
		socket := h.last.Socket
		if wait := h.until(func(e Effects) bool { return e.Probe != "" }); wait != DoubtAfter {
			t.Fatalf("it asked after %v", wait)
		}
		other := h.last.Probe
		if connected {
			h.Connected(h.now, socket)
		}
		h.Probed(h.now, other, protocol.Readiness{Ready: true})
		if hangsUp(h.take()) == connected {
			t.Fatalf("connected %v: %v", connected, h.last.Hangup)
		} else if !connected && (h.until(dials) > firstBackoff || h.last.Dial != other) {
			t.Fatalf("it went to %s", h.last.Dial)
		}
	}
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
