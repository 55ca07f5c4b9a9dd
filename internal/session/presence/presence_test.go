package presence

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// cluster is some nodes on a bus that loses all to or from a node that is cut off.
type cluster struct {
	*testing.T
	mu    sync.Mutex
	nodes []*node
}

type node struct {
	*Rooms
	cluster    *cluster
	hears      map[string]func([]byte)
	cut, stale atomic.Bool
}

func simulate(t *testing.T, nodes int, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t}
		for range nodes {
			n := &node{cluster: c, hears: map[string]func([]byte){}}
			n.Rooms, c.nodes = New(Config{Bus: n, Cores: 0.1, Stale: n.stale.Load}), append(c.nodes, n)
			go n.Run(t.Context())
		}
		t.Cleanup(func() { time.Sleep(time.Second) })
		test(c)
	})
}

func (n *node) Publish(room string, text []byte) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	for _, other := range n.cluster.nodes {
		if hear := other.hears[room]; hear != nil && other != n && !n.cut.Load() && !other.cut.Load() {
			hear(text)
		}
	}
}

func (n *node) Subscribe(room string, hear func([]byte)) func() {
	set := func(hear func([]byte)) {
		n.cluster.mu.Lock()
		defer n.cluster.mu.Unlock()
		n.hears[room] = hear
	}
	set(hear)
	return func() { set(nil) }
}

// tab is a client with one seat. Its gate is true unless the test says otherwise.
type tab struct {
	*Visitor
	t      *testing.T
	seat   string // its user, and perhaps a slash and more
	tell   func(string, *protocol.Error)
	silent atomic.Bool

	mu            sync.Mutex
	members       map[string]protocol.Member
	refusal       protocol.Code
	frames, bytes int
	sawLeave      bool
}

func (n *node) enter(user, room string, seq uint64, others ...string) *tab {
	c := &tab{t: n.cluster.T, seat: user, members: map[string]protocol.Member{}}
	c.Visitor = n.Visit(strings.Split(user, "/")[0], c, c)
	c.Enter(&protocol.Enter{ID: user, Seq: seq, Table: room, State: []byte("{}"), Others: strings.Join(others, " ")})

	return c
}

func (c *tab) WatchRoom(table string, _ map[string]json.RawMessage, tell func(string, *protocol.Error)) func() {
	c.tell = tell
	tell(table, nil)
	return func() {}
}

func (c *tab) Busy() bool { return false }

func (c *tab) SendAside(text []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frames, c.bytes = c.frames+1, c.bytes+len(text)
	switch m, _ := protocol.Unmarshal(text); m := m.(type) {
	case *protocol.RollCall:
		if !c.silent.Load() {
			go c.Here(&protocol.Here{ID: c.seat, Call: m.Call})
		}
	case *protocol.Outside:
		c.refusal = m.Code
		clear(c.members)
	case *protocol.Entered:
		c.refusal = ""
	case *protocol.RoomNews:
		if c.refusal != "" {
			c.t.Errorf("%s was sent %s while it was refused as %s", c.seat, text, c.refusal)
		} else if m.All {
			clear(c.members)
		}
		for _, member := range m.Members {
			c.members[member.ID] = member
		}
		for _, id := range m.Left {
			delete(c.members, id)
			c.sawLeave = true
		}
	}
}

func (c *tab) set(seq uint64, state string) {
	c.Here(&protocol.Here{ID: c.seat, Seq: seq, State: []byte(state)})
}

// view returns the code of the refusal, or else each member's user and state.
func (c *tab) view() string {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []string
	for m := range maps.Values(c.members) {
		all = append(all, m.User+string(m.State))
	}
	slices.Sort(all)
	return string(c.refusal) + strings.Join(all, " ")
}

func (c *tab) seesAfter(wait time.Duration, want string) {
	c.t.Helper()
	if time.Sleep(wait); c.view() != want {
		c.t.Fatalf("%s sees %.300q, want %.300q", c.seat, c.view(), want)
	}
}

func (c *tab) takeTraffic() (frames, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames, bytes, c.frames, c.bytes = c.frames, c.bytes, 0, 0
	return frames, bytes
}

const moment, promised = 2 * (leastGap + leastSleep), 10 * time.Second

func TestManyMovesShareAFrameAndTheLatestWins(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		var tabs []*tab
		for i := range 50 {
			tabs = append(tabs, c.nodes[i%3].enter(fmt.Sprint(i), "room", 1))
		}
		for move := range uint64(20) {
			for _, mover := range tabs {
				mover.set(2+move, fmt.Sprintf(`{"x":%d}`, move))
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(moment)
		for _, viewer := range tabs {
			if frames, _ := viewer.takeTraffic(); strings.Count(viewer.view(), `{"x":19}`) != 50 || frames > 55 {
				t.Fatalf("after %d frames, %s sees %s", frames, viewer.seat, viewer.view())
			}
		}
	})
}

func TestWhoeverFallsSilentIsGoneInTime(t *testing.T) {
	for name, fault := range map[string]func(*node, *tab){
		"a closed socket": func(_ *node, c *tab) { c.Close() },
		"a silent client": func(_ *node, c *tab) { c.silent.Store(true) },
		"a dead node":     func(n *node, _ *tab) { n.cut.Store(true) },
		"a lost report": func(n *node, c *tab) {
			n.cut.Store(true)
			c.Leave(&protocol.Leave{ID: c.seat})
			time.AfterFunc(time.Second, func() { n.cut.Store(false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, func(c *cluster) {
				ada, ben := c.nodes[0].enter("ada", "room", 1), c.nodes[1].enter("ben", "room", 1)
				ada.seesAfter(time.Minute, "ada{} ben{}")
				fault(c.nodes[1], ben)
				ada.seesAfter(promised, "ada{}")
				ada.Close()
				ben.Close()
				time.Sleep(promised)
				for _, n := range c.nodes {
					if stats := n.Stats(); stats["presence_rooms"]+stats["presence_seats"] > 0 {
						t.Errorf("a node still has %v", stats)
					}
				}
			})
		})
	}
}

func TestALostReportIsMadeUpFor(t *testing.T) {
	simulate(t, 2, func(c *cluster) {
		ada, ben := c.nodes[0].enter("ada", "room", 1), c.nodes[1].enter("ben", "room", 1)
		for seq, away := range []time.Duration{time.Second, time.Minute} {
			time.Sleep(time.Second)
			c.nodes[1].cut.Store(true)
			ben.set(uint64(2+seq), fmt.Sprintf(`{"x":%d}`, seq))
			time.Sleep(away)
			c.nodes[1].cut.Store(false)
			ada.seesAfter(3*time.Second, fmt.Sprintf(`ada{} ben{"x":%d}`, seq))
		}
	})
}

func TestAClientThatMovesIsNeitherMissedNorDoubled(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		ada, ben := c.nodes[0].enter("ada", "room", 1), c.nodes[1].enter("ben", "room", 1)
		ada.seesAfter(time.Second, "ada{} ben{}")
		ben.Close()
		time.Sleep(time.Second)
		halfOpen := c.nodes[2].enter("ben", "room", 2)
		time.Sleep(time.Second)
		ben = c.nodes[1].enter("ben", "room", 3)
		ben.set(4, `{"x":1}`)
		halfOpen.seesAfter(time.Second, "lapsed")
		if ada.seesAfter(promised, `ada{} ben{"x":1}`); ada.sawLeave {
			t.Error("ben was seen to leave")
		}
		c.nodes[1].cut.Store(true)
		ben = c.nodes[2].enter("ben", "room", 5)
		ada.seesAfter(time.Second, "ada{} ben{}")
		ben.Leave(&protocol.Leave{ID: ben.seat})
		ada.seesAfter(time.Second, "ada{}")
	})
}

func TestOnlyASeatWhoseGateHoldsHearsOfTheRoom(t *testing.T) {
	simulate(t, 1, func(c *cluster) {
		n := c.nodes[0]
		ada, ben := n.enter("ada", "room", 1), n.enter("ben", "room", 1)
		n.enter("cy", "another", 1).seesAfter(moment, "cy{}")
		ben.tell("", protocol.Errorf(protocol.Forbidden, "no"))
		ada.set(2, `{"secret":1}`)
		ben.set(2, `{"unheard":1}`)
		ben.seesAfter(moment, "forbidden")
		ada.seesAfter(promised, `ada{"secret":1}`)
		const both = `ada{"secret":1} ben{"unheard":1}`
		ben.tell("room", nil)
		ben.seesAfter(moment, both)
		for range 4 { // as when its claims keep changing
			ben.tell("", nil)
			time.Sleep(longestDoubt / 2)
		}
		ben.seesAfter(0, "unavailable")
		ben.tell("room", nil)
		n.stale.Store(true)
		ada.seesAfter(time.Second, "behind")
		n.stale.Store(false)
		ada.seesAfter(time.Second, both)
	})
}

func TestWhatIsPastALimitIsRefused(t *testing.T) {
	simulate(t, 2, func(c *cluster) {
		var first *tab
		for i := range protocol.MaxMembers {
			first = c.nodes[0].enter(fmt.Sprint(i/protocol.MaxOwnMembers, "/", i), "room", 1)
		}
		time.Sleep(time.Second)
		near := c.nodes[0].enter("near", "room", 1)
		near.seesAfter(moment, "room_full")
		near.Close()
		far, again := c.nodes[1].enter("far", "room", 1), c.nodes[1].enter("0/again", "room", 1)
		far.seesAfter(time.Second, "room_full")
		first.set(2, `{"x":"`+strings.Repeat("x", protocol.MaxStateBytes)+`"}`)
		first.seesAfter(time.Second, "too_large")
		again.seesAfter(0, "room_full")
		if !strings.Contains(far.view(), "far{}") {
			t.Errorf("a seat that waited did not get the free place: %.50s", far.view())
		}
		for i := range protocol.MaxSeats {
			again.Enter(&protocol.Enter{ID: fmt.Sprint(i), Table: "room", State: []byte("{}")})
		}
		if seats := c.nodes[1].Stats()["presence_seats"]; seats != 1+protocol.MaxSeats {
			t.Errorf("two sockets have %d seats", seats)
		}
	})
}

func TestAClientThatDoesNotKeepUpIsSentLittleAndThenTheLatest(t *testing.T) {
	simulate(t, 1, func(c *cluster) {
		ada, slow := c.nodes[0].enter("ada", "room", 1), c.nodes[0].enter("slow", "room", 1)
		slow.silent.Store(true)
		for seq := range uint64(100) {
			ada.set(2+seq, fmt.Sprintf(`{"x":"%01000d"}`, seq))
			time.Sleep(leastGap)
		}
		ada.set(200, `{"x":1}`)
		if _, bytes := slow.takeTraffic(); bytes > window+2*protocol.MaxStateBytes {
			t.Errorf("%d bytes are ahead of its next patch", bytes)
		}
		slow.silent.Store(false)
		slow.seesAfter(3*time.Second, `ada{"x":1} slow{}`)
	})
}

func TestBusyRoomsKeepToTheirShareOfTheCores(t *testing.T) {
	simulate(t, 1, func(c *cluster) {
		n := c.nodes[0]
		n.mu.Lock()
		n.config.Cores = 0.01 // which pays for 1,000 short frames a second, of the 8,000 that these rooms could use
		n.mu.Unlock()
		var movers []*tab
		for i := range 200 {
			if entered := n.enter(fmt.Sprint(i), fmt.Sprint("room ", i%10), 1); i < 10 {
				movers = append(movers, entered)
			}
		}
		time.Sleep(time.Second)
		before := n.Stats()["presence_frames"]
		for seq := range uint64(200) {
			for _, mover := range movers {
				mover.set(2+seq, fmt.Sprintf(`{"x":%d}`, seq))
			}
			time.Sleep(10 * time.Millisecond)
		}
		const paid, rollCalls, firstRound = 2000, 200, 200
		if frames := n.Stats()["presence_frames"] - before; frames > paid+rollCalls+firstRound || frames < paid*3/4 {
			t.Errorf("two seconds took %d frames", frames)
		}
	})
}
