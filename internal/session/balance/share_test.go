package balance

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// fleet is nodes whose clients come and go, and follow every hint.
type fleet struct {
	loads         []Load
	peers         []*Peers
	random        *rand.Rand
	now           time.Time
	lately        []int // steered by each in the last round
	steered, shed int
	slow          int  // so many of the first are busy while they have more than slowBears clients
	bursty        bool // but only in some rounds: the more, the more clients they have
	busyRounds    int
}

const slowBears = 9000

func newFleet(nodes, clients int) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(1, 3)), now: start, lately: make([]int, nodes)}
	for i := range nodes {
		name := strconv.Itoa(i)
		f.loads = append(f.loads, Load{Node: name, Host: name, Clients: clients, Limit: 100_000, Open: true})
		f.peers = append(f.peers, New())
	}
	return f
}

// run replaces one client in a hundred in each round.
func (f *fleet) run(span time.Duration) {
	for end := f.now.Add(span); f.now.Before(end); f.now = f.now.Add(shortestGap) {
		arriving := make([]int, len(f.loads))
		for i := range f.loads {
			for range f.loads[i].Clients / 100 {
				f.loads[i].Clients--
				arriving[f.random.IntN(len(arriving))]++
			}
		}
		for i, n := range arriving {
			f.round(i, n)
		}
	}
}

func (f *fleet) round(i, arriving int) {
	mine := &f.loads[i]
	mine.Busy = i < f.slow && mine.Clients > slowBears && (!f.bursty || f.random.IntN(slowBears) < mine.Clients-slowBears)
	if mine.Ceded = f.peers[i].Ceded(); mine.Busy {
		f.busyRounds++
	}
	plan, destinations := f.peers[i].Plan(*mine, f.lately[i], f.now), f.peers[i].Destinations(*mine, f.now)
	f.lately[i] = min(plan.Steer, arriving)
	f.steered, f.shed = f.steered+f.lately[i], f.shed+plan.Shed
	mine.Clients += arriving
	for range f.lately[i] + plan.Shed {
		to, _ := strconv.Atoi(destinations.Pick(f.random.Float64()))
		mine.Clients--
		f.loads[to].Clients++
	}
	for j, p := range f.peers {
		if j != i {
			p.Hear(*mine, f.now)
		}
	}
}

func (f *fleet) clients() (counts []int) {
	for _, l := range f.loads {
		counts = append(counts, l.Clients)
	}
	return counts
}

func TestASlowMachineComesToHaveFewerAndDropsNobody(t *testing.T) {
	f := newFleet(15, 13_333)
	f.slow = 3
	for range 20 {
		f.run(3 * time.Minute)
		if counts := f.clients(); slices.Max(counts[:3]) > 10_000 || slices.Min(counts[:3]) < 8000 || f.shed > 0 {
			t.Fatalf("%d were shed, to end with %v", f.shed, counts)
		}
	}
}

func TestAMachineThatIsLateAtBurstsKeepsFewerUntilItIsQuickAgain(t *testing.T) {
	f := newFleet(15, 13_333)
	f.slow, f.bursty = 3, true
	f.run(3 * time.Minute)
	f.busyRounds = 0
	f.run(10 * time.Minute)
	if rounds := f.slow * int(10*time.Minute/shortestGap); f.busyRounds > rounds/8 || f.shed > 0 {
		t.Errorf("busy in %d of %d rounds, with %v, and %d shed", f.busyRounds, rounds, f.clients(), f.shed)
	}
	f.slow = 0
	f.run(10 * time.Minute)
	if counts := f.clients(); slices.Min(counts) < 12_500 || f.shed > 0 {
		t.Errorf("%d were shed, to end with %v", f.shed, counts)
	}
}

func TestANodeThatIsBusyWhileItFillsCedesNothing(t *testing.T) {
	peers := New()
	for now, clients := start, 0; clients < 5000; now, clients = now.Add(peers.Gap()), clients+200 {
		peers.Hear(Load{Node: "b", Clients: 15_000 - clients, Open: true}, now)
		peers.Plan(Load{Node: "a", Clients: clients, Busy: true, Open: true}, 0, now)
	}
	if peers.Ceded() > 0 {
		t.Errorf("it has ceded %v", peers.Ceded())
	}
}

func TestNodesThatAreAllBusyKeepTheirClients(t *testing.T) {
	f := newFleet(15, 13_333)
	f.slow = 15
	f.run(5 * time.Minute)
	if f.steered+f.shed > 0 {
		t.Errorf("%d were steered and %d shed", f.steered, f.shed)
	}
}

func TestArrivalsFillAMachineThatHasComeBack(t *testing.T) {
	f := newFleet(15, 16_667)
	for i := range 3 {
		f.loads[i].Clients = 0
	}
	f.run(2 * time.Minute)
	if counts := f.clients(); slices.Min(counts) < 12_500 || f.shed > 2000 {
		t.Errorf("%d were shed, to end with %v", f.shed, counts)
	}
}

func TestSteeringThatDoesNotHelpDiesDown(t *testing.T) {
	peers, steered, rounds := New(), 0, 0
	for now := start; now.Sub(start) < time.Hour; now = now.Add(peers.Gap()) {
		peers.Hear(Load{Node: "b", Host: "unknown to clients", Open: true}, now)
		if steered = peers.Plan(Load{Node: "a", Clients: 1000, Open: true}, steered, now).Steer; steered > 0 {
			rounds++
		}
	}
	if rounds == 0 || rounds > 20 {
		t.Errorf("arrivals were steered in %d rounds", rounds)
	}
}
