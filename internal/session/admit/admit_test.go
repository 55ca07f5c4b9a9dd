package admit

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// rig is a Controller on one core, of a node whose lateness the test sets.
type rig struct {
	*Controller
	t    *testing.T
	node atomic.Pointer[Node]

	loading chan *Place // each that has been given its turn
	shaken  atomic.Int64
}

func newRig(t *testing.T, tune ...func(*Config)) *rig {
	r := &rig{t: t, loading: make(chan *Place, 1000)}
	r.node.Store(new(Node))
	cfg := Config{
		Cores: 1, Loading: 32, Waiting: 1000, Handshake: patience, MostWait: 40 * time.Second, Turn: time.Hour,
		Node: func() Node { return *r.node.Load() },
	}
	for _, change := range tune {
		change(&cfg)
	}
	r.Controller = New(cfg)
	return r
}

func (r *rig) become(node Node) {
	r.node.Store(&node)
	time.Sleep(reviewGap)
	synctest.Wait()
}

// arrive has so many users' clients ask for a turn to load, one after another.
func (r *rig) arrive(clients int) {
	for range clients {
		r.arriveAs(new(User))
	}
}

func (r *rig) arriveAs(user *User) {
	place, refusal := r.Enter(r.t.Context().Done(), true)
	if refusal != nil {
		r.t.Fatal(refusal)
	}
	go func() {
		defer place.Leave()
		if place.Approach(user) == nil && place.Load() == nil {
			r.loading <- place
		}
	}()
	synctest.Wait()
}

// dial begins so many handshakes, which take no time.
func (r *rig) dial(clients int) {
	for range clients {
		go func() {
			if r.Handshake(netip.Addr{}) {
				r.shaken.Add(1)
				r.EndHandshake()
			}
		}()
	}
	synctest.Wait()
}

func TestArrivalsHaveFewerTurnsAsConnectedClientsAreServedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.become(Node{Late: time.Minute})
		r.arrive(100)
		for _, step := range []struct {
			node  Node
			turns int
		}{{Node{Late: time.Minute}, 4}, {Node{Late: strained}, 4}, {Node{Late: (calm + strained) / 2}, 16}, {Node{Late: calm}, 32}} {
			if r.become(step.node); len(r.loading) != step.turns {
				t.Errorf("at %+v, %d are loading, want %d", step.node, len(r.loading), step.turns)
			}
		}
		r.become(Node{Late: strained})
		for range 30 {
			(<-r.loading).Loaded()
		}
		if synctest.Wait(); r.Counts().Loading != 4 {
			t.Errorf("a node that is late again has %+v", r.Counts())
		}
	})
}

func TestFewLoadAtOnceWhileTheEngineHasViewsToOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.become(Node{Opening: openingsPerCore})
		if r.arrive(100); len(r.loading) != 4 {
			t.Errorf("%d are loading beside a busy engine", len(r.loading))
		}
		if r.become(Node{}); len(r.loading) != 32 {
			t.Errorf("%d are loading beside an idle one", len(r.loading))
		}
	})
}

func TestAFurtherTurnWaitsUntilTheEngineHasTheLastClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 10 {
			place, _ := r.Enter(t.Context().Done(), true)
			go func() {
				if place.Approach(new(User)) == nil && place.Load() == nil {
					r.loading <- place
				}
			}()
		}
		if synctest.Wait(); len(r.loading) != 4 {
			t.Fatalf("%d have a turn, though the engine has seen none of them", len(r.loading))
		}
		for range 4 {
			(<-r.loading).Leave()
		}
		if synctest.Wait(); len(r.loading) != 1 {
			t.Errorf("%d more have one", len(r.loading))
		}
	})
}

func TestNoNumberOfHandshakesTakesTurnsFromLoading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.Handshake(netip.Addr{}) // so that the others have to wait
		defer r.EndHandshake()
		r.dial(1000)
		if r.arrive(100); len(r.loading) != 32 {
			t.Errorf("%d are loading", len(r.loading))
		}
	})
}

func TestAStrainedNodeSpendsLittleOnHandshakesHoweverLongTheyWait(t *testing.T) {
	for node, gap := range map[Node]time.Duration{
		{Late: strained}: lateGap, {Late: strained + (farBehind-strained)/3}: 2 * lateGap, {Late: time.Second}: trickleGap,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.become(node)
			r.dial(2000)
			time.Sleep(3 * time.Second)
			if synctest.Wait(); r.shaken.Load() != int64(1+3*time.Second/gap) {
				t.Errorf("at %+v, %d were begun", node, r.shaken.Load())
			}
			if r.become(Node{}); r.shaken.Load() != 2000 {
				t.Errorf("afterwards %d still wait", r.Counts().Handshakes)
			}
		})
	}
}

func TestHandshakesShareOnlyTheCoresThatTheNodeGets(t *testing.T) {
	begun := func(cores int, node Node) (paced int64, atOnce int) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, func(c *Config) { c.Cores = cores })
			r.become(node)
			r.dial(2000)
			time.Sleep(time.Second)
			synctest.Wait()
			paced, atOnce = r.shaken.Load(), r.quickTurns(node)
			r.become(Node{})
		})
		return paced, atOnce
	}
	paced, atOnce := begun(8, Node{Late: farBehind, Lacks: 6})
	if onTwo, atOnceOnTwo := begun(2, Node{Late: farBehind}); paced != onTwo || atOnce != atOnceOnTwo {
		t.Errorf("%d were begun, %d at a time, and on two cores %d and %d", paced, atOnce, onTwo, atOnceOnTwo)
	}
	if onEight, _ := begun(8, Node{Late: farBehind}); onEight < 4*(paced-1) {
		t.Errorf("%d were begun on eight cores, and %d on two", onEight, paced)
	}
}

func TestTheLinesWaitLeavesOutStrangersAndUsersWhoKeepAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greedy := newRig(t, func(c *Config) { c.Loading = 1 }), new(User)
		r.Handshake(netip.Addr{})
		defer r.EndHandshake()
		r.dial(100)
		r.arriveAs(greedy)
		r.arriveAs(greedy)
		time.Sleep(time.Second)
		r.arrive(1)
		if time.Sleep(time.Second / 2); r.FirstWait() != time.Second/2 {
			t.Errorf("the first in line has waited for %v", r.FirstWait())
		}
	})
}

func TestAClientThatSteppedAsideGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(c *Config) { c.Loading = 1 })
		r.arrive(5)
		asked := <-r.loading
		asked.StepAside()
		second := <-r.loading
		go func() {
			if asked.Load() == nil {
				r.loading <- asked
			}
		}()
		synctest.Wait()
		if second.Loaded(); <-r.loading != asked {
			t.Error("it had to wait in line again")
		}
	})
}

func TestAUsersSocketThatGivesUpLosesNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, user := newRig(t), new(User)
		var places []*Place
		results := make(chan bool, 2)
		for i := range ForUser + 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*time.Second)
			defer cancel()
			place, _ := r.Enter(ctx.Done(), true)
			if places = append(places, place); i < ForUser {
				_ = place.Approach(user) // the count below shows it
			} else {
				go func() { results <- place.Approach(user) == nil }()
			}
		}
		if synctest.Wait(); r.competing() != ForUser {
			t.Errorf("%d compete", r.competing())
		}
		impatient := <-results
		places[0].Loaded()
		if patient := <-results; impatient || !patient {
			t.Errorf("the impatient had a place: %v, and the patient: %v", impatient, patient)
		}
		for _, place := range places {
			place.Loaded()
		}
		if user.places != 0 || len(user.waiting) > 0 {
			t.Errorf("the user is left with %+v", user)
		}
	})
}

func TestAFullLineSaysWhenHalfOfItWillHaveGone(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Loading, c.Waiting = 2, 3 })
	r.entered, r.out[load], r.loadTime = 3, 2, 4*time.Second
	if _, refusal := r.Enter(r.t.Context().Done(), true); refusal == nil || refusal.RetryMS != 3000 {
		t.Errorf("with a line of 6 s: %+v", refusal)
	}
}

func TestAClientKeepsItsPlaceForAsLongAsTheLineMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(c *Config) { c.Loading = 1 })
		r.become(Node{Late: time.Minute})
		r.arrive(20)
		for range 15 {
			time.Sleep(r.cfg.MostWait - time.Second)
			(<-r.loading).Loaded()
			r.arrive(1)
		}
		if waiting := r.Counts().Waiting; waiting != 19 {
			t.Errorf("%d are left in a line that moves", waiting)
		}
		if time.Sleep(r.cfg.MostWait + time.Second); r.Counts().Waiting > 0 {
			t.Errorf("%d are left in a line that stands still", r.Counts().Waiting)
		}
	})
}

func TestAUserWhoKeepsAskingIsPassedButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greedy := newRig(t, func(c *Config) { c.Loading = 1 }), new(User)
		for range 3 {
			r.arriveAs(greedy)
		}
		r.arrive(1)
		time.Sleep(passedFor + time.Second)
		r.arrive(1)
		var order []bool
		for range 5 {
			place := <-r.loading
			order = append(order, place.user == greedy)
			place.Loaded()
		}
		if want := []bool{true, false, true, true, false}; !slices.Equal(order, want) {
			t.Errorf("the turns were that user's as in %v, want %v", order, want)
		}
	})
}

func TestACrowdLastsUntilItsLastHaveLoadedButNotForLong(t *testing.T) {
	for _, slow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			if r.arrive(r.cfg.Loading); r.HasCrowd() {
				t.Error("clients that load without having waited count as a crowd")
			}
			r.arrive(crowd + 1)
			for range crowd + 1 {
				if !r.HasCrowd() {
					t.Fatalf("the crowd is over with %+v", r.Counts())
				}
				(<-r.loading).Loaded()
				synctest.Wait()
			}
			for ; !slow && r.Counts().Loading > fewLoading; (<-r.loading).Loaded() {
				if !r.HasCrowd() {
					t.Fatalf("the crowd is over with %+v", r.Counts())
				}
			}
			if slow {
				time.Sleep(lastLoads)
			}
			if r.HasCrowd() {
				t.Errorf("the crowd goes on with %+v", r.Counts())
			}
		})
	}
}
