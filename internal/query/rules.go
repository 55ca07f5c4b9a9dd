package query

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Rules says who may read each table, and has the rules for writing beside that. What has no rule is denied.
type Rules struct {
	Writes *WriteRules

	read       map[uint32]*condTemplate
	rooms      map[uint32]*condTemplate
	families   map[familyName]*condTemplate // the read rules of the guarded ones
	secret     secrets
	subqueries map[uint32][]*row.Table // the tables that those look into
	claims     []ClaimUse
	parts      []comparedPart
	public     []uint32 // the tables that signed-out clients may read
	session    sessionRule

	// Stored rules may have been left behind by a migration. What no longer fits is then noted here, and denies.
	stored bool
	broken brokenRules
}

// ParseRules checks the configuration's "rules", as docs/permissions.md describes them, against the schema.
func ParseRules(schema *row.Schema, text []byte) (*Rules, error) {
	r := &Rules{
		read: map[uint32]*condTemplate{}, families: map[familyName]*condTemplate{}, secret: secrets{},
		subqueries: map[uint32][]*row.Table{}, broken: brokenRules{}, rooms: map[uint32]*condTemplate{},
	}
	r.Writes = newWriteRules(r.broken)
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
		fields, err := object(tables[name], "rules."+name, "read", "write", "insert", "update", "delete", "secret", "public",
			"families", "session", "room")
		if err != nil {
			return nil, err
		}
		for _, kind := range sortedNames(fields) {
			if err := r.add(schema, t, kind, fields[kind]); err != nil {
				return nil, err
			}
		}
		for _, verb := range verbs {
			if err := r.Writes.checkVerb(t, verb); err != nil {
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
	if kind == "families" {
		return r.addFamilies(schema, t, tree)
	}
	if kind == "session" {
		return r.addSession(schema, t, tree)
	}
	if kind == "public" {
		return r.parsePublic(t, tree)
	}
	if verbFields[Verb(kind)] != nil {
		return r.addVerb(schema, t, Verb(kind), tree)
	}
	c, tables, err := r.parseRule(schema, t, "rules."+t.Name+"."+kind, tree)
	if err != nil {
		return err
	}
	if kind == "read" {
		r.read[t.ID], r.subqueries[t.ID] = c, append(r.subqueries[t.ID], tables...)
	} else if kind == "room" {
		r.rooms[t.ID] = c
	} else {
		r.Writes.short[t.ID] = c
	}
	return nil
}

// parseRule reads one condition, and also returns the tables of its subqueries.
func (r *Rules) parseRule(schema *row.Schema, t *row.Table, path string, tree any) (*condTemplate, []*row.Table, error) {
	p := parser{schema: schema, rule: true}
	c, err := p.cond(tree, t, false, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	r.Writes.noteDependencies(path, t, c)
	r.noteClaims(c)
	return c, p.tables, nil
}

// Read returns the condition on which a user may read a row of the table.
func (r *Rules) Read(t *row.Table, claims Values) *Cond {
	return r.bindRead(t, binderFor(claims))
}

func (r *Rules) bindRead(t *row.Table, b binder) *Cond {
	if !slices.Contains(r.public, t.ID) && !is(empty{}, b.read(claimName(signedOutClaim))) {
		return never
	}
	return b.bindRule(r.read[t.ID])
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
