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
	schema       *row.Schema
	declarations []*declaration // sorted by name
	instances    []Instance

	mu          sync.RWMutex
	cache       map[string]*candidates // by the text that a client sent
	cachedBytes int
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
	s := &Set{schema: schema}
	var texts map[string]json.RawMessage
	if len(text) > 0 && json.Unmarshal(text, &texts) != nil {
		return s, errors.New("queries: give an object with a query for each name")
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if err := s.add(schema, name, texts[name]); err != nil {
			problems = append(problems, fmt.Errorf("queries.%s: %w", name, err))
		}
	}
	return s, errors.Join(problems...)
}

func (s *Set) add(schema *row.Schema, name string, text []byte) error {
	tree, err := decode(text)
	if err != nil {
		return err
	}
	r := reader{declaration: true, schema: schema}
	pattern := r.query(tree, true)
	if r.err != nil {
		return r.err
	}
	s.declarations = append(s.declarations, &declaration{name, tree, pattern})
	instances, err := instancesOf(schema, name, tree)
	s.instances = append(s.instances, instances...)
	return err
}

// Len returns the number of declarations.
func (s *Set) Len() int { return len(s.declarations) }

// Check returns the name of a declaration of which the query, with these params, is an instance. If there is none, its
// error wraps ErrUndeclared. The text must be one that query.Parse accepts, which bounds its size and depth.
func (s *Set) Check(text []byte, params query.Values) (name string, err error) {
	found := s.candidatesFor(text)
	if len(found.declarations) == 0 {
		return "", fmt.Errorf("%w: add it to the app's declared queries, and run levada apply", ErrUndeclared)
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
	r := reader{schema: s.schema}
	if found.query = r.query(tree, true); r.err != nil {
		return found
	}
	for _, d := range s.declarations {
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
