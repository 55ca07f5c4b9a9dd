// Package permit owns the rules: who may read, write, connect and be in a room. It parses them, from a configuration or as a
// schema has them stored, and joins those for reading to a query.
//
// It promises that what has no rule, or a rule that a migration has broken, is denied; and that a secured query has only rows
// and column families that its user may read, at every depth. Rules never change once parsed, and any goroutine may use them.
package permit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Rules says who may read each table, and has the rules for writing beside that. What has no rule is denied.
type Rules struct {
	Writes *WriteRules
	Claims []query.ClaimUse     // each way in which the rules read a claim
	Parts  []query.ComparedPart // of jsonb values

	read       map[uint32]*query.Rule
	rooms      map[uint32]*query.Rule
	families   map[familyName]*query.Rule // the read rules of the guarded ones
	secret     Secrets
	subqueries map[uint32][]*row.Table // the tables that those look into
	public     []uint32                // the tables that signed-out clients may read
	session    sessionRule

	// Stored rules may have been left behind by a migration. What no longer fits is then noted here, and denies.
	stored bool
	broken brokenRules
}

// ParseRules checks the configuration's "rules", as docs/permissions.md describes them, against the schema.
func ParseRules(schema *row.Schema, text []byte) (*Rules, error) {
	r := &Rules{
		read: map[uint32]*query.Rule{}, families: map[familyName]*query.Rule{}, secret: Secrets{},
		subqueries: map[uint32][]*row.Table{}, broken: brokenRules{}, rooms: map[uint32]*query.Rule{},
	}
	r.Writes = newWriteRules(r.broken)
	if len(text) == 0 || string(text) == "null" {
		return r, nil
	}
	tree, err := query.Decode(text)
	if err != nil {
		return nil, fmt.Errorf("rules: %w", err)
	}
	tables, err := query.Object(tree, "rules")
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		t := schema.Table(name)
		if t == nil {
			return nil, fmt.Errorf("rules: no synced table is called %q; add it to the configuration's tables", name)
		}
		fields, err := query.Object(tables[name], "rules."+name, "read", "write", "insert", "update", "delete", "secret", "public",
			"families", "session", "room")
		if err != nil {
			return nil, err
		}
		for _, kind := range slices.Sorted(maps.Keys(fields)) {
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
	c, err := r.parseRule(schema, t, "rules."+t.Name+"."+kind, tree)
	if err != nil {
		return err
	}
	if kind == "read" {
		r.read[t.ID], r.subqueries[t.ID] = c, append(r.subqueries[t.ID], c.Tables...)
	} else if kind == "room" {
		r.rooms[t.ID] = c
	} else {
		r.Writes.short[t.ID] = c
	}
	return nil
}

// Read returns the condition on which a user may read a row of the table.
func (r *Rules) Read(t *row.Table, claims query.Values) *query.Cond {
	return r.bindRead(t, query.ForClaims(claims))
}

func (r *Rules) bindRead(t *row.Table, b *query.Binding) *query.Cond {
	if !slices.Contains(r.public, t.ID) && b.HasClaim(signedOutClaim) {
		return query.Never
	}
	return b.Rule(r.read[t.ID])
}

// parseRule reads one condition, and notes what it depends on.
func (r *Rules) parseRule(schema *row.Schema, t *row.Table, path string, tree any) (*query.Rule, error) {
	rule, err := query.ParseRule(schema, t, tree)
	if err == nil && r.stored {
		err = checkUnreplaced(t, rule)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	r.Writes.noteDependencies(path, t, rule)
	for _, use := range rule.Claims {
		if !slices.ContainsFunc(r.Claims, func(u query.ClaimUse) bool {
			return u.Name == use.Name && u.Type.Name == use.Type.Name && u.List == use.List
		}) {
			r.Claims = append(r.Claims, use)
		}
	}
	r.Parts = append(r.Parts, rule.Parts...)
	return rule, nil
}
