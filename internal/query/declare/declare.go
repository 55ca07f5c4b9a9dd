// Package declare owns the queries that an app has declared (docs/declared-queries.md).
//
// A declaration is a query with room for variation: parameters, optional filters, a choice among orders, a greatest
// limit, and paging. A client sends an ordinary query, and Set.Check says whether that query is an instance of some
// declaration. Set.Instances lists representative instances, so that a node can prepare for them before a client asks.
//
// The package promises that Check accepts a query only if it can be made from a declaration by those variations.
// Queries are compared as JSON, so a field or a test that the language gains must be the same on both sides, and
// needs no change here. Any goroutine may use anything in the package.
package declare

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// ErrUndeclared is wrapped by the error for a query that is an instance of no declaration.
var ErrUndeclared = errors.New("the query is not declared")

// cacheBytes bounds the query texts that a Set remembers. A full cache starts again, which costs only time.
const cacheBytes = 1 << 20

// Set is the declarations of one schema.
type Set struct {
	schema  *row.Schema
	texts   *texts
	byTable sync.Map // the []*declaration for each table that a client has asked for
	byName  sync.Map // the *Signature of each that has been called by its name
	whole   func() *whole
	kept    func() *Set // the schema's kept declarations, by their labels

	mu          sync.RWMutex
	cache       map[string]*candidates // by the text that a client sent
	cachedBytes int
}

// whole is all the declarations of a Set, which a node needs only to prepare for them.
type whole struct {
	declarations []*declaration // sorted by name
	instances    []Instance
	err          error
}

// texts is the JSON of the declarations. It is split once for all the schemas that have the same.
type texts struct {
	all   []byte
	split func() splitTexts
}

type splitTexts struct {
	byName  map[string]json.RawMessage
	byTable map[string][]string // the names of those that start from it, sorted
	err     error
}

func newTexts(all []byte) *texts {
	return &texts{all, sync.OnceValue(func() (s splitTexts) {
		if len(all) > 0 && json.Unmarshal(all, &s.byName) != nil {
			return splitTexts{err: errors.New("queries: give an object with a query for each name")}
		}
		s.byTable = map[string][]string{}
		for _, name := range slices.Sorted(maps.Keys(s.byName)) {
			var root struct{ From string }
			_ = json.Unmarshal(s.byName[name], &root) // Parse reports what is no query
			s.byTable[root.From] = append(s.byTable[root.From], name)
		}
		return s
	})}
}

type declaration struct {
	name    string
	tree    any // its JSON
	pattern *queryNode
}

// candidates are the declarations that a query text matches for some values of its params.
type candidates struct {
	query        *queryNode
	declarations []*declaration
	always       bool // the first of them matches whatever the params are
}

// Parse reads {"NAME": DECLARATION}, and checks each declaration against the schema.
//
// It returns a usable Set even with an error. A declaration that names a missing column stays in that Set, without
// instances, so that during a migration a client is told about the column, and not that its query is undeclared.
func Parse(schema *row.Schema, text []byte) (*Set, error) {
	s := newSet(schema, newTexts(text))
	return s, s.whole().err
}

// Of returns a schema's own declarations. It reads each only when that is needed, so its cost does not grow with them. It
// takes the Set of the schema before, or nil.
func Of(schema *row.Schema, earlier *Set) *Set {
	if earlier != nil && bytes.Equal(earlier.texts.all, schema.Queries) {
		return newSet(schema, earlier.texts)
	}
	return newSet(schema, newTexts(schema.Queries))
}

func newSet(schema *row.Schema, from *texts) *Set {
	s := &Set{schema: schema, texts: from}
	s.whole = sync.OnceValue(s.readAll)
	s.kept = sync.OnceValue(func() *Set {
		byLabel := map[string]json.RawMessage{}
		for _, k := range KeptIn(schema.KeptQueries) {
			byLabel[k.Label] = k.Query
		}
		return newSet(schema, newTexts([]byte(canonical(byLabel))))
	})
	return s
}

func (s *Set) readAll() *whole {
	w, problems := new(whole), []error{s.texts.split().err}
	for _, name := range slices.Sorted(maps.Keys(s.texts.split().byName)) {
		d, err := s.read(name)
		if err == nil {
			var instances []Instance
			instances, err = instancesOf(s.schema, name, d.tree)
			w.declarations, w.instances = append(w.declarations, d), append(w.instances, instances...)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("queries.%s: %w", name, err))
		}
	}
	w.err = errors.Join(problems...)
	return w
}

func (s *Set) read(name string) (*declaration, error) {
	tree, err := decode(s.texts.split().byName[name])
	if err != nil {
		return nil, err
	}
	r := reader{declaration: true}
	pattern := r.query(tree, true)
	return &declaration{name, tree, pattern}, r.err
}

// startingFrom returns the declarations whose root is a table, sorted by name.
func (s *Set) startingFrom(table string) (all []*declaration) {
	if known, ok := s.byTable.Load(table); ok {
		return known.([]*declaration)
	}
	for _, name := range s.texts.split().byTable[table] {
		if d, err := s.read(name); err == nil {
			all = append(all, d)
		}
	}
	if all != nil {
		s.byTable.Store(table, all)
	}
	return all
}

// Len returns the number of declarations.
func (s *Set) Len() int { return len(s.texts.split().byName) }

// Check returns the name of a declaration of which the query, with these params, is an instance. If there is none, its
// error wraps ErrUndeclared. The text must be one that query.Parse accepts, which bounds its size and depth.
func (s *Set) Check(text []byte, params query.Values) (name string, err error) {
	found := s.candidatesFor(text)
	if len(found.declarations) == 0 {
		return "", fmt.Errorf("%w: if it was withdrawn, update the app; otherwise declare it, and run levada apply", ErrUndeclared)
	}
	if found.always {
		return found.declarations[0].name, nil
	}
	for _, d := range found.declarations {
		m := matcher{params: params}
		if m.query(d.pattern, found.query) {
			return d.name, nil
		}
	}
	return "", fmt.Errorf("%w: it has the shape of %q, but a value that is fixed there differs, or a list is too long",
		ErrUndeclared, found.declarations[0].name)
}

// NamesOf returns the declarations of which a query is an instance for some params, or else the labels of such kept ones.
func (s *Set) NamesOf(text []byte) (names []string) {
	found := s.candidatesFor(text).declarations
	if found == nil {
		found = s.kept().candidatesFor(text).declarations
	}
	for _, d := range found {
		names = append(names, d.name)
	}
	return names
}

func (s *Set) candidatesFor(text []byte) *candidates {
	s.mu.RLock()
	found := s.cache[string(text)]
	s.mu.RUnlock()
	if found != nil {
		return found
	}
	found = &candidates{}
	tree, err := decode(text)
	if err != nil {
		return found
	}
	r := reader{}
	if found.query = r.query(tree, true); r.err != nil {
		return found
	}
	fields, _ := tree.(map[string]any)
	table, _ := fields["from"].(string)
	for _, d := range s.startingFrom(table) {
		m := matcher{anyParams: true}
		if m.query(d.pattern, found.query) {
			found.declarations = append(found.declarations, d)
		}
	}
	if len(found.declarations) > 0 { // undeclared queries must not push the app's own out of the cache
		var m matcher
		found.always = m.query(found.declarations[0].pattern, found.query) && !m.readParams
		s.remember(text, found)
	}
	return found
}

func (s *Set) remember(text []byte, found *candidates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cachedBytes += len(text); s.cache == nil || s.cachedBytes > cacheBytes {
		s.cache, s.cachedBytes = map[string]*candidates{}, len(text)
	}
	s.cache[string(text)] = found
}
