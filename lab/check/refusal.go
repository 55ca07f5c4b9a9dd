package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// identity has all that can make a query bad: its text and parameters, the claims if it reads any, and its types.
func (c *client) identity(a *translate.Asked) string {
	parts := []string{a.Text}
	if strings.Contains(a.Text, `"auth"`) {
		claims := maps.Clone(c.current.claims)
		delete(claims, "exp")
		text, _ := json.Marshal(claims) // they came out of JSON
		parts = append(parts, string(text))
	}
	tables := c.eraAt(c.current.position.Version).catalog
	var types []string
	for _, named := range a.Query.Columns(nil, "") {
		if column := tables.Column(named); column != nil {
			types = append(types, column.Declared)
		}
	}
	slices.Sort(types)
	return strings.Join(append(parts, types...), "\x00")
}

// A node refuses a query that has waited for longestWait, which is the default of budget.wait_s. A history can have the time
// of an opening late by waitBlur.
const (
	longestWait = 30 * time.Second
	waitBlur    = time.Second
)

// refused judges a refusal in the latest patch. Neither a budget nor a node's memory can be derived from the documents.
func (c *client) refused(q *opening, told protocol.QueryState, before *state) {
	c.findings.Count(func(r *verdict.Result) { r.Refusals++ })
	needless := c.current.violation(verdict.NoNeedlessNo, "", "query %d was refused as %s (%s): %s",
		told.ID, told.Code, told.Message, q.Text)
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
			c.findings.Add(needless)
		}
	case protocol.BadQuery, protocol.Undeclared, protocol.Migrating:
		if c.manifest.Gap != "" {
			return
		}
		if q.Err != nil || !c.isUndisturbed(q, told.Code) {
			break
		} else if told.Code != protocol.Migrating {
			c.findings.Suspect(verdict.Suspicion{Violation: needless, Identity: c.identity(q.Asked)})
			return
		}
		fallthrough
	default:
		c.findings.Add(needless)
	}
	c.findings.Count(func(r *verdict.Result) { r.CheckedRefusals++ })
}

// isUndisturbed says that the client's schema had every column that a query depends on when it was opened, or last
// complete, and that nothing has been done to any of them since. For migrating, those of its rules count too.
func (c *client) isUndisturbed(q *opening, code protocol.Code) bool {
	first := slices.Index(c.eras, c.eraAt(q.since))
	eras := slices.DeleteFunc(slices.Clone(c.eras[first:]), func(e *era) bool {
		return e.from > c.current.position.Version && e.began.Micros > c.now.Add(linkBlur).UnixMicro()
	})
	var needed []pgdata.ColumnName
	for _, e := range eras {
		needed = append(needed, e.needs(q.Query, code == protocol.Migrating)...)
	}
	for _, named := range needed {
		start, now := c.eras[0].catalog.Column(named), eras[0].catalog.Column(named)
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
func (e *era) needs(q *translate.Query, withRules bool) (all []pgdata.ColumnName) {
	all = slices.DeleteFunc(q.Columns(nil, ""), func(c pgdata.ColumnName) bool { return c.Table == "" })
	tables := q.Tables(nil)
	for i, named := 0, len(tables); withRules && i < named; i++ {
		r := e.rules[tables[i]]
		all, tables = r.Read.Columns(all, tables[i]), r.Read.Tables(tables)
		all = r.FamilyColumns(all, tables[i])
		for _, f := range r.Families {
			tables = f.Read.Tables(tables)
		}
		for _, secret := range r.Secret {
			all = append(all, pgdata.ColumnName{Table: tables[i], Name: secret})
		}
	}
	for _, name := range tables {
		t, err := e.catalog.Table(name)
		if err != nil {
			return []pgdata.ColumnName{{Table: name}}
		}
		for _, position := range t.Key {
			all = append(all, pgdata.ColumnName{Table: name, Name: t.Columns[position].Name})
		}
	}
	return all
}

// closeSuspicions needs every history to have been read.
func (k *checker) closeSuspicions() {
	for _, s := range k.findings.Suspicions {
		if client, answered := k.answers.Load(s.Identity); answered {
			s.Detail += fmt.Sprintf("; it was complete for %s", client)
			k.findings.Add(s.Violation)
			k.findings.Count(func(r *verdict.Result) { r.CheckedRefusals++ })
		}
	}
}
