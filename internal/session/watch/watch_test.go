package watch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

const beat = 3 * time.Second

// cluster has nodes in memory, named by a letter for their machine and a digit.
type cluster struct {
	nodes map[string]*node

	mu       sync.Mutex
	cut      func(from, to string) bool // pulses that are lost
	silenced []string                   // "WATCHER:NODE"
}

type node struct {
	*Watcher
	status atomic.Pointer[Status]
	stale  atomic.Bool
	conns  chan net.Conn
	ended  <-chan struct{}
}

func (n *node) Accept() (net.Conn, error) {
	select {
	case conn := <-n.conns:
		return conn, nil
	case <-n.ended:
		return nil, net.ErrClosed
	}
}

func (n *node) Close() error   { return nil }
func (n *node) Addr() net.Addr { return new(net.TCPAddr) }

// lossy holds back what is written while its link is cut.
type lossy struct {
	net.Conn
	isCut func() bool
	ctx   context.Context
}

func (c lossy) Write(data []byte) (int, error) {
	for c.isCut() {
		if !clock.Sleep(c.ctx, 10*time.Millisecond) {
			return 0, errors.New("the test is over")
		}
	}
	return c.Conn.Write(data)
}

func simulated(t *testing.T, names string, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := &cluster{nodes: map[string]*node{}}, t.Context()
		for _, name := range strings.Fields(names) {
			n := &node{conns: make(chan net.Conn, 100), ended: ctx.Done()}
			n.status.Store(&Status{Room: true})
			dial := func(_ context.Context, _, addr string) (net.Conn, error) {
				from := strings.TrimSuffix(addr, ":80")
				ours, theirs := net.Pipe()
				c.nodes[from].conns <- lossy{theirs, func() bool { return c.isCut(from, name) }, ctx}
				return ours, nil
			}
			n.Watcher = New(ctx, Config{
				Self: name, Beat: beat, Client: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}},
				Status: func() Status { return *n.status.Load() }, Fresh: func() bool { return !n.stale.Load() },
				Silenced: func(p *Peer) { c.locked(func() { c.silenced = append(c.silenced, name+":"+p.ID) }) },
			})
			c.nodes[name] = n
			go http.Serve(n, n.Watcher)
		}
		for name, n := range c.nodes {
			for other := range c.nodes {
				n.Know(other, "http://"+other, other[0] == name[0])
			}
		}
		time.Sleep(2*beat + time.Millisecond)
		test(t, c)
	})
}

func (c *cluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *cluster) isCut(from, to string) (cut bool) {
	c.locked(func() { cut = c.cut != nil && c.cut(from, to) })
	return cut
}

func (c *cluster) setCut(cut func(from, to string) bool) { c.locked(func() { c.cut = cut }) }

func (c *cluster) mute(name string) { c.setCut(func(from, _ string) bool { return from == name }) }

func (c *cluster) want(t *testing.T, silenced string) {
	t.Helper()
	c.locked(func() {
		if got := strings.Join(slices.Sorted(slices.Values(c.silenced)), " "); got != silenced {
			t.Errorf("silenced %q, want %q", got, silenced)
		}
	})
}

func (c *cluster) grace(watcher, of string) time.Duration {
	began, w := time.Now(), c.nodes[watcher]
	w.AwaitSlow(context.Background(), w.Peer(of))
	return time.Since(began)
}

func TestEachNodeFindsASilentOneWithinASecondAndAHalf(t *testing.T) {
	simulated(t, "a1 a2 b1 c1", func(t *testing.T, c *cluster) {
		c.mute("b1")
		time.Sleep(1550 * time.Millisecond)
		c.want(t, "a1:b1 a2:b1 c1:b1")
		if wait := c.grace("a1", "b1"); wait != 0 {
			t.Errorf("its clients must wait for %v", wait)
		}
		time.Sleep(time.Minute)
		c.want(t, "a1:b1 a2:b1 c1:b1")
		c.setCut(nil)
		if time.Sleep(2 * beat); !c.nodes["a1"].Peer("b1").Alive() {
			t.Error("it is not found again")
		}
	})
}

func TestAStandstillOfASecondRaisesNoAlarmAndHoldsClientsBack(t *testing.T) {
	for before := range 10 {
		simulated(t, "a1 b1", func(t *testing.T, c *cluster) {
			if time.Sleep(time.Duration(before) * 20 * time.Millisecond); c.grace("a1", "b1") != 0 {
				t.Error("a client whose path to a healthy node has broken must wait")
			}
			c.mute("b1")
			time.AfterFunc(time.Second, func() { c.setCut(nil) })
			const firstRace = 600 * time.Millisecond
			time.Sleep(firstRace)
			if held := firstRace + c.grace("a1", "b1"); held < 1750*time.Millisecond || held > 2100*time.Millisecond {
				t.Errorf("a client was held until %v after the standstill began", held)
			}
			c.want(t, "")
		})
	}
}

func TestASecondStandstillHasAGraceOfItsOwn(t *testing.T) {
	simulated(t, "a1 b1", func(t *testing.T, c *cluster) {
		c.mute("b1")
		time.Sleep(time.Second)
		c.setCut(nil)
		time.Sleep(beat)
		c.mute("b1")
		time.AfterFunc(time.Second, func() { c.setCut(nil) })
		if time.Sleep(beat / 5); c.grace("a1", "b1") < time.Second {
			t.Error("a client was not held back")
		}
	})
}

func TestClientsWaitForANodeThatIsLateUntilItIsPunctualOrSilent(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"punctual": func(c *cluster) { c.nodes["b1"].status.Store(&Status{}) },
		"silent":   func(c *cluster) { c.mute("b1") },
	} {
		simulated(t, "a1 b1", func(t *testing.T, c *cluster) {
			c.nodes["b1"].status.Store(&Status{Late: true})
			time.Sleep(beat / 10)
			time.AfterFunc(time.Minute, func() { end(c) })
			if after := c.grace("a1", "b1") - time.Minute; after < 0 || after > 1550*time.Millisecond {
				t.Errorf("clients went on %v after it became %s", after, name)
			}
		})
	}
}

func TestOnlyANodeThatWasNeverReachedIsReported(t *testing.T) {
	simulated(t, "a1 b1", func(t *testing.T, c *cluster) {
		w := c.nodes["a1"]
		w.Know("c1", "walled://c1", false)
		c.mute("b1")
		if time.Sleep(beat); w.Unreached("c1") != nil {
			t.Error("it is reported at its first failures")
		}
		if time.Sleep(time.Minute); w.Unreached("c1") == nil || w.Unreached("b1") != nil || w.Unreached("d1") != nil {
			t.Errorf("the reports are %v and %v", w.Unreached("c1"), w.Unreached("b1"))
		}
	})
}

func TestANodeCountsOnNoWatcherThatTakesItForSilent(t *testing.T) {
	simulated(t, "a1 b1 c1", func(t *testing.T, c *cluster) {
		w := c.nodes["a1"]
		for _, step := range []struct {
			deaf    string
			watched bool
		}{{"b1", true}, {"b1 c1", false}, {"", true}} {
			c.setCut(func(from, to string) bool { return from == "a1" && strings.Contains(step.deaf, to) })
			if time.Sleep(3 * beat); w.Peer("b1").Watches() != step.watched || w.HasRoom() != step.watched {
				t.Errorf("while %q do not hear it, it counts on their alarms: %v", step.deaf, !step.watched)
			}
		}
	})
}

func TestNoClientWaitsForANodeThatOnlyOthersHear(t *testing.T) {
	simulated(t, "a1 b1 c1", func(t *testing.T, c *cluster) {
		c.nodes["b1"].status.Store(&Status{Late: true})
		time.Sleep(beat)
		c.setCut(func(from, to string) bool { return from == "b1" && to == "a1" })
		if time.Sleep(2 * time.Second); c.grace("a1", "b1") > 0 {
			t.Error("a client was held back by what its node had said before the link broke")
		}
	})
}

func TestABrokenLinkBetweenTwoNodesSilencesNeither(t *testing.T) {
	simulated(t, "a1 b1 c1", func(t *testing.T, c *cluster) {
		c.setCut(func(from, to string) bool { return from != "c1" && to != "c1" })
		time.Sleep(time.Minute)
		c.want(t, "")
		c.setCut(func(from, to string) bool { return from == "b1" || from == "a1" && to == "b1" })
		time.Sleep(beat)
		c.want(t, "a1:b1 c1:b1")
	})
}

func TestAMachineThatIsCutOffRaisesNoAlarm(t *testing.T) {
	simulated(t, "a1 a2 b1 c1", func(t *testing.T, c *cluster) {
		for _, n := range c.nodes {
			n.stale.Store(true) // the tailer may have been on it
		}
		c.setCut(func(from, to string) bool { return (from[0] == 'a') != (to[0] == 'a') })
		time.Sleep(time.Minute)
		c.want(t, "b1:a1 b1:a2 c1:a1 c1:a2")
	})
}

func TestAWatcherDoesNotCountItsOwnStandstill(t *testing.T) {
	simulated(t, "a1 b1", func(t *testing.T, c *cluster) {
		w := c.nodes["a1"]
		if silenced := w.judge(time.Minute, true); len(silenced) > 0 || !w.Peer("b1").Alive() {
			t.Error("it took the other node for silent")
		}
	})
}

func TestOneCrowdAmongManyNodesStopsNoSpares(t *testing.T) {
	simulated(t, "a1 b1 c1 d1 e1", func(t *testing.T, c *cluster) {
		for i, name := range []string{"b1", "c1"} {
			c.nodes[name].status.Store(&Status{Crowd: true})
			if time.Sleep(beat); c.nodes["a1"].HasRoom() != (i == 0) {
				t.Errorf("with %d crowds: %v", i+1, i != 0)
			}
		}
	})
}

func TestSparesGoToAnotherMachineWhenThereIsRoomAndNoCrowd(t *testing.T) {
	simulated(t, "a1 a2 b1 c1", func(t *testing.T, c *cluster) {
		w := c.nodes["a1"]
		if w.Outlives(w.Peer("a1")) || w.Outlives(w.Peer("a2")) || !w.Outlives(w.Peer("b1")) {
			t.Error("it must watch for the clients of other machines only")
		}
		for _, step := range []struct {
			node   string
			status Status
			room   bool
		}{{"b1", Status{}, true}, {"a2", Status{Crowd: true}, false}, {"a2", Status{Room: true}, true}, {"c1", Status{}, false}} {
			c.nodes[step.node].status.Store(&step.status)
			if time.Sleep(beat); w.HasRoom() != step.room {
				t.Errorf("after %+v: %v", step, w.HasRoom())
			}
		}
		c.setCut(func(from, _ string) bool { return from[0] != 'a' })
		if time.Sleep(beat); !w.Outlives(w.Peer("a2")) || !w.HasRoom() {
			t.Error("with only one machine, another process is better than none")
		}
	})
}

func TestOnlyAPulseThatSaysSomethingNewIsDecoded(t *testing.T) {
	simulated(t, "a1 b1 c1 d1 e1", func(t *testing.T, c *cluster) {
		w, first := c.nodes["a1"], *c.nodes["a1"].pulse.Load()
		for range 20 {
			if w.say(); !slices.Equal(*w.pulse.Load(), first) {
				t.Fatalf("%s was followed by %s", first, *w.pulse.Load())
			}
		}
	})
	var said latestPulse
	late := []byte(`{"late":true,"hears":["a1"]}`)
	if allocs := testing.AllocsPerRun(1000, func() { _ = said.read(late) }); allocs > 0 || !said.Late {
		t.Errorf("a repeated pulse takes %v allocations, and says %+v", allocs, said.pulse)
	}
	if err := said.read([]byte(`{}`)); err != nil || said.Late || len(said.Hears) > 0 {
		t.Errorf("the next says %+v (%v)", said.pulse, err)
	}
}
