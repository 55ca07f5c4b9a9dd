package permit

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// The session rule says who may be connected at all. One table has it among its rules, as {"while": COND} if a user needs a
// row that meets the condition, or as {"unless": COND} if such a row shuts the user out. So it is a subquery with no join.

// errSessionRule is for clients, so it does not quote the rule.
var errSessionRule = errors.New("the session rule does not fit the schema since a migration")

// sessionRule is the zero value if there is none.
type sessionRule struct {
	exists  *query.Rule
	broken  bool // a migration has left it behind, so nobody can be said to have a session
	awaited bool // it is broken only until a backfill ends
}

func (r *Rules) addSession(schema *row.Schema, t *row.Table, tree any) (err error) {
	path := "rules." + t.Name + ".session"
	fields, _ := tree.(map[string]any)
	switch {
	case r.session.exists != nil:
		return fmt.Errorf("%s: only one table may have a session rule; test the other in a subquery", path)
	case len(fields) == 1 && fields["while"] != nil:
		tree = map[string]any{"exists": map[string]any{"from": t.Name, "where": fields["while"]}}
	case len(fields) == 1 && fields["unless"] != nil:
		tree = map[string]any{"not": map[string]any{"exists": map[string]any{"from": t.Name, "where": fields["unless"]}}}
	default:
		return fmt.Errorf(`%s: give {"while": CONDITION} or {"unless": CONDITION}`, path)
	}
	r.session.exists, err = r.parseRule(schema, t, path, tree)
	return err
}

// addStoredSession adds the schema's own session rule, if it has one. That counts even if its table is gone.
func (r *Rules) addStoredSession(schema *row.Schema, texts *ruleTexts) error {
	name := texts.sessionTable()
	if name == "" {
		return nil
	}
	tree, err := query.Decode(texts.of(name)["session"])
	if t := schema.Table(name); t == nil || t.Closed {
		err = fmt.Errorf("rules.%s.session: the table is missing or closed, so nobody can connect", name)
	} else if err == nil {
		err = r.addSession(schema, t, tree)
	}
	if r.session.broken = err != nil; r.session.broken {
		r.session.exists = nil
	}
	return err
}

func (x *ruleTexts) findSessionTable() string {
	if bytes.Contains(x.whole, []byte(`"session"`)) { // which spares most apps the search
		for name, rules := range x.byTable() {
			if row.HasSessionRule(rules) {
				return name
			}
		}
	}
	return ""
}

// HasSessionRule reports whether there is one, though it may be broken.
func (r *Rules) HasSessionRule() bool { return r.session.exists != nil || r.session.broken }

// SessionTables returns those that the session rule reads.
func (r *Rules) SessionTables() []*row.Table {
	if r.session.exists == nil {
		return nil
	}
	return r.session.exists.Tables
}

// Session returns the condition on which a token has a session: a constant, or a subquery with no join. It fails while
// that cannot be told.
func (r *Rules) Session(claims query.Values) (*query.Cond, error) {
	if !r.HasSessionRule() {
		return query.Constant(true), nil
	}
	return r.session.bind(query.ForClaims(claims))
}

func (s sessionRule) bind(b *query.Binding) (*query.Cond, error) {
	if s.broken {
		return query.Never, errSessionRule
	}
	return b.Rule(s.exists), nil
}

// HasSessionRule reports whether a client with these claims needs a session. A signed-out client has no session to end.
func (b *Book) HasSessionRule(claims query.Values) bool {
	return b.texts.sessionTable() != "" && (claims[signedOutClaim] == nil || claims[query.SubjectClaim] != nil)
}

// Session is Rules.Session for the schema's own rule. Awaited goes with an error that a backfill will end.
func (b *Book) Session(claims *query.Binding) (_ *query.Cond, awaited bool, _ error) {
	b.parseSession.Do(func() {
		r := newStoredRules(b.schema)
		if r.addStoredSession(b.schema, b.texts) != nil { // the operator hears why through RulesOf
			filled := b.schema.Backfilled()
			r.session.awaited = newStoredRules(filled).addStoredSession(filled, b.texts) == nil
		}
		b.session = r.session
	})
	rule, err := b.session.bind(claims)
	return rule, b.session.awaited, err
}
