package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	timerate "golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
)

// claimWarningGap is the least time between two log lines about one claim. An app may leave a claim out of most tokens
// on purpose, as with a role that only administrators have.
const claimWarningGap = 10 * time.Minute

// claimMonitor tells the operator of tokens that lack a claim which the rules read, or that have it in the wrong type.
// Such a claim grants nothing, and all that its user sees is that rows are absent. Any goroutine may use the monitor.
type claimMonitor struct {
	missing, mistyped atomic.Int64 // tokens
	own               atomic.Pointer[ownReading]

	mu       sync.Mutex
	schema   *row.Schema // whose rules these are
	rules    *permit.Rules
	parts    query.PartSample
	sampled  time.Time
	warnings map[query.UnusableClaim]*timerate.Sometimes // at most two for each use of a claim in the rules
}

func (m *claimMonitor) check(schema *row.Schema, who auth.Identity, cfg *Config) {
	if schema == nil || who.SignedOut {
		return
	}
	var missing, mistyped bool
	rules, parts := m.rulesOf(schema), m.partsOf(cfg.SampleParts)
	for _, claim := range append(query.Unusable(rules.Claims, who.Claims), parts.Mistyped(who.Claims)...) {
		message := "a token lacks a claim that the rules read, so the tests of that claim grant it nothing"
		if claim.Missing {
			missing = true
		} else {
			mistyped = true
			message = "a token has a claim that is not a value of the type that the rules compare it with, " +
				"or a sub that is not spelled as Postgres prints it, so the tests of that claim grant it nothing"
		}
		m.warning(claim).Do(func() { cfg.Log.Warn(message, "claim", claim.Name, "type", claim.Type.Name, "user", who.User) })
	}
	if missing {
		m.missing.Add(1)
	}
	if mistyped {
		m.mistyped.Add(1)
	}
}

func (m *claimMonitor) rulesOf(schema *row.Schema) *permit.Rules {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.schema != schema {
		m.rules, _ = permit.RulesOf(schema) // the engine tells the operator of any that do not fit
		m.schema, m.warnings = schema, map[query.UnusableClaim]*timerate.Sometimes{}
		m.parts, m.sampled = nil, time.Time{}
	}
	return m.rules
}

// partsOf returns a recent sample of the parts of jsonb values that the rules compare with claims.
func (m *claimMonitor) partsOf(sample func(*permit.Rules) query.PartSample) query.PartSample {
	const sampleEvery = time.Minute
	m.mu.Lock()
	defer m.mu.Unlock()
	if sample != nil && len(m.rules.Parts) > 0 && time.Since(m.sampled) > sampleEvery {
		m.parts, m.sampled = sample(m.rules), time.Now()
	}
	return m.parts
}

type ownReading struct {
	schema *row.Schema
	reads  bool
}

// readsOwn reports whether a rule or a declared query reads one of ownClaims. It takes no lock, since heartbeats ask.
func (m *claimMonitor) readsOwn(schema *row.Schema) bool {
	last := m.own.Load()
	if last == nil || last.schema != schema {
		last = &ownReading{schema, schema != nil && readsOwnClaim.Match(slices.Concat(schema.Rules, schema.Queries, schema.KeptQueries))}
		m.own.Store(last)
	}
	return last.reads
}

func (m *claimMonitor) warning(claim query.UnusableClaim) *timerate.Sometimes {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.warnings[claim] == nil {
		m.warnings[claim] = &timerate.Sometimes{Interval: claimWarningGap}
	}
	return m.warnings[claim]
}
