// Package rollover keeps the schemas that a node's clients are still on after migrations.
//
// A migration replaces some tables and leaves the others as they are. A client whose queries name nothing that was
// removed goes on under its old schema, whose tables are read through an adapter (store.SchemaAdapter), while the views that it
// will need under the new one are prepared. So a migration stalls only those clients whose queries or rules it changes.
//
// One goroutine at a time may use it. A Version's Compiler and a ClientSchema never change, and any goroutine may use them.
package rollover

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	// mostVersions bounds the old tables that each change has to be translated to. Beyond it, the clients of the newest
	// old version, who are fewest, have to move at once.
	mostVersions = 5
	// longestStay is for how long after a migration a client may stay on the schema before it.
	longestStay = time.Minute
)

// Version is one schema, with what later migrations have left of it.
type Version struct {
	Compiler *compile.Compiler
	// Client is the schema as its clients see it from the tick Since on. No patch may be made under it at an earlier tick.
	Client *ClientSchema
	Since  int64
	// Whole is what a client is welcomed with while this version is the latest.
	Whole *row.Public
	// Ends is when its clients must have moved on, or 0 if it is the latest.
	Ends time.Duration

	sieve   *compile.Sieve // nil until the next migration
	clients int
}

// ClientSchema is the part of a schema that clients see: the synced tables and columns, with the ids that patches use.
type ClientSchema struct {
	// Whole is the schema that the rows are encoded by. Left is that without the tables and columns that are gone.
	Whole, Left *row.Schema
	Public      *row.Public // of Left
	// Lost has the columns that Left has no name for, by the ids of the tables that go on.
	Lost map[uint32][]int
}

func newClientSchema(whole, left *row.Schema) *ClientSchema {
	s := &ClientSchema{Whole: whole, Left: left, Public: row.NewPublic(left), Lost: map[uint32][]int{}}
	for _, t := range left.Tables {
		for i := 0; i < len(t.Columns) && !t.Hidden && !whole.Has(t); i++ {
			if t.Columns[i].Name == "" {
				s.Lost[t.ID] = append(s.Lost[t.ID], i)
			}
		}
	}
	return s
}

// Outdated reports whether a migration has begun since this version.
func (v *Version) Outdated() bool { return v.sieve != nil }

// Serves reports whether a query that has compiled under this version still gets its right answer under it.
func (v *Version) Serves(r compile.Request) bool {
	return v.sieve == nil || v.sieve.Fate(r) == compile.Untouched
}

// Versions is the latest whole schema, and the earlier ones that have clients.
type Versions struct {
	Latest *Version

	all        []*Version
	adapter    *store.SchemaAdapter
	compile    func(*row.Schema) *compile.Compiler
	unfinished *row.Schema // of a migration whose transaction has not ended yet
}

// New starts at a schema. It calls compile once for that, and once for each later one. The result is to be closed.
func New(first *row.Schema, compile func(*row.Schema) *compile.Compiler) *Versions {
	vs := &Versions{adapter: store.NewSchemaAdapter(first), compile: compile}
	vs.adopt(first, 0)
	return vs
}

func (vs *Versions) adopt(schema *row.Schema, tick int64) {
	vs.Latest = &Version{Compiler: vs.compile(schema), Client: newClientSchema(schema, schema), Since: tick}
	vs.Latest.Whole = vs.Latest.Client.Public
	vs.all = append(vs.all, vs.Latest)
}

// Close releases the snapshots that old tables are read from.
func (vs *Versions) Close() { vs.adapter.Close() }

// Translate takes over the tick with this number, and returns it with its changes repeated for the old tables. Before is
// the snapshot that it returned for the tick before. It reports whether any Version has changed, or a new one has come.
func (vs *Versions) Translate(
	now time.Duration, t store.Tick, number int64, before store.Snapshot,
) (_ store.Tick, changed bool, err error) {
	t, changed, err = vs.adapter.Translate(t, before)
	if t.Schema != nil {
		vs.unfinished = t.Schema
	}
	for _, v := range vs.all {
		if changed && (t.Schema != nil || v.Outdated()) {
			left := vs.adapter.Left(v.Client.Whole)
			v.Client, v.Since, v.sieve = newClientSchema(v.Client.Whole, left), number, v.Compiler.Sieve(left)
		}
	}
	if vs.unfinished == nil || t.More {
		return t, changed, err
	}
	last := vs.Latest
	vs.adopt(vs.unfinished, number)
	vs.unfinished, last.Ends = nil, now+longestStay
	if vs.dropUnused(); len(vs.all) > mostVersions {
		last.Ends = max(now, 1)
	}
	return t, true, err
}

// Gone reports whether a column of a table can no longer be read, because no version has it.
func (vs *Versions) Gone(t *row.Table, column int) bool {
	i := slices.IndexFunc(vs.all, func(v *Version) bool { return v.Client.Whole.Has(t) })
	if i < 0 {
		return true
	}
	left := vs.all[i].Client.Left.Tables[t.ID]
	return left != t && (left.Hidden || left.Columns[column].Name == "")
}

// Join counts a client of the latest version, and returns that.
func (vs *Versions) Join() *Version {
	vs.Latest.clients++
	return vs.Latest
}

// Leave undoes Join. It reports whether the version has ended, so that more columns may be Gone.
func (vs *Versions) Leave(v *Version) (ended bool) {
	if v.clients--; v.clients > 0 || v == vs.Latest {
		return false
	}
	vs.dropUnused()
	return true
}

// Behind returns how many clients are not on the latest version.
func (vs *Versions) Behind() (clients int) {
	for _, v := range vs.all[:len(vs.all)-1] {
		clients += v.clients
	}
	return clients
}

func (vs *Versions) dropUnused() {
	vs.all = slices.DeleteFunc(vs.all, func(v *Version) bool { return v.clients == 0 && v != vs.Latest })
	vs.adapter.Keep(func(t *row.Table) bool {
		return slices.ContainsFunc(vs.all, func(v *Version) bool { return v.Client.Whole.Has(t) })
	})
}
