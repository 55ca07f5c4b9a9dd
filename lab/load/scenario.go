package load

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// scenario is a way in which some users are not healthy. Their waits are reported apart, and losing a socket is no miss
// for them, but they must keep every promise and converge like the rest.
type scenario struct {
	// play runs for each of its users from the start of the writes, and leaves the user healthy when ctx ends.
	play func(ctx context.Context, u *user)

	proof        string // an event that shows that it took place
	resumed      string // the event of resuming, if that is part of it
	tokenLife    time.Duration
	mayBeRefused bool
	thinOnly     bool
	throttled    bool
	attacks      bool // it loads the node from its user's account
}

const (
	returned   = "a client came back after an absence"
	trickled   = "a client read slowly"
	renewed    = "a client came back after its token had expired"
	lurked     = "a hostile client opened queries that are costly only to keep"
	knocked    = "a stranger was turned away"
	overBudget = "a query over the budget was refused"
)

// The scenarios that other packages name.
const (
	SlowReaders = "slow-readers"
	Hostile     = "hostile"
	Lurking     = "lurking"
	Strangers   = "strangers"
)

var scenarios = map[string]*scenario{
	"absence":         {play: absence, proof: returned, resumed: returned},
	SlowReaders:       {play: readSlowly, proof: trickled, throttled: true},
	"expiring-tokens": {play: expireTokens, proof: renewed, resumed: renewed, tokenLife: 3 * time.Second},
	"over-budget":     {play: askTooMuch, proof: overBudget, mayBeRefused: true, thinOnly: true},
	Lurking:           {play: lurk, proof: lurked, attacks: true, mayBeRefused: true, thinOnly: true},
	Strangers:         {play: knock, proof: knocked, thinOnly: true},
	Hostile:           {play: attack, proof: attacked, attacks: true, mayBeRefused: true},
}

// Scenarios lists the names that a Shape may have.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// NeedsAnyQuery reports whether a scenario's clients make up queries. The scenario tests what a node does with those
// queries, so the nodes must not simply refuse them as undeclared.
func NeedsAnyQuery(scenario string) bool { return scenarios[scenario].mayBeRefused }

// Proof returns the event that a run with this scenario must have.
func Proof(scenario string) string { return scenarios[scenario].proof }

// role is what the occupant of a seat is, through the whole run.
type role struct {
	full     bool
	scenario *scenario // nil for a healthy user
}

// cast draws the role of each seat. It must be at random: workloads often give every k-th client something special,
// and so any even spread of the full clients can miss all of those, or meet only those.
//
// Each scenario gets at least one thin client and one full one, where there are enough, but healthy ones stay the
// greater part.
func (c *crowd) cast() []role {
	from, to := c.share.Share(c.plan.FullClients)
	roles, names := make([]role, len(c.seats)), c.plan.Scenarios
	fulls := min(to-from, len(roles))
	for place, seat := range c.random(castStream).Perm(len(roles)) {
		r, rank, peers := role{}, place-fulls, len(roles)-fulls
		if place < fulls {
			r.full, rank, peers = true, place, fulls
		}
		if rank < min(peers/2, len(names)*int(math.Ceil(c.plan.ScenarioShare*float64(peers)))) {
			if s := scenarios[names[rank%len(names)]]; !s.thinOnly || !r.full {
				r.scenario = s
			}
		}
		roles[seat] = r
	}
	return roles
}

// spell draws a time of about this share of the run.
func spell(plan *part.Plan, share float64) time.Duration {
	whole := time.Duration(plan.Seconds+plan.WarmupSeconds) * time.Second
	return time.Duration((0.5 + rand.Float64()) * share * float64(whole))
}

// absence takes the user offline for much of the run. It goes on navigating, and queues writes of every kind.
func absence(ctx context.Context, u *user) {
	const writesOfKind = 5
	for measure.Sleep(ctx, spell(u.crowd.plan, 0.1)) {
		u.uplink.SetOffline(true)
		away := spell(u.crowd.plan, 0.5)
		for i := 0; i < writesOfKind && measure.Sleep(ctx, away/writesOfKind); i++ {
			for _, kind := range u.crowd.workload.ClientWrites {
				u.write(kind, u.crowd.clock.Now())
			}
		}
		u.uplink.SetOffline(false)
		for !u.isQuiet() && measure.Sleep(ctx, 100*time.Millisecond) {
		}
	}
}

func readSlowly(ctx context.Context, u *user) {
	u.uplink.SetTrickling(true)
	<-ctx.Done()
	u.uplink.SetTrickling(false)
	u.crowd.tally.Event(trickled)
}

// expireTokens lets a thin device's token lapse, and then renews it in time for a while. A full client always renews.
func expireTokens(ctx context.Context, u *user) {
	life := u.scenario.tokenLife
	for measure.Sleep(ctx, 2*life) {
		for i := 0; i < 6 && measure.Sleep(ctx, life/3); i++ {
			u.mu.Lock()
			u.device.refreshToken()
			u.mu.Unlock()
		}
	}
}

// askTooMuch opens, in turn, whole tables, which may be answered if they are small, and a query that joins a table to
// itself so often that no budget allows it.
func askTooMuch(ctx context.Context, u *user) {
	const bombDepth = 200
	turn := 0
	keepAsking(ctx, u, func(tables []*row.Table) json.RawMessage {
		turn++
		return nested(tables[u.random.IntN(len(tables))], turn%2*bombDepth)
	}, func(state protocol.QueryState) {
		if state.State == protocol.Refused {
			u.crowd.tally.Event(overBudget)
		}
	})
}

// keepAsking opens one query after another, each for a few seconds. It calls both functions with the user's lock held.
func keepAsking(
	ctx context.Context, u *user, next func([]*row.Table) json.RawMessage, answer func(protocol.QueryState),
) {
	for ctx.Err() == nil {
		u.mu.Lock()
		var ids []uint32
		if s := u.replica.schema; s != nil {
			ids = u.open([]json.RawMessage{next(s.queried)}, nil)
		}
		for _, id := range ids {
			u.opening[id] = opening{due: u.crowd.clock.Now(), answer: answer}
		}
		u.mu.Unlock()
		measure.Sleep(ctx, time.Second+rand.N(4*time.Second))
		u.mu.Lock()
		u.close(ids)
		u.mu.Unlock()
	}
}

func nested(table *row.Table, depth int) json.RawMessage {
	on := map[string]string{}
	for _, column := range table.Key {
		on[table.Columns[column].Name] = table.Columns[column].Name
	}
	query := map[string]any{"from": table.Name}
	for range depth {
		query["on"] = on
		query = map[string]any{"from": table.Name, "related": map[string]any{"again": query}}
	}
	text, _ := json.Marshal(query) // it has only strings and maps
	return text
}
