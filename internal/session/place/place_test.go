package place_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/circles"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/balance"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/protocol"
)

// world is some nodes that hear each other once in a round, and their clients.
type world struct {
	*testing.T
	app     func(user int) []int // the user's projects
	nodes   []*node
	clients []*client
	offline []int // the users who arrive next
	random  *rand.Rand
	now     time.Time
	steered int
	told    int
}

type node struct {
	*place.Placer
	peers *balance.Peers
	load  balance.Load
}

type client struct {
	user  int
	node  *node
	seat  *place.Seat
	place protocol.Place
}

const people, online = 30_000, 15_000

// projects is Tallyboard: each person is in four, of sizes from sixteen clients to a sixth of all, and the small lie within the large.
func projects(user int) (in []int) {
	for quarter := range 4 {
		point := float64((user+quarter*people/4)%people) / people
		in = append(in, int(people/20*math.Pow(point, 2.5)))
	}
	return in
}

func newWorld(t *testing.T, nodes, machines int, app func(int) []int) *world {
	w := &world{T: t, app: app, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1000, 0)}
	w.offline = w.random.Perm(people)
	for i := range nodes {
		host := fmt.Sprint("node", i)
		w.nodes = append(w.nodes, &node{
			Placer: place.New(place.Config{
				Circles: w.circles, Secret: func() []byte { return []byte("secret") }, LeastUsers: 100, Random: w.random,
			}),
			peers: balance.New(),
			load:  balance.Load{Node: host, Host: host, Machine: strconv.Itoa(i % machines), Open: true, HasCopy: true},
		})
	}
	for len(w.clients) < online {
		for range online / 100 {
			w.clients = append(w.clients, w.arrive())
		}
		w.round()
	}
	return w
}

func (w *world) circles(claims query.Values) (all []circles.Circle) {
	user, _ := strconv.Atoi(string(claims["sub"]))
	for _, project := range w.app(user) {
		all = append(all, circles.Circle{Kind: "project", Value: []byte(strconv.Itoa(project))})
	}
	return all
}

func (w *world) named(host string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.load.Host == host })]
}

func claimsOf(user int) query.Values { return query.Values{"sub": json.RawMessage(strconv.Itoa(user))} }

func (w *world) arrive() *client {
	user := w.offline[0]
	w.offline = w.offline[1:]
	c, at := &client{user: user}, w.nodes[w.random.IntN(len(w.nodes))]
	if to := at.Steer(strconv.Itoa(user), claimsOf(user), true); to != nil {
		at, w.steered = w.named(to.Home), w.steered+1
	}
	w.join(c, at)
	return c
}

func (w *world) join(c *client, at *node) {
	c.node, at.load.Clients = at, at.load.Clients+1
	c.seat = at.Seat(strconv.Itoa(c.user), claimsOf(c.user), func(p *protocol.Place) bool {
		c.place, w.told = *p, w.told+1
		return true
	})
}

// round lets two seconds pass.
func (w *world) round() {
	w.now = w.now.Add(2 * time.Second)
	for _, from := range w.nodes {
		for range 2 * time.Second / place.ReviewGap {
			from.Review()
		}
		report := from.Round(w.now)
		for _, to := range w.nodes {
			if to.Hear(from.load.Node, report, w.now); to != from {
				to.peers.Hear(from.load, w.now)
			}
		}
	}
	for _, n := range w.nodes {
		n.peers.Plan(n.load, 0, w.now)
		n.SetNodes(n.peers.Nodes(n.load, w.now))
	}
}

// churn replaces one client in a hundred in each round.
func (w *world) churn(rounds int) {
	for range rounds {
		for range len(w.clients) / 100 {
			c := &w.clients[w.random.IntN(len(w.clients))]
			(*c).seat.Leave()
			(*c).node.load.Clients--
			w.offline = append(w.offline, (*c).user)
			*c = w.arrive()
		}
		w.round()
	}
}

type opened struct {
	*node
	project int
}

func (w *world) open() map[opened]bool {
	open := map[opened]bool{}
	for _, c := range w.clients {
		for _, project := range w.app(c.user) {
			open[opened{c.node, project}] = true
		}
	}
	return open
}

// sharing returns the projects that the nodes have open, as a share of what they would have with clients at random.
func (w *world) sharing() float64 {
	scattered := map[opened]bool{}
	for _, c := range w.clients {
		at := w.nodes[w.random.IntN(len(w.nodes))]
		for _, project := range w.app(c.user) {
			scattered[opened{at, project}] = true
		}
	}
	return float64(len(w.open())) / float64(len(scattered))
}

func (w *world) fallback(c *client) *node {
	if c.place.Home == c.node.load.Host {
		return w.named(c.place.Second)
	}
	return w.named(c.place.Home)
}

// busiest returns the most that a node has of some clients, over the mean.
func busiest(counts map[*node]int) float64 {
	total := 0
	for _, n := range counts {
		total += n
	}
	return float64(slices.Max(slices.Collect(maps.Values(counts)))*len(counts)) / float64(total)
}

func (w *world) busiest(among func(*client) bool) float64 {
	counts := map[*node]int{}
	for _, n := range w.nodes {
		counts[n] = 0
	}
	for _, c := range w.clients {
		if among(c) {
			counts[c.node]++
		}
	}
	return busiest(counts)
}

func (w *world) atMost(what string, got, most float64) {
	w.Helper()
	if w.Logf("%s: %.3f", what, got); got > most {
		w.Errorf("%s is %.3f, and should be at most %.3f", what, got, most)
	}
}

func everybody(*client) bool { return true }

func TestClientsThatShareRowsGatherAndNodesStayEven(t *testing.T) {
	for name, app := range map[string]func(int) []int{
		"nested projects": projects,
		"teams of eight":  func(user int) []int { return []int{user / 16} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 15, 5, app)
			w.churn(150)
			w.atMost("the share of projects that are still open", w.sharing(), 0.6)
			w.atMost("the busiest node", w.busiest(everybody), 1.06)
			w.told = 0
			w.churn(30)
			w.atMost("new places in a minute, for each client", float64(w.told-30*online/100)/online, 0.1)
		})
	}
}

func TestADeadMachinesClientsSpreadEvenlyAndFindTheirViewsOpen(t *testing.T) {
	w := newWorld(t, 15, 5, projects)
	w.churn(150)
	open, taken, cold, all := w.open(), map[*node]int{}, 0, 0
	for _, c := range w.clients {
		to := w.fallback(c)
		if to.load.Machine == c.node.load.Machine {
			t.Fatalf("a client of %s falls back on %s", c.node.load.Host, to.load.Host)
		} else if c.node.load.Machine != "0" {
			continue
		}
		taken[to]++
		for _, project := range w.app(c.user) {
			if all++; !open[opened{to, project}] {
				cold, open[opened{to, project}] = cold+1, true
			}
		}
		w.join(c, to)
	}
	if len(taken) != 12 {
		t.Errorf("%d survivors take clients", len(taken))
	}
	w.atMost("the survivor that takes most", busiest(taken), 1.2)
	w.atMost("the share of their projects that must be opened", float64(cold)/float64(all), 0.08)

	w.nodes = slices.DeleteFunc(w.nodes, func(n *node) bool { return n.load.Machine == "0" })
	for range 15 {
		w.round()
	}
	for _, c := range w.clients {
		if w.fallback(c).load.Machine == c.node.load.Machine { // it panics for a node that is gone
			t.Fatalf("a client of %s was left with %+v", c.node.load.Host, c.place)
		}
	}
}

func TestATenantWithHalfOfAllClientsIsOnEveryNode(t *testing.T) {
	w := newWorld(t, 15, 5, func(user int) []int { return []int{max(0, user-people/2) / 100} })
	w.churn(100)
	w.atMost("the busiest node", w.busiest(everybody), 1.06)
	w.atMost("the node with most of that tenant", w.busiest(func(c *client) bool { return c.user < people/2 }), 1.15)
}

func TestNobodyIsSentAnywhereUnlessThatSavesWork(t *testing.T) {
	for name, test := range map[string]struct {
		nodes int
		app   func(int) []int
	}{
		"no tenants":             {15, func(int) []int { return nil }},
		"one tenant":             {15, func(int) []int { return []int{1} }},
		"a tenant for each user": {15, func(user int) []int { return []int{-1, user} }},
		"two nodes":              {2, projects},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, test.nodes, 1, test.app)
			if w.steered > 0 {
				t.Errorf("%d were", w.steered)
			}
			for _, c := range w.clients {
				if w.fallback(c) == c.node || c.place.Piece != "" {
					t.Fatalf("a client of %s was told %+v", c.node.load.Host, c.place)
				}
			}
		})
	}
}

func TestOneUsersSocketsChangeNobodyElsesPlace(t *testing.T) {
	w := newWorld(t, 15, 5, func(user int) []int { return []int{user / 50} })
	pieces := func() map[string]bool {
		seen := map[string]bool{}
		for _, n := range w.nodes {
			for user := range 50 {
				if to := n.Steer(strconv.Itoa(user), claimsOf(user), true); to != nil {
					seen[min(to.Home, to.Second)+" "+max(to.Home, to.Second)] = true
				}
			}
		}
		return seen
	}
	before := pieces()
	for _, n := range w.nodes {
		for range 256 {
			w.join(&client{user: 0}, n)
		}
	}
	w.round()
	w.round()
	if after := pieces(); len(before) != 1 || !maps.Equal(before, after) {
		t.Errorf("the team was on %v, and is on %v", before, after)
	}
}

// Commits fall on projects in proportion to their sizes, so the members of the few largest get most of all patches.
func TestNoNodeGetsFarMoreOfTheLargestCircles(t *testing.T) {
	w := newWorld(t, 15, 5, projects)
	w.churn(100)
	sizes, deliveries := map[int]int{}, map[*node]int{}
	for _, c := range w.clients {
		for _, project := range projects(c.user) {
			sizes[project]++
		}
	}
	for _, c := range w.clients {
		for _, project := range projects(c.user) {
			deliveries[c.node] += sizes[project]
		}
	}
	w.atMost("the node with most deliveries", busiest(deliveries), 1.1)
}

func TestASlowNodeIsGivenNoNewClients(t *testing.T) {
	w := newWorld(t, 15, 5, projects)
	slow := w.nodes[3]
	slow.load.Busy = true
	w.round()
	for range 1000 {
		user := w.offline[0]
		if to := w.nodes[0].Steer(strconv.Itoa(user), claimsOf(user), true); to != nil && to.Home == slow.load.Host {
			t.Fatal("one was sent there")
		}
		c := w.arrive()
		if c.node.Review(); w.fallback(c) == slow {
			t.Fatal("one falls back on it")
		}
	}
}

func TestBehindALoadBalancerAPieceGoesBothWays(t *testing.T) {
	for _, byURL := range []bool{false, true} {
		w := &world{app: func(user int) []int { return []int{user / 8} }}
		p := place.New(place.Config{
			Circles: w.circles, Secret: func() []byte { return nil }, ByURL: byURL, Random: rand.New(rand.NewPCG(1, 2)),
		})
		p.SetNodes(make([]place.Node, 3))
		for user := range 200 {
			p.Seat(strconv.Itoa(user), claimsOf(user), func(*protocol.Place) bool { return true })
		}
		p.Review()
		p.Hear("here", p.Round(w.now), w.now)
		p.Round(w.now)
		told := map[string]bool{}
		for range 20 {
			if to := p.Steer("1", claimsOf(1), false); to != nil {
				told[to.Piece] = true
			}
		}
		pieces := slices.Collect(maps.Keys(told))
		if !byURL && len(pieces) > 0 || byURL && (len(pieces) != 2 || pieces[0][0] != pieces[1][len(pieces[1])-1]) {
			t.Errorf("with ByURL %v, a user was sent to %q", byURL, pieces)
		}
	}
}

// A new fallback costs its client a handshake for another spare.
func TestNodesThatAreSlowNowAndThenCostFewDials(t *testing.T) {
	w := newWorld(t, 15, 5, projects)
	w.churn(45)
	const rounds = 40
	moved := 0
	for round := range rounds {
		for i, n := range w.nodes {
			n.load.Busy = (i+round/5)%4 == 0
		}
		before := map[*client]*node{}
		for _, c := range w.clients {
			before[c] = w.fallback(c)
		}
		w.churn(1)
		for _, c := range w.clients {
			if was := before[c]; was != nil && was != w.fallback(c) {
				moved++
			}
		}
	}
	w.atMost("new fallbacks for each arrival", float64(moved)/(rounds*online/100), 0.25)
}
