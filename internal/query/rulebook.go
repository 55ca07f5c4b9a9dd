package query

import (
	"bytes"
	"encoding/json"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
)

// ruleBook gives a compiler the rules for reading each table.
type ruleBook interface {
	// on returns Rules that have at least those of a table.
	on(*row.Table) *Rules
}

func (r *Rules) on(*row.Table) *Rules { return r }

// storedBook parses the rules of one of a schema's tables when a query first names that table. So a migration costs nothing
// for the tables that nobody is reading, however many they are.
type storedBook struct {
	schema *row.Schema
	texts  *ruleTexts
	tables sync.Map // a *Rules for each *row.Table
}

func (b *storedBook) on(t *row.Table) *Rules {
	rules, ok := b.tables.Load(t)
	if !ok {
		r := newStoredRules(b.schema)
		r.addStored(b.schema, t, b.texts.forReading(t.Name))
		rules, _ = b.tables.LoadOrStore(t, r)
	}
	return rules.(*Rules)
}

// ruleTexts is the JSON of a schema's rules. It is split once for all the schemas that have the same.
type ruleTexts struct {
	whole   []byte
	byTable func() map[string]json.RawMessage
	next    atomic.Pointer[ruleTexts] // the latest that has followed it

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
	if x == other {
		return true
	}
	a, _ := json.Marshal(x.forReading(table)) // which came out of JSON, and loses its spaces
	b, _ := json.Marshal(other.forReading(table))
	return bytes.Equal(a, b)
}
