package link

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// rig plays the owner of a Link, on a clock of its own.
type rig struct {
	*Link
	t    *testing.T
	now  time.Time
	last Effects
}

func newRig(t *testing.T, addrs ...string) *rig {
	r := &rig{t: t, now: time.Unix(1000, 0)}
	r.Link = New(addrs, rand.New(rand.NewPCG(1, 2)), r.now)
	r.until(func(e Effects) bool { return e.Dial != "" })
	return r
}

// liveRig has just had a patch from a node that promises a frame in each second, or each three if the client is idle.
func liveRig(t *testing.T, addrs ...string) *rig {
	r := newRig(t, addrs...)
	r.connected(r.last.Socket)
	r.say(&protocol.Welcome{BeatMS: 3000, QuickBeatMS: 1000})
	r.MarkLive(r.now)
	return r
}

// until lets time pass from deadline to deadline, and returns how much did.
func (r *rig) until(done func(Effects) bool) time.Duration {
	r.t.Helper()
	for start := r.now; r.now.Sub(start) < time.Hour; {
		r.now = r.Deadline(true)
		r.Tick(r.now, true)
		if r.last = r.Take(); done(r.last) {
			return r.now.Sub(start)
		}
	}
	r.t.Fatal("it never happened")
	return 0
}

func dialsSpare(e Effects) bool { return e.DialSpare != "" }

func (r *rig) connected(socket uint64) Effects {
	r.Connected(r.now, socket)
	r.last = r.Take()
	return r.last
}

func (r *rig) say(m protocol.Message) Effects {
	r.Heard(r.now, r.last.Socket)
	r.Receive(r.now, m)
	r.last = r.Take()
	return r.last
}

func (r *rig) spareSays(m protocol.Message) Effects {
	frame, _ := protocol.Marshal(m)
	r.HeardOnSpare(r.now, r.last.Spare, frame)
	r.last = r.Take()
	return r.last
}

func TestASlowFirstDialRacesASecond(t *testing.T) {
	for _, spareWins := range []bool{false, true} {
		r := newRig(t, "a", "b")
		if wait := r.until(dialsSpare); wait != slowFirstDial || r.last.DialSpare == r.Addr() {
			t.Fatalf("after %v it dialed %s beside %s", wait, r.last.DialSpare, r.Addr())
		}
		winner := r.last.Socket
		if spareWins {
			winner = r.last.Spare
		}
		if e := r.connected(winner); e.Socket != winner || e.Spare != 0 || !e.SendHello {
			t.Errorf("after socket %d connected: %+v", winner, e)
		}
	}
}

func TestADialKeepsItsTurnWhileASpareRacesIt(t *testing.T) {
	for _, addrs := range [][]string{{"balancer"}, {"a", "b"}} {
		r := newRig(t, addrs...)
		r.Disconnected(r.now, r.last.Socket, io.EOF)
		r.until(func(e Effects) bool { return e.Dial != "" })
		dial := r.last.Socket
		if wait := r.until(dialsSpare); wait != slowDial || r.last.Socket != dial || r.last.Hangup != nil {
			t.Fatalf("to %v, after %v: %+v", addrs, wait, r.last)
		}
		if wait := slowDial + r.until(func(e Effects) bool { return e.Socket != dial }); wait != protocol.DialTime {
			t.Errorf("a dial to %v was given up after %v", addrs, wait)
		}
	}
}

// The clients of a machine that falls silent reach the others by their spares.
func TestASpareKeepsItsTurnWhenTheSilentSocketIsGivenUp(t *testing.T) {
	r := liveRig(t, "a", "b", "c")
	r.until(dialsSpare)
	spare := r.last.Spare
	if wait := r.until(dialsSpare); wait != slowDial || r.last.Socket != spare {
		t.Fatalf("%v after the spare %d: %+v", wait, spare, r.last)
	}
	if wait := slowDial + r.until(func(e Effects) bool { return e.Socket != spare }); wait != protocol.DialTime {
		t.Errorf("it was given up after %v", wait)
	}
}

func TestAnActiveClientLeavesASilentNodeAfterTwoSeconds(t *testing.T) {
	r := liveRig(t, "a", "b", "c")
	tried := map[string]bool{r.Addr(): true}
	if wait := r.until(dialsSpare); wait != 2*time.Second || r.last.Hangup != nil {
		t.Fatalf("after %v: %+v", wait, r.last)
	}
	tried[r.last.DialSpare] = true
	r.Disconnected(r.now, r.last.Spare, io.EOF)
	r.until(dialsSpare)
	spare := r.last.Spare
	tried[r.last.DialSpare] = true
	if e := r.connected(spare); !errors.Is(e.Hangup, ErrSilent) || e.Socket != spare || !e.SendHello || len(tried) != 3 {
		t.Errorf("having tried %v: %+v", tried, e)
	}
}

func TestANodeThatFallsSilentAmidALongFrameIsLeftAsSoon(t *testing.T) {
	r := liveRig(t, "a", "b")
	r.Heard(r.now, r.last.Socket)
	r.Midway(r.now)
	raced := r.until(dialsSpare)
	if left := raced + r.until(func(e Effects) bool { return e.Hangup != nil }); raced != 2*time.Second || left != 4800*time.Millisecond {
		t.Errorf("a spare is dialed after %v, and the node is left after %v", raced, left)
	}
}

func TestANodeThatSpeaksBeforeTheSpareConnectsKeepsItsClient(t *testing.T) {
	r := liveRig(t, "a", "b")
	r.until(dialsSpare)
	present, spare := r.last.Socket, r.last.Spare
	r.say(&protocol.Beat{})
	if e := r.connected(spare); e != (Effects{Socket: present}) || !r.Online() {
		t.Errorf("got %+v", e)
	}
}

func TestAnIdleClientIsPatientUntilItSendsSomething(t *testing.T) {
	r := liveRig(t, "a", "b")
	r.say(&protocol.Beat{Idle: true})
	if wait := r.Deadline(true).Sub(r.now); wait != 4800*time.Millisecond {
		t.Errorf("it would wait for %v", wait)
	}
	r.now = r.now.Add(time.Second)
	r.Sent(r.now)
	if wait := r.until(dialsSpare); wait != 2*time.Second {
		t.Errorf("having sent something, it waited for %v", wait)
	}
}

func TestAHandOverThatFailsCostsNothing(t *testing.T) {
	r := liveRig(t, "a:1", "b:1", "c:1")
	present := r.last.Socket
	hinted := r.Addrs()[2]
	if e := r.say(&protocol.Move{Try: hinted}); e.DialSpare != hinted || r.say(&protocol.Move{}).DialSpare != "" {
		t.Fatalf("asked twice to go to %s: %+v, and then %+v", hinted, e, r.last)
	}
	if !r.connected(r.last.Spare).Prepare {
		t.Fatal("it did not prepare")
	}
	if e := r.spareSays(protocol.Errorf(protocol.Unauthorized, "no")); e != (Effects{Socket: present}) || !r.Online() {
		t.Fatalf("after a refusal: %+v", e)
	}
	r.connected(r.say(&protocol.Move{}).Spare)
	spare := r.last.Spare
	if e := r.spareSays(&protocol.Prepared{}); e != (Effects{Socket: spare, SendHello: true}) || !r.Online() {
		t.Fatalf("once prepared: %+v", e)
	}
	if r.Disconnected(r.now, spare, io.EOF); r.Take().Hangup == nil || r.Online() {
		t.Error("the app was not told when the new socket broke")
	}
}

func TestDialsAreNotRacedOnceEveryAddressHasBeenSlow(t *testing.T) {
	for _, addrs := range [][]string{{"a"}, {"a", "b", "c"}} {
		r, races := newRig(t, addrs...), 0
		for end := r.now.Add(10 * time.Minute); r.now.Before(end); {
			if r.until(func(Effects) bool { return true }); r.last.DialSpare != "" {
				races++
			}
		}
		if races != len(addrs) {
			t.Errorf("with %d addresses, %d dials were raced", len(addrs), races)
		}
	}
}

func TestASlowNodeIsNotLeftWhileTheNextIsLoading(t *testing.T) {
	r := liveRig(t, "a", "b")
	present, spare := r.last.Socket, r.connected(r.say(&protocol.Move{}).Spare).Spare
	for range 3 {
		for end := r.now.Add(4500 * time.Millisecond); r.now.Before(end); r.now = r.now.Add(50 * time.Millisecond) {
			r.Tick(r.now, true)
		}
		r.spareSays(&protocol.Beat{})
		if e := r.say(&protocol.Beat{}); e != (Effects{Socket: present, Spare: spare}) {
			t.Fatalf("after a late heartbeat: %+v", e)
		}
	}
	if e := r.spareSays(&protocol.Prepared{}); e != (Effects{Socket: spare, SendHello: true}) || !r.Online() {
		t.Errorf("once prepared: %+v", e)
	}
}

func TestASilentNodeIsRacedOnceAHandOverHasFailed(t *testing.T) {
	r := liveRig(t, "a", "b", "c")
	r.say(&protocol.Move{})
	if wait := r.until(dialsSpare); wait > slowDial+spareRetry || !r.Racing() {
		t.Errorf("after %v: %+v", wait, r.last)
	}
}

func TestTheSpareOfAHandOverTakesOverWhenTheOldNodeGoes(t *testing.T) {
	for name, goes := range map[string]func(*rig){
		"closes": func(r *rig) { r.say(protocol.Errorf(protocol.Draining, "time is up")) },
		"breaks": func(r *rig) { r.Disconnected(r.now, r.last.Socket, io.EOF); r.last = r.Take() },
		"dies": func(r *rig) {
			r.now = r.now.Add(time.Second)
			r.spareSays(&protocol.Beat{})
			r.until(func(e Effects) bool { return e.Hangup != nil })
		},
	} {
		r := liveRig(t, "a", "b")
		spare := r.connected(r.say(&protocol.Move{}).Spare).Spare
		if goes(r); r.last.Hangup == nil || r.last.Socket != spare || !r.last.SendHello {
			t.Errorf("when the old node %s: %+v", name, r.last)
		}
	}
}

func TestADialComesWithItsHelloUnlessTheLastFailed(t *testing.T) {
	now := time.Unix(0, 0)
	l := New([]string{"a"}, rand.New(rand.NewPCG(1, 1)), now)
	l.EarlyHello = true
	// connect returns whether the hello was asked for with the dial, and when that was through.
	connect := func() [2]bool {
		now = now.Add(maxBackoff)
		l.Tick(now, true)
		dial := l.Take()
		l.Connected(now, dial.Socket)
		return [2]bool{dial.SendHello, l.Take().SendHello}
	}
	early, late := [2]bool{true, false}, [2]bool{false, true}
	replaced := protocol.Errorf(protocol.Replaced, "")
	if got := connect(); got != early || !l.MustStop(now, replaced) {
		t.Errorf("at first: %v", got)
	}
	l.Leave(now, ErrSilent)
	now = now.Add(maxBackoff)
	l.Tick(now, true)
	l.Disconnected(now, l.Take().Socket, ErrSilent)
	if got := connect(); got != late {
		t.Errorf("after a dial that failed: %v", got)
	}
	if l.MustStop(now, replaced) || !l.MustStop(now.Add(strayFor), replaced) {
		t.Error("the hello of that dial may replace the client, but only for a while")
	}
	l.MarkLive(now)
	l.Leave(now, ErrSilent)
	if got := connect(); got != early {
		t.Errorf("once it was live again: %v", got)
	}
}

func TestAContentIsBriefInAnOutageUntilItHasBeenMistaken(t *testing.T) {
	want := func(r *rig, when string, inHello, asked bool) {
		t.Helper()
		if r.Brief(false) != inHello || r.Brief(true) != asked {
			t.Errorf("%s it is brief in a hello: %v; when asked: %v", when, r.Brief(false), r.Brief(true))
		}
	}
	dial := func(r *rig) { r.until(func(e Effects) bool { return e.Dial != "" }) }
	r := liveRig(t, "a", "b")
	r.Disconnected(r.now, r.last.Socket, io.EOF)
	dial(r)
	want(r, "at the first try", false, true)
	r.Disconnected(r.now, r.last.Socket, io.EOF)
	dial(r)
	want(r, "at the second", true, true)
	r.Mistaken(r.now)
	want(r, "after a mistake", false, false)

	r = liveRig(t, "a", "b")
	r.say(protocol.Errorf(protocol.NewEpoch, ""))
	want(r, "in a new epoch", true, true)

	r = liveRig(t, "a", "b")
	r.connected(r.say(&protocol.Move{}).Spare)
	r.spareSays(&protocol.Prepared{})
	want(r, "in a hand-over", false, false)
}

func TestASilentHostsOtherNodesArePassedOverForAFewDials(t *testing.T) {
	r := liveRig(t, "a:1", "a:2", "a:3", "b:1", "b:2", "b:3")
	dead := host(r.Addr())
	for dial := range shunnedDials + 2 {
		r.until(func(e Effects) bool { return e.Dial+e.DialSpare != "" })
		if to := r.last.Dial + r.last.DialSpare; host(to) == dead {
			if dial < shunnedDials {
				t.Errorf("dial %d went to %s", dial, to)
			}
			return
		}
	}
	t.Error("the host is never tried again")
}

// A balancer sends every other dial to a dead node, until its health check fails after 6 s.
func TestACrowdGetsPastABalancerThatHasYetToMissItsNode(t *testing.T) {
	const clients, unnoticed = 3300, 6 * time.Second
	random, waits := rand.New(rand.NewPCG(3, 4)), []time.Duration(nil)
	for range clients {
		r := liveRig(t, "balancer")
		r.random, r.now = random, r.now.Add(provenAfter)
		died := r.now
		for dead := true; dead; dead = r.now.Sub(died) < unnoticed && random.IntN(2) == 0 {
			r.Disconnected(r.now, r.last.Socket, io.EOF)
			r.until(func(e Effects) bool { return e.Dial != "" })
		}
		waits = append(waits, r.now.Sub(died))
	}
	slices.Sort(waits)
	p99, last := waits[clients*99/100], waits[clients-1]
	t.Logf("a hundredth waited over %v, and the last %v", p99, last)
	if p99 > 1500*time.Millisecond || last > 3*time.Second {
		t.Error("that is too long")
	}
}

func TestAClientThatIsRefusedForLongDialsRarely(t *testing.T) {
	r := liveRig(t, "a")
	for end := r.now.Add(time.Minute); r.now.Before(end); r.until(func(e Effects) bool { return e.Dial != "" }) {
		r.Disconnected(r.now, r.last.Socket, io.EOF)
	}
	if r.Dialed() > 50 {
		t.Errorf("it dialed %d times in a minute", r.Dialed())
	}
}

func TestADialIsNeverRacedToItsOwnHost(t *testing.T) {
	r := newRig(t, "a:1", "a:2", "a:3", "b:1", "b:2", "b:3")
	for dial := r.last.Socket; ; r.Disconnected(r.now, r.last.Spare, io.EOF) {
		if r.until(func(e Effects) bool { return dialsSpare(e) || e.Socket != dial }); r.last.Socket != dial {
			break
		}
		if host(r.last.DialSpare) == host(r.Addr()) {
			t.Fatalf("dial %d went to %s, beside %s", r.Dialed(), r.last.DialSpare, r.Addr())
		}
	}
	if r.Dialed() < 3*shunnedDials {
		t.Errorf("it dialed only %d times", r.Dialed())
	}
}
