package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// A drill forces a path through the server that a short run would seldom take, so that a bug there fires and the
// checker can see it. Each drill works out what to do from the workload's own rules, queries and writes.
type drill struct {
	proof   string // the event that shows that the path was taken
	applies func(*workload.Workload) bool
	// try makes one attempt, leaves the database as it found it, and reports whether the path was taken.
	try func(*driller, context.Context) bool
}

var drills = []drill{
	{"a committed write was sent again", hasSavedWrites, (*driller).resendWrites},
	{"access was revoked and given back", hasGrants, (*driller).revokeAccess},
	{"a list was emptied and refilled", hasShortLists, (*driller).emptyList},
}

// Drills returns, for each drill, the event that shows that it took place, and the event that says that the workload
// has nothing for it to work on. A run with drills must have one of the two.
func Drills() (events [][2]string) {
	for _, d := range drills {
		events = append(events, [2]string{d.proof, d.excuse()})
	}
	return events
}

func (d drill) excuse() string { return "this workload offers no drill in which " + d.proof }

const (
	drillPatience = time.Second            // for the first attempt to show an effect; later ones wait longer
	drillGap      = 500 * time.Millisecond // between two attempts under load
	longestList   = 100                    // that a drill empties

	// A run with more clients is a measurement. Emptying a list that thousands of them watch would distort it, so its
	// drills take place only before the load.
	mostClientsDrilledUnderLoad = 1000
)

// driller makes the drills of a run. It belongs to one goroutine at a time.
type driller struct {
	*crowd
	random  *rand.Rand
	wait    time.Duration // for an effect
	revoked int           // how many users lose their grants at once
	proven  []drill

	underLoad bool // an attempt may then fail because of a fault
}

// drillBeforeLoad repeats each drill until it has taken place. Nothing else commits yet, so what a client then sees is
// the drill's doing. One load process does this for the whole run.
func (c *crowd) drillBeforeLoad(ctx context.Context) *driller {
	d := &driller{crowd: c, random: c.random(drillStream), revoked: 1}
	if !c.plan.Drills || c.share.Index != 0 {
		return d
	}
	for _, next := range drills {
		if !next.applies(c.workload) {
			c.tally.Event("%s", next.excuse())
			continue
		}
		for start := time.Now(); time.Since(start) < patience && measure.Sleep(ctx, time.Millisecond); {
			if d.wait = drillPatience + time.Since(start)/10; next.try(d, ctx) {
				c.tally.Event("%s", next.proof)
				d.proven = append(d.proven, next)
				break
			}
		}
	}
	return d
}

// drillUnderLoad repeats the drills in turn until ctx ends, so that some of them meet the run's faults.
func (d *driller) drillUnderLoad(ctx context.Context) {
	if len(d.proven) == 0 || d.plan.Clients > mostClientsDrilledUnderLoad {
		return
	}
	d.wait, d.underLoad = drillPatience, true
	for turn := 0; measure.Sleep(ctx, drillGap); turn++ {
		if next := d.proven[turn%len(d.proven)]; next.try(d, ctx) {
			d.tally.Event("%s", next.proof)
		}
	}
}

// awaitAny waits until a condition holds for one of the users, under its lock.
func (d *driller) awaitAny(ctx context.Context, users []*user, holds func(*user) bool) bool {
	holdsNow := func(u *user) bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return holds(u)
	}
	for start := time.Now(); time.Since(start) < d.wait && measure.Sleep(ctx, 5*time.Millisecond); {
		if slices.ContainsFunc(users, holdsNow) {
			return true
		}
	}
	return false
}

// sees is awaitAny, and also has the state of the user that it waited for compared with SQL. If there is none, it takes the
// first user, since the reason may be a wrong answer.
func (d *driller) sees(ctx context.Context, users []*user, holds func(*user) bool) bool {
	seen := d.awaitAny(ctx, users, func(u *user) bool {
		held := holds(u)
		if held {
			u.snapshot(false)
		}
		return held
	})
	if !seen {
		users[0].mu.Lock()
		defer users[0].mu.Unlock()
		users[0].snapshot(false)
	}
	return seen
}

// draw returns up to n healthy users that have a node, in random order.
func (d *driller) draw(n int, onlyFull bool) (drawn []*user) {
	for _, seat := range d.random.Perm(len(d.seats)) {
		u, role := d.seats[seat].Load(), d.roles[seat]
		if len(drawn) < n && role.scenario == nil && (role.full || !onlyFull) && u.isQuiet() {
			drawn = append(drawn, u)
		}
	}
	return drawn
}

func hasSavedWrites(w *workload.Workload) bool {
	return slices.ContainsFunc(w.ClientWrites, func(kind *workload.ClientWrite) bool { return kind.Expect == "" })
}

// resendWrites has one full client resend a write of each kind. Only some kinds show a repeat: a second insert of the same
// key just fails.
func (d *driller) resendWrites(ctx context.Context) (resent bool) {
	for _, u := range d.draw(1, true) {
		for _, kind := range d.workload.ClientWrites {
			resent = kind.Expect == "" && d.resendWrite(ctx, u, kind) || resent
		}
	}
	return resent
}

// resendWrite makes three writes, and sends the first again before the third. The second may have changed the same row,
// so that a repeat of the first would show. A socket's writes are run in order, so once the third is settled the node has
// dealt with the repeat.
func (d *driller) resendWrite(ctx context.Context, u *user, kind *workload.ClientWrite) bool {
	saves := func() (saved bool) {
		return u.write(kind, d.clock.Now()) && d.awaitAny(ctx, []*user{u}, func(u *user) bool {
			saved = u.lastSaved
			return len(u.writing) == 0
		}) && saved
	}
	if !saves() {
		return false
	}
	device := u.device.(*full)
	conn := device.conn.Load()
	first := conn.latestWrite()
	return first != nil && saves() && conn.sendAgain(first) && saves() && device.conn.Load() == conn
}

// grant is a table whose rows give a user access, such as the members of a project.
type grant struct{ table, userColumn string }

// grantsOf finds each subquery of a read rule that requires a column to equal the token's sub.
func grantsOf(w *workload.Workload) (grants []grant) {
	var visit func(condition any, table string)
	visit = func(condition any, table string) { // the table is that of the subquery, if the condition must hold in it
		if test, ok := condition.([]any); ok && len(test) == 3 && table != "" {
			value, _ := test[2].(map[string]any)
			found := grant{table, fmt.Sprint(test[0])}
			if test[1] == "=" && value["auth"] == "sub" && !slices.Contains(grants, found) {
				grants = append(grants, found)
			}
		}
		object, _ := condition.(map[string]any)
		if subquery, ok := object["exists"].(map[string]any); ok {
			visit(subquery["where"], fmt.Sprint(subquery["from"]))
		}
		all, _ := object["and"].([]any)
		for _, branch := range all {
			visit(branch, table)
		}
		either, _ := object["or"].([]any)
		for _, branch := range either {
			visit(branch, "")
		}
	}
	for _, table := range slices.Sorted(maps.Keys(w.Rules)) {
		var condition any
		_ = json.Unmarshal(w.Rules[table].Read, &condition) // a table without a read rule has no grants
		visit(condition, "")
	}
	return grants
}

func hasGrants(w *workload.Workload) bool { return len(grantsOf(w)) > 0 }

// losses collects the rows that commits take from a user, apart from the rows of the grants themselves.
type losses struct {
	grants []grant
	rows   []part.RowID
}

func (l *losses) patched(p *protocol.Patch, s *schema) {
	if len(p.Queries) > 0 { // a query that is dropped takes rows too
		return
	}
	for table, key := range p.Deletes.All() {
		if !slices.ContainsFunc(l.grants, func(g grant) bool { return g.table == s.Tables[table].Name }) {
			l.rows = append(l.rows, s.nameOf(table, key).row)
		}
	}
}

// revokeAccess deletes all grants of some users, and puts them back once one of those has lost other rows. Not every
// user depends on a grant, so it takes four times as many after an attempt in which none did.
func (d *driller) revokeAccess(ctx context.Context) bool {
	grants, users := grantsOf(d.workload), d.draw(d.revoked, false)
	if len(users) == 0 {
		return false
	}
	watch := func(start bool) {
		for _, u := range users {
			u.mu.Lock()
			if u.losses = nil; start {
				u.losses = &losses{grants: grants}
			}
			u.mu.Unlock()
		}
	}
	watch(true)
	defer watch(false)
	var removals []removal
	for _, g := range grants {
		r := removal{table: g.table}
		for _, u := range users {
			r.matches = append(r.matches, workload.Values{g.userColumn: u.claims["sub"]})
		}
		removals = append(removals, r)
	}
	lost := d.without(removals, func() bool {
		return d.sees(ctx, users, func(u *user) bool { return len(u.losses.rows) > 0 })
	})
	if !lost && !d.underLoad {
		d.revoked = min(4*d.revoked, len(d.seats))
	}
	return lost && d.sees(ctx, users, func(u *user) bool {
		return slices.ContainsFunc(u.losses.rows, func(id part.RowID) bool { return u.replica.rows.get(id) != 0 })
	})
}

// shortLimit returns a query's limit, or 0 unless it is a list that a drill may empty.
func shortLimit(query json.RawMessage) int {
	var list struct{ Limit int }
	if json.Unmarshal(query, &list) != nil || list.Limit < 2 || list.Limit > longestList {
		return 0
	}
	return list.Limit
}

// hasShortLists looks only at the queries that a pane opens.
func hasShortLists(w *workload.Workload) bool {
	for _, p := range w.Panes {
		if slices.ContainsFunc(p.Queries, func(name string) bool { return shortLimit(w.Queries[name]) > 0 }) {
			return true
		}
	}
	return false
}

// emptyList deletes every row of a list that has reached its limit, and puts them back once others have taken their
// place. A node may keep a few spare rows behind a list, but to replace them all it must go back to its copy.
func (d *driller) emptyList(ctx context.Context) bool {
	users := d.draw(1, true)
	if len(users) == 0 {
		return false
	}
	lists := users[0].fullLists()
	if len(lists) == 0 {
		return false
	}
	list := lists[d.random.IntN(len(lists))]
	return d.without([]removal{list.removal}, func() bool {
		return d.sees(ctx, users, func(*user) bool { return list.isRefilled() })
	})
}

// without deletes rows in one transaction, calls meanwhile, and puts the rows back. It reports whether all went well and
// meanwhile returned true. The rows go back even if the load has stopped, or if Postgres is down for a while.
func (d *driller) without(removals []removal, meanwhile func() bool) bool {
	err := remove(d.ctx, d.plan.Upstream, removals)
	seen := err == nil && meanwhile()
	undone := putBack(d.ctx, d.plan.Upstream, removals)
	for start := time.Now(); undone != nil && !isPermanent(undone) && time.Since(start) < patience; {
		measure.Sleep(d.ctx, 200*time.Millisecond)
		undone = putBack(d.ctx, d.plan.Upstream, removals)
	}
	if err := errors.Join(err, undone); isPermanent(err) {
		d.tally.Event("a drill's statement failed: %v", err)
	}
	return seen && undone == nil
}
