package row

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// mostWholeTables is how many tables a schema may have for every client to be told of all of them.
	mostWholeTables = 64
	// mostSubsetTables bounds the tables that a client can ask for without a query.
	mostSubsetTables = 256
)

// Public is a schema as clients get it, with only the app's served tables and their columns. Of a large one, a client is
// told a Subset. Any goroutine may use it.
//
// A text's id is "REVISION-HASH", and a subset's is followed by "+" and its tables' ids. The revision is the latest of any
// of its tables, and is left out if it is 0. So a node need remember nothing to know what a returning client has.
type Public struct {
	schema *Schema
	whole  func() (json.RawMessage, string)
}

// Subset is the ids of some tables, in order. Nil stands for all of them. A Subset never changes.
type Subset []uint32

// With returns a subset that also has a table.
func (p Subset) With(table uint32) Subset {
	place, has := slices.BinarySearch(p, table)
	if p == nil || has {
		return p
	}
	return slices.Concat(p[:place], Subset{table}, p[place:])
}

// Has reports whether the subset has a table.
func (p Subset) Has(table uint32) bool {
	_, has := slices.BinarySearch(p, table)
	return p == nil || has
}

// SubsetOf returns the subset that an id names.
func SubsetOf(id string) Subset {
	_, list, isSubset := strings.Cut(id, "+")
	if !isSubset || strings.Count(list, ".") > mostSubsetTables {
		return nil
	}
	subset := Subset{}
	for number := range strings.SplitSeq(list, ".") {
		if table, err := strconv.ParseUint(number, 10, 16); err == nil && table != LedgerTable {
			subset = subset.With(uint32(table))
		}
	}
	return subset
}

// NewPublic encodes nothing until it is asked to.
func NewPublic(s *Schema) *Public {
	p := &Public{schema: s}
	p.whole = sync.OnceValues(func() (json.RawMessage, string) { return describe(s.Tables[LedgerTable+1:]) })
	return p
}

// SubsetFor returns the subset with which to welcome a client that takes subsets, given the id of its replica's schema, if any.
// No replica ever loses a table by it, and it has those of the named tables that are served.
func (p *Public) SubsetFor(id string, names ...string) Subset {
	if len(p.schema.byName) <= mostWholeTables {
		return nil
	}
	subset := Subset{}
	if id != "" {
		subset = SubsetOf(id)
	}
	for _, name := range names {
		if t := p.schema.TableCalled(name); t != nil && !t.Hidden {
			subset = subset.With(t.ID)
		}
	}
	return subset
}

// Tables yields the tables that clients are told of.
func (p *Public) Tables() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		for _, t := range p.schema.Tables[LedgerTable+1:] {
			if !t.Hidden && !yield(t) {
				return
			}
		}
	}
}

// Text returns a subset of the schema, and an id for that text.
func (p *Public) Text(subset Subset) (text json.RawMessage, id string) {
	if subset == nil {
		return p.whole()
	}
	var tables []*Table
	var numbers []string
	for _, table := range subset {
		if numbers = append(numbers, fmt.Sprint(table)); int(table) < len(p.schema.Tables) {
			tables = append(tables, p.schema.Tables[table])
		}
	}
	text, id = describe(tables)
	return slices.Concat([]byte(`{"subset":true,`), text[1:]), id + "+" + strings.Join(numbers, ".")
}

// Public returns the whole of what NewPublic describes.
func (s *Schema) Public() (text json.RawMessage, id string) { return NewPublic(s).Text(nil) }

func describe(tables []*Table) (text json.RawMessage, id string) {
	public, latest := Schema{Tables: []*Table{}}, uint32(0)
	for _, t := range tables {
		if !t.Hidden {
			public.Tables, latest = append(public.Tables, t.Public()), max(latest, t.Revision)
			if slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Type.hasFinalSigma() }) {
				public.Letters = UsualLetters
			}
		}
	}
	text = public.Text()
	sum := sha256.Sum256(text)
	id = hex.EncodeToString(sum[:8])
	if latest > 0 {
		id = fmt.Sprint(latest, "-", id)
	}
	return text, id
}

// Kept returns which tables a replica with the schema of that id keeps on coming to this one, as the protocol says.
// It has no rows of a table that its subset lacks, so it loses none.
func (s *Schema) Kept(id string) func(table uint32) bool {
	var latest uint64
	if number, _, ok := strings.Cut(id, "-"); ok {
		latest, _ = strconv.ParseUint(number, 10, 32) // a client that lies here harms only itself
	}
	had := SubsetOf(id)
	return func(table uint32) bool {
		return int(table) < len(s.Tables) && !s.Tables[table].Hidden &&
			(uint64(s.Tables[table].Revision) <= latest || !had.Has(table))
	}
}
