package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// suspicion is a refusal as bad_query or undeclared that no migration explains. It is needless if a node has answered
// the same query.
type suspicion struct {
	Violation
	identity string
}

// identity has all that can make a query bad: its text and parameters, the claims if it reads any, and its types.
func (c *client) identity(a *asked) string {
	parts := []string{a.text}
	if strings.Contains(a.text, `"auth"`) {
		claims := maps.Clone(c.current.claims)
		delete(claims, "exp")
		text, _ := json.Marshal(claims) // they came out of JSON
		parts = append(parts, string(text))
	}
	tables := c.eraAt(c.current.position.Version).catalog
	var types []string
	for _, named := range a.query.columns(nil, "") {
		if column := tables.column(named); column != nil {
			types = append(types, column.Declared)
		}
	}
	slices.Sort(types)
	return strings.Join(append(parts, types...), "\x00")
}

func (c catalog) column(named Column) *column {
	if t, _ := c.table(named.Table); t != nil && t.position(named.Name) >= 0 {
		return t.Columns[t.position(named.Name)]
	}
	return nil
}

// A node refuses a query that has waited for longestWait, which is the default of budget.wait_s. A history can have the time
// of an opening late by waitBlur.
const (
	longestWait = 30 * time.Second
	waitBlur    = time.Second
)

// refused judges a refusal in the latest patch. Neither a budget nor a node's memory can be derived from the documents.
func (c *client) refused(q *opening, told protocol.QueryState, before *state) {
	c.findings.count(func(r *Result) { r.Refusals++ })
	needless := c.current.violation(NoNeedlessNo, "", "query %d was refused as %s (%s): %s",
		told.ID, told.Code, told.Message, q.text)
	if c.socket.patched && before.complete[told.ID] != nil {
		q.since, q.under = before.position.Version, c.socket.patchedUnder
	}
	switch told.Code {
	case protocol.OverBudget:
		return
	case protocol.Overloaded:
		if strings.Contains(told.Message, "memory") {
			return
		} else if waited := c.now.Sub(q.sent); waited < longestWait-waitBlur {
			needless.Detail = fmt.Sprintf("only %v after it was opened, %s", waited, needless.Detail)
			c.findings.add(needless)
		}
	case protocol.BadQuery, protocol.Undeclared, protocol.Migrating:
		if c.manifest.Gap != "" {
			return
		}
		if q.err != nil || !c.isUndisturbed(q, told.Code) {
			break
		} else if told.Code != protocol.Migrating {
			c.findings.suspect(suspicion{needless, c.identity(q.asked)})
			return
		}
		fallthrough
	default:
		c.findings.add(needless)
	}
	c.findings.count(func(r *Result) { r.CheckedRefusals++ })
}

// isUndisturbed says that the client's schema had every column that a query depends on when it was opened, or last
// complete, and that nothing has been done to any of them since. For migrating, those of its rules count too.
func (c *client) isUndisturbed(q *opening, code protocol.Code) bool {
	first := slices.Index(c.eras, c.eraAt(q.since))
	eras := slices.DeleteFunc(slices.Clone(c.eras[first:]), func(e *era) bool {
		return e.from > c.current.position.Version && e.began.Micros > c.now.Add(linkBlur).UnixMicro()
	})
	var needed []Column
	for _, e := range eras {
		needed = append(needed, e.needs(q.query, code == protocol.Migrating)...)
	}
	for _, named := range needed {
		start, now := c.eras[0].catalog.column(named), eras[0].catalog.column(named)
		if start == nil || now == nil || start.Type.Kind != now.Type.Kind || !c.socket.schema.has(named) ||
			!q.openedUnder(c.socket).has(named) ||
			slices.ContainsFunc(eras[1:], func(e *era) bool { return slices.Contains(e.altered, named) }) {
			return false
		}
	}
	return true
}

func (q *opening) openedUnder(s *socket) *description {
	if q.under == nil {
		return s.welcomed
	}
	return q.under
}

// needs lists the columns that a query names, and its tables' keys. A table that is missing gives one without a name.
func (e *era) needs(q *query, withRules bool) (all []Column) {
	all = slices.DeleteFunc(q.columns(nil, ""), func(c Column) bool { return c.Table == "" })
	tables := q.tables(nil)
	for i, named := 0, len(tables); withRules && i < named; i++ {
		r := e.rules[tables[i]]
		all, tables = r.Read.columns(all, tables[i]), r.Read.tables(tables)
		all = r.familyColumns(all, tables[i])
		for _, f := range r.Families {
			tables = f.Read.tables(tables)
		}
		for _, secret := range r.Secret {
			all = append(all, Column{tables[i], secret})
		}
	}
	for _, name := range tables {
		t, err := e.catalog.table(name)
		if err != nil {
			return []Column{{Table: name}}
		}
		for _, position := range t.Key {
			all = append(all, Column{name, t.Columns[position].Name})
		}
	}
	return all
}

func (f *findings) suspect(s suspicion) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.suspicions = append(f.suspicions, s)
}

// closeSuspicions needs every history to have been read.
func (k *checker) closeSuspicions() {
	for _, s := range k.findings.suspicions {
		if client, answered := k.answers.Load(s.identity); answered {
			s.Detail += fmt.Sprintf("; it was complete for %s", client)
			k.findings.add(s.Violation)
			k.findings.count(func(r *Result) { r.CheckedRefusals++ })
		}
	}
}
