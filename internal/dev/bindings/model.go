// Package bindings writes the types that an app in Dart or Kotlin uses with Levada's package: rows, row operations and
// declared queries. One model decides what there is and what it is called, and a template for each language spells it.
//
// The text depends on the catalog and the declarations alone, so it can be committed and compared. Any goroutine may
// call anything here.
package bindings

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// model is all that a file declares.
type model struct {
	Enums   []*enum
	Rows    []*rowClass
	Tables  []*table
	Queries []*declaredQuery

	language *language
	catalog  *inspect.Catalog
	scopes   []*scope // an inherited one comes before its heirs
	types    *scope
	tableRow map[*row.Table]*rowClass
}

// valueType is a Postgres type, as far as the languages tell those apart.
type valueType struct {
	Kind string // the member of SqlType that converts it, unless it is an enum or a list
	Enum *enum
	Elem *valueType
}

type enum struct {
	Name   *name
	Labels []member
}

// member is an identifier, with the name that it has in Postgres or in a declaration.
type member struct {
	Name   *name
	Source string
}

type rowClass struct {
	Name      *name
	Extends   *rowClass
	Fields    []field
	Relations []relation

	members *scope
}

type field struct {
	member
	Type *valueType
	// Lacking says that it may be NULL, hidden, or yet to be made by Postgres. Wrapped says that it is read in a Value, as
	// it is written, since null alone could not say which.
	Lacking, Wrapped bool
}

type relation struct {
	member
	Row         *rowClass
	Many, Maybe bool
}

type table struct {
	Name       *name
	Source     string
	Types      [][2]string // of the columns, as an operation's "types" has them
	Operations []operation
}

type operation struct {
	Verb      string
	Arguments []argument
	Serial    *argument // the key that Postgres makes if it is left out
}

// argument is a column of an operation, or a param of a query. One that is Optional is left out by passing null, so if
// that is also a value for it, it is passed in a Value.
type argument struct {
	member
	Type               *valueType
	Optional, Nullable bool
}

type declaredQuery struct {
	member
	Declaration, Knows string
	Row                *rowClass
	Params             []argument
	Switches           []filterSwitch
	Orders             *enum
	Limited, Paged     bool
}

type filterSwitch struct {
	Name   *name
	Number int
}

func newModel(l *language, c *inspect.Catalog, declared *declare.Set) (*model, error) {
	m := &model{language: l, catalog: c, tableRow: map[*row.Table]*rowClass{}}
	m.types = m.newScope(l.typeNames)
	for _, t := range c.Schema.Tables[row.LedgerTable+1:] {
		m.tableRow[t] = m.rowClass("row "+t.Name, upperCamel(t.Name)+"Row", declare.AnswerOfTable(t))
		m.Tables = append(m.Tables, m.table(t))
	}
	names := m.memberScope()
	for _, source := range declared.Names() {
		q, err := m.query(declared, source)
		if err != nil {
			return nil, fmt.Errorf("queries.%s: %w", source, err)
		}
		q.member, m.Queries = names.member(source), append(m.Queries, q)
	}
	for _, s := range m.scopes {
		s.settle()
	}
	return m, nil
}

func (m *model) newScope(reserved []string) *scope {
	m.scopes = append(m.scopes, &scope{reserved: reserved})
	return m.scopes[len(m.scopes)-1]
}

func (m *model) memberScope(taken ...string) *scope {
	return m.newScope(slices.Concat(m.language.keywords, taken))
}

func (s *scope) member(source string) member {
	return member{s.add(source, lowerCamel(source)), source}
}

func (m *model) valueType(t *row.Type) *valueType {
	switch {
	case t.Name == row.Scalar.Name:
		return &valueType{Kind: "scalar"}
	case t.Kind == row.Array:
		return &valueType{Elem: m.valueType(t.Elem)}
	case t.Kind == row.Enum:
		return &valueType{Enum: m.enum(t)}
	case t.Kind == row.Timestamp && t.Name == "timestamp":
		return &valueType{Kind: "localTimestamp"}
	}
	if kind, ok := kinds[t.Kind]; ok {
		return &valueType{Kind: kind}
	}
	return &valueType{Kind: "text"}
}

var kinds = map[row.Kind]string{
	row.Bool: "boolean", row.Int: "integer", row.Float: "float", row.Numeric: "numeric", row.Date: "date", row.Time: "time",
	row.Timestamp: "timestamp", row.JSON: "json", row.Bytes: "bytes",
}

func (m *model) enum(t *row.Type) *enum {
	source := fmt.Sprintf("enum %q %q", t.Name, t.Labels) // two of Postgres's schemas may each have a type of one name
	if i := slices.IndexFunc(m.Enums, func(e *enum) bool { return e.Name.source == source }); i >= 0 {
		return m.Enums[i]
	}
	e, labels := &enum{Name: m.types.add(source, upperCamel(t.CatalogName()))}, m.memberScope("label", "values")
	for _, label := range t.Labels {
		e.Labels = append(e.Labels, labels.member(label))
	}
	m.Enums = append(m.Enums, e)
	return e
}

// rowClass reuses or extends the table's class for an answer that has all its columns.
func (m *model) rowClass(source, wanted string, a *declare.Answer) *rowClass {
	class, fields := &rowClass{members: m.memberScope("has", "literals")}, a.Fields
	if base := m.tableRow[a.Table]; base != nil && a.Whole {
		if fields = fields[len(base.Fields):]; len(fields)+len(a.Relations) == 0 {
			return base
		}
		class.Extends, class.members.inherited = base, base.members
	}
	class.Name, m.Rows = m.types.add(source, wanted), append(m.Rows, class)
	for _, f := range fields {
		known := m.knownColumn(a, f)
		wrapped := known.Absent && f.Nullable && a.Table != nil && !f.Computed && !f.ReadOnly()
		class.Fields = append(class.Fields, field{class.members.member(f.Name), m.valueType(&f.Type), known.Null, wrapped})
	}
	for _, r := range a.Relations {
		related := m.rowClass(fmt.Sprintf("%s %q", source, r.Name), wanted+upperCamel(r.Name), r.Answer)
		class.Relations = append(class.Relations,
			relation{class.members.member(r.Name), related, r.Count == declare.Many, r.Count == declare.AtMostOne})
	}
	return class
}

func (m *model) table(t *row.Table) *table {
	made := &table{Name: m.types.add("table "+t.Name, upperCamel(t.Name)+"Table"), Source: t.Name}
	insert, upsert := operation{Verb: "insert"}, operation{Verb: "upsert"}
	update, remove := operation{Verb: "update"}, operation{Verb: "delete"}
	names := m.memberScope("temporaryId")
	for _, f := range declare.AnswerOfTable(t).Fields {
		if f.ReadOnly() && !f.Key {
			continue
		}
		made.Types = append(made.Types, [2]string{f.Name, f.Type.Label()})
		hasDefault := m.hasDefault(t, f)
		a := argument{member: names.member(f.Name), Type: m.valueType(&f.Type), Optional: !f.Key, Nullable: f.Nullable}
		if update.Arguments = append(update.Arguments, a); f.Key {
			remove.Arguments = append(remove.Arguments, a)
		}
		a.Optional = !f.Key && (hasDefault || f.Nullable)
		upsert.Arguments = append(upsert.Arguments, a)
		a.Nullable = f.Nullable && hasDefault // otherwise, to leave it out is to store NULL
		if f.Key && f.Serial && f.Type.Kind == row.Int && insert.Serial == nil {
			a.Optional, insert.Serial = true, &a
		}
		insert.Arguments = append(insert.Arguments, a)
	}
	made.Operations = []operation{insert, upsert, update, remove}
	return made
}

func (m *model) hasDefault(t *row.Table, f declare.Field) bool {
	_, has := m.catalog.Defaults[t.ID][f.Name]
	return has
}

func (m *model) query(declared *declare.Set, source string) (*declaredQuery, error) {
	s, err := declared.Signature(source)
	if err != nil {
		return nil, err
	}
	answer, err := s.Answer()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	_ = json.Compact(&text, s.Text) // it has been parsed
	q := &declaredQuery{Declaration: text.String(), Limited: !s.Total, Paged: s.Paged}
	q.Knows = m.knowsText(s, answer)
	q.Row = m.rowClass(fmt.Sprintf("item %q", source), upperCamel(source)+"Item", answer)
	names := m.memberScope("order", "limit", "after")
	for _, p := range s.Params {
		t := m.valueType(p.Type)
		if p.List {
			t = &valueType{Elem: t}
		}
		q.Params = append(q.Params, argument{names.member(p.Name), t, !p.Required, p.Nullable})
	}
	for _, number := range s.Switches {
		filter := s.Filters[number-1]
		q.Switches = append(q.Switches, filterSwitch{names.add(fmt.Sprint(number, string(filter)), switchName(filter)), number})
	}
	if s.OrderCount() > 1 {
		q.Orders = m.orders(source, s)
	}
	return q, nil
}

// switchName names a filter after the first column or table in it.
func switchName(filter json.RawMessage) string {
	tokens := json.NewDecoder(bytes.NewReader(filter))
	for before := json.Token(nil); ; {
		token, err := tokens.Token()
		if err != nil {
			return "filtered"
		}
		if text, ok := token.(string); ok && (before == json.Delim('[') || before == "from") {
			return lowerCamel("by " + text)
		}
		before = token
	}
}

func (m *model) orders(query string, s *declare.Signature) *enum {
	e := &enum{Name: m.types.add("order "+query, upperCamel(query)+"Order")}
	names := m.memberScope("index", "values", "name", "ordinal", "entries")
	for i := range s.OrderCount() {
		wanted := fmt.Sprint("choice ", i) // if only its relations have a choice
		if i < len(s.Orders) {
			wanted = strings.Replace(string(s.Orders[i]), "[]", "key", 1)
		}
		e.Labels = append(e.Labels, member{Name: names.add(fmt.Sprint(i, wanted), lowerCamel(wanted))})
	}
	return e
}
