package load

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// A thin client cannot know that a row is missing: its digest agrees with a node that has forgotten the row too. So
// clients are drawn at random to give the checker a snapshot, which it compares with SQL in full. Half of the plan's
// spot checks are made while the load runs, and half when clients end.

// snapshots holds those of one crowd until the run is over. Any goroutine may use it.
type snapshots struct {
	mu  sync.Mutex
	all []*history.Snapshot
}

func (s *snapshots) add(snapshot *history.Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, snapshot)
}

func (c *crowd) saveSnapshots() error {
	c.snapshots.mu.Lock()
	defer c.snapshots.mu.Unlock()
	name := fmt.Sprintf("clients-%d%s", c.share.Index, history.SnapshotExtension)
	return history.WriteSnapshots(filepath.Join(c.histories, name), c.snapshots.all)
}

// spotCheck draws users until ctx ends. Every other one gives its snapshot right after its next patch, because a state
// that is wrong only until the following patch would seldom be met at a random time.
func (c *crowd) spotCheck(ctx context.Context) {
	share := float64(len(c.seats)) / float64(c.plan.Clients)
	rate := float64(c.plan.SpotChecks) / 2 * share / float64(c.plan.WarmupSeconds+c.plan.Seconds)
	if rate == 0 {
		return
	}
	random := c.random(spotCheckStream)
	workload.Arrivals(ctx, func() float64 { return random.ExpFloat64() / rate }, func(time.Time) {
		u := c.seats[random.IntN(len(c.seats))].Load()
		u.mu.Lock()
		defer u.mu.Unlock()
		if random.IntN(2) == 0 {
			u.snapshotsDue++
		} else {
			u.snapshot(false)
		}
	})
}

// endChance is the probability that a user is checked when it leaves, or when the run ends.
func (c *crowd) endChance() float64 {
	ends := float64(c.plan.Clients) * (1 + c.plan.Churn*float64(c.plan.WarmupSeconds+c.plan.Seconds))
	return float64(c.plan.SpotChecks) / 2 / ends
}

// subscriptions follows the state of a user's queries as the patches tell it, from their opening until they are dropped.
type subscriptions map[uint32]subscription

type subscription struct {
	protocol.Query // has no text if the device opened the query by itself
	answered       bool
	complete       bool
}

func (s subscriptions) opened(ids []uint32, texts []json.RawMessage, params workload.Values) {
	for i, id := range ids {
		s[id] = subscription{Query: protocol.Query{ID: id, Query: texts[i], Params: params}}
	}
}

func (s subscriptions) patched(p *protocol.Patch) {
	if p.First {
		for id, known := range s {
			known.complete = false
			s[id] = known
		}
	}
	listed := make(map[uint32]bool, len(p.Queries))
	for _, told := range p.Queries {
		if listed[told.ID] = true; told.State == protocol.Loading {
			continue
		}
		known := s[told.ID]
		known.answered, known.complete = true, told.State == protocol.Complete
		s[told.ID] = known
		if !known.complete && told.Code != protocol.Migrating {
			delete(s, told.ID)
		}
	}
	if p.First { // which drops, without saying so, every query that the hello left out
		for id, known := range s {
			if known.answered && !listed[id] {
				delete(s, id)
			}
		}
	}
}

// snapshot gives the checker all that the user holds now. The caller holds the user's lock.
func (u *user) snapshot(final bool) {
	r := &u.replica
	if r.schema == nil {
		return
	}
	s := &history.Snapshot{
		Client: u.name, Micros: int64(u.crowd.clock.Now()), Version: r.position.Version, Final: final,
		Claims: u.who.Claims, Schema: r.schema.text,
		Keys: make(protocol.Items, 0, usualItemBytes*r.rows.len), Hashes: make([]uint32, 0, r.rows.len),
	}
	for _, known := range u.subscriptions {
		if known.complete && known.Query.Query == nil {
			u.crowd.tally.Event("a spot check was left out, as the client had a query that the lab did not open")
			return
		} else if known.complete {
			s.Queries = append(s.Queries, known.Query)
		}
	}
	for ref := range r.rows.all() {
		s.Keys, s.Hashes = s.Keys.Append(ref.row().table, ref.key()), append(s.Hashes, ref.row().term)
	}
	u.crowd.snapshots.add(s)
}
