package query

import (
	"encoding/json"
	"fmt"

	"github.com/levada-sync/levada/internal/row"
)

// Rules says who may read and write each table. What has no rule is denied.
type Rules struct {
	read, write map[uint32]*condTemplate
	broken      map[ruleName]bool
	secret      secrets
	sources     map[uint32]source // of the read rules
	claims      []ClaimUse
}

// source is what a read rule brings into the forms and plans of its table.
type source struct {
	text    string
	tables  []*row.Table // of its subqueries
	privacy []byte       // its key
}

// ParseRules checks {"TABLE": {"read": COND, "write": COND, "secret": [COLUMN]}} against the schema.
func ParseRules(schema *row.Schema, text []byte) (*Rules, error) {
	r := &Rules{read: map[uint32]*condTemplate{}, write: map[uint32]*condTemplate{}, secret: secrets{}}
	r.sources = map[uint32]source{}
	if len(text) == 0 || string(text) == "null" {
		return r, nil
	}
	tree, err := decode(text)
	if err != nil {
		return nil, fmt.Errorf("rules: %w", err)
	}
	tables, err := object(tree, "rules")
	if err != nil {
		return nil, err
	}
	for _, name := range sortedNames(tables) {
		t := schema.Table(name)
		if t == nil {
			return nil, fmt.Errorf("rules: no synced table is called %q; add it to the configuration's tables", name)
		}
		fields, err := object(tables[name], "rules."+name, "read", "write", "secret")
		if err != nil {
			return nil, err
		}
		for _, kind := range sortedNames(fields) {
			if err := r.add(schema, t, kind, fields[kind]); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

func (r *Rules) add(schema *row.Schema, t *row.Table, kind string, tree any) error {
	if kind == "secret" {
		return r.secret.parse(t, tree)
	}
	p := parser{schema: schema, rule: true}
	c, err := p.cond(tree, t, false, 0)
	if err != nil {
		return fmt.Errorf("rules.%s.%s: %w", t.Name, kind, err)
	}
	r.noteClaims(c)
	if kind == "read" {
		r.read[t.ID] = c
		text, _ := json.Marshal(tree) // it came out of JSON
		r.sources[t.ID] = source{string(text), p.tables, r.privacy(t, false).key()}
	} else {
		r.write[t.ID] = c
	}
	return nil
}

// Read returns the condition on which a user may read a row of the table.
func (r *Rules) Read(t *row.Table, claims Values) *Cond {
	return binder{claims: claims}.bindRule(r.read[t.ID])
}

// Write returns the condition that a row must meet, before and after, for a user to change it.
func (r *Rules) Write(t *row.Table, claims Values) *Cond {
	return binder{claims: claims}.bindRule(r.write[t.ID])
}

func (b binder) bindRule(rule *condTemplate) *Cond {
	if rule == nil {
		return never
	}
	b.rule = true
	if c := b.cond(rule); b.err == nil {
		return c
	}
	return never // a claim that is too long, or a broken pattern
}
