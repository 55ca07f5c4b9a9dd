package engine

import (
	"math"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	// Migrations come in runs, so groups that are still being served wait until there has been none for this long.
	quietAfter = time.Second
	// Nobody waits for them, so scouting gets only this much of each leastSleep, while few views are being opened.
	scoutTime     = leastSleep / 8
	quietOpenings = openingsAhead
)

// stage is what all loops share of one schema.
type stage struct {
	state    gateway.State // the part that never changes
	compiler *query.Compiler
	since    uint64 // the version that it began at; 0 for the first
}

// tick comes with the stage of the latest whole version.
type tick struct {
	store.Tick
	stage *stage
}

func (c *crew) newStage(epoch row.Epoch) *stage {
	rules, err := query.RulesOf(epoch.Schema)
	if err != nil {
		c.config.Log.Warn("some rules do not fit the schema, so their tables are closed; "+
			"unless a column is only being filled, correct them and run levada apply", "error", err)
	}
	s := &stage{state: gateway.State{Ready: true, Epoch: epoch}, compiler: query.NewCompiler(epoch.Schema, rules)}
	declared, err := declare.Parse(epoch.Schema, epoch.Schema.Queries)
	if err != nil {
		c.config.Log.Warn("some declared queries do not fit the schema; "+
			"unless a column is only being filled, correct them and run levada apply", "error", err)
	}
	s.compiler.Policy = declared.Policy(!c.config.DeclaredOnly, c.config.Log)
	s.state.Schema, s.state.SchemaID = epoch.Schema.Public()
	return s
}

func (c *crew) staged(t store.Tick) tick {
	if t.Schema != nil {
		c.schema = t.Schema
	}
	if epoch := c.next.state.Epoch; !t.More && epoch.Schema != c.schema {
		c.next = c.newStage(row.Epoch{ID: epoch.ID, Schema: c.schema})
		c.next.since = t.Version
		c.config.Log.Info("the schema has changed, or an index is built",
			"schema", c.schema.Number, "version", t.Version)
	}
	return tick{t, c.next}
}

// oldest returns the least version of any loop, and a stage that every loop has reached and that is at least as new.
func (c *crew) oldest() (version uint64, s *stage) {
	loops := c.all()
	version = math.MaxUint64
	for _, l := range loops {
		version = min(version, l.version.Load())
	}
	for _, l := range loops { // only now, since a loop stores its stage first
		if own := l.stage.Load(); s == nil || own.since < s.since {
			s = own
		}
	}
	return version, s
}

// usher moves groups on after a migration, the urgent ones as fast as views open. It reports whether any is left.
func (l *loop) usher() bool {
	hub, start := l.hub, l.now()
	opening := func() int { return int(hub.Stats.Opening - hub.Stats.Parked) }
	if start >= l.moveAt { // so that no flood of openings keeps a group on its schema
		hub.MoveOn()
		l.moveAt = start + leastSleep
	}
	for opening() < 2*openingsAhead*openers() && hub.MoveOn() {
		if l.now()-start >= turn {
			l.requests.signal() // it goes on after the ticks and patches, with no sleep
			break
		}
	}
	if start >= l.scoutAt && hub.Lingering() > 0 {
		for until := l.now() + scoutTime; l.now() < until && opening() <= quietOpenings && hub.Scout(); {
		}
		l.scoutAt = start + leastSleep
	}
	return hub.Lingering() > 0
}
