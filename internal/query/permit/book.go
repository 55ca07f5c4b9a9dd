package permit

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Book has the rules for reading each table of a schema. It parses those of a table when a query first names it. So a migration
// costs nothing for the tables that nobody is reading, however many they are.
type Book struct {
	schema *row.Schema
	texts  *ruleTexts // of the schema's own rules
	given  *Rules     // if set, these stand for the schema's own
	tables sync.Map   // a *Rules for each *row.Table

	parseSession sync.Once
	session      sessionRule
}

// NewBook returns one with rules that have been parsed.
func NewBook(schema *row.Schema, rules *Rules) *Book {
	return &Book{schema: schema, texts: newRuleTexts(schema.Rules), given: rules}
}

// BookOf returns one with a schema's own rules, as RulesOf has them. Its cost does not grow with those. It takes the book of
// the schema before, or nil.
func BookOf(schema *row.Schema, earlier *Book) *Book {
	if earlier == nil {
		return NewBook(schema, nil)
	}
	return &Book{schema: schema, texts: earlier.texts.followedBy(schema.Rules)}
}

// on returns Rules that have at least those of a table.
func (b *Book) on(t *row.Table) *Rules {
	if b.given != nil {
		return b.given
	}
	rules, ok := b.tables.Load(t)
	if !ok {
		r := newStoredRules(b.schema)
		r.addStored(b.schema, t, b.texts.forReading(t.Name))
		rules, _ = b.tables.LoadOrStore(t, r)
	}
	return rules.(*Rules)
}

// Allow says why no user may open a query: one of its tables is closed, or it is steered by a secret.
func (b *Book) Allow(t *query.Template) error {
	for _, table := range t.Tables {
		if err := b.on(table).broken.check(table, "read"); err != nil {
			return err
		}
	}
	return b.Secrets(t.Tables).check(t)
}

// Subqueries returns the tables that the rules for reading a table look into.
func (b *Book) Subqueries(t *row.Table) []*row.Table { return b.on(t).subqueries[t.ID] }

// ReadsAlike reports whether some tables are read under the same rules by two books.
func (b *Book) ReadsAlike(other *Book, tables []*row.Table) bool {
	return !slices.ContainsFunc(tables, func(t *row.Table) bool { return !b.texts.readAlike(other.texts, t.Name) })
}

// ruleTexts is the JSON of a schema's rules. It is split once for all the schemas that have the same.
type ruleTexts struct {
	whole   []byte
	byTable func() map[string]json.RawMessage
	next    atomic.Pointer[ruleTexts] // the latest that has followed it

	readTexts    sync.Map      // a string for each table's name
	sessionTable func() string // the one that has the session rule, or ""
}

func newRuleTexts(whole []byte) *ruleTexts {
	x := &ruleTexts{whole: whole, byTable: sync.OnceValue(func() (tables map[string]json.RawMessage) {
		_ = json.Unmarshal(whole, &tables) // their form was checked before they were stored
		return tables
	})}
	x.sessionTable = sync.OnceValue(x.findSessionTable)
	return x
}

// followedBy returns the texts of a later schema.
func (x *ruleTexts) followedBy(whole []byte) *ruleTexts {
	if bytes.Equal(x.whole, whole) {
		return x
	}
	next := x.next.Load()
	if next == nil || !bytes.Equal(next.whole, whole) {
		next = newRuleTexts(whole)
		x.next.Store(next)
	}
	return next
}

// of returns a table's rules by their kind.
func (x *ruleTexts) of(table string) (kinds map[string]json.RawMessage) {
	_ = json.Unmarshal(x.byTable()[table], &kinds) // there may be none
	return kinds
}

func (x *ruleTexts) forReading(table string) map[string]json.RawMessage {
	kinds := x.of(table)
	maps.DeleteFunc(kinds, func(kind string, _ json.RawMessage) bool { return kind == "write" || verbFields[Verb(kind)] != nil })
	return kinds
}

// readAlike reports whether a table is read under the same rules by two texts.
func (x *ruleTexts) readAlike(other *ruleTexts, table string) bool {
	return x == other || x.readText(table) == other.readText(table)
}

// readText is asked for each table of each query that a node has open, after a change of the rules.
func (x *ruleTexts) readText(table string) string {
	text, ok := x.readTexts.Load(table)
	if !ok {
		made, _ := json.Marshal(x.forReading(table)) // which came out of JSON, and loses its spaces
		text, _ = x.readTexts.LoadOrStore(table, string(made))
	}
	return text.(string)
}

// ReadRule returns the rule for reading a table, or nil.
func (b *Book) ReadRule(t *row.Table) *query.Rule { return b.on(t).read[t.ID] }
