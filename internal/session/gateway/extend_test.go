package gateway

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

// briefToken lasts 3 s, and has these claims and the time of its making.
func briefToken(t *testing.T, claims string) string {
	var values query.Values
	must(t, json.Unmarshal([]byte(claims), &values))
	values["iat"], _ = json.Marshal(time.Now().Unix())
	token, err := auth.Sign(testAuth, values, time.Now().Add(3*time.Second))
	must(t, err)
	return token
}

func TestAnExtendedTokenOutlastsEachWaitForTheFirstPatch(t *testing.T) {
	for name, wait := range map[string]func(*testing.T, *rig, *protocol.Hello) (p *peer, end func()){
		"in the line": func(t *testing.T, r *rig, hello *protocol.Hello) (*peer, func()) {
			r.change(func(s *State) { s.Opening = 40 })
			r.greet(helloOf(2))
			ahead := receive(t, r.joins)
			return r.greet(hello), ahead.Loaded
		},
		"for its content": func(_ *testing.T, r *rig, hello *protocol.Hello) (*peer, func()) {
			hello.Held = &protocol.Held{}
			p := r.greet(hello)
			return p, func() { p.send(&protocol.Have{Content: contentOf("ab")}) }
		},
		"to join": func(_ *testing.T, r *rig, hello *protocol.Hello) (*peer, func()) {
			let := make(chan struct{})
			r.onJoin = func(g *joined) {
				select {
				case <-let:
				case <-g.Gone:
				}
				r.joins <- g
			}
			return r.greet(hello), func() { close(let) }
		},
		"in the engine": func(_ *testing.T, r *rig, hello *protocol.Hello) (*peer, func()) { return r.greet(hello), func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, r *rig) {
				hello := helloOf(1)
				hello.Token = briefToken(t, `{"sub": 1}`)
				p, end := wait(t, r, hello)
				expect[*protocol.Welcome](p)
				for range 10 {
					time.Sleep(2 * time.Second)
					p.send(&protocol.Token{Token: briefToken(t, `{"sub": 1}`), Extend: true})
				}
				end()
				g := receive(t, r.joins)
				took := elapsed(func() { p.expectError(protocol.TokenExpired) })
				if receive(t, g.left); took < 3*time.Second || took > 3250*time.Millisecond || len(g.calls) > 0 {
					t.Errorf("the last token, of 3 s, lasted %v, and the engine was given %v", took, g.calls)
				}
			}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
		})
	}
}

func TestOnlyATokenThatGrantsTheSameExtendsAnother(t *testing.T) {
	const admin, readsIssue = `{"sub": 1, "role": "admin"}`, `{"where": ["until", ">", {"auth": "iat"}]}`
	for name, c := range map[string]struct {
		claims, forged string
		schema         row.Schema
	}{
		"another user":                {claims: `{"sub": 2, "role": "admin"}`},
		"another role":                {claims: `{"sub": 1, "role": "guest"}`},
		"no role":                     {claims: `{"sub": 1}`},
		"a forgery":                   {claims: admin, forged: "AAAA"},
		"a rule reads the time":       {claims: admin, schema: row.Schema{Rules: []byte(`{"doc": ` + readsIssue + `}`)}},
		"a declared query reads that": {claims: admin, schema: row.Schema{Queries: []byte(`[` + readsIssue + `]`)}},
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, r *rig) {
				r.change(func(s *State) { s.Epoch.Schema = &c.schema })
				hello := helloOf(1)
				hello.Token = briefToken(t, admin)
				p, _ := r.connect(hello)
				time.Sleep(2 * time.Second)
				p.send(&protocol.Token{Token: briefToken(t, c.claims) + c.forged, Extend: true})
				if took := elapsed(func() { p.expectError(protocol.TokenExpired) }); took > 1250*time.Millisecond {
					t.Errorf("the last second of a token lasted %v", took)
				}
			})
		})
	}
}

func TestAnExtensionLapsesOnceARuleReadsTheTimeOfTheToken(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := helloOf(1)
		hello.Token = briefToken(t, `{"sub": 1}`)
		p, _ := r.connect(hello)
		for range 3 {
			time.Sleep(2 * time.Second)
			p.send(&protocol.Token{Token: briefToken(t, `{"sub": 1}`), Extend: true})
		}
		time.Sleep(time.Second)
		r.change(func(s *State) {
			s.Epoch.Schema = &row.Schema{Rules: []byte(`{"doc": {"where": ["until", ">", {"auth": "iat"}]}}`)}
		})
		if took := elapsed(func() { p.expectError(protocol.TokenExpired) }); took > 250*time.Millisecond {
			t.Errorf("the rule was given the iat of an expired token for %v", took)
		}
	})
}
