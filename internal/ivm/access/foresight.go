package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Foresight works out which indexes some queries will need, before anybody has run them. It goes by their shapes and by a
// few rows of each table, and by nothing that is a node's own, so all nodes come to the same.
//
// Every index slows down each write, so it asks for far fewer than Missing does: only where no index seeks by the selective
// equalities and gives the order, and the one that comes nearest would read many rows. The Advisor adds what traffic shows.
type Foresight struct {
	Store store.Reader
	Specs []store.IndexSpec // what it has found so far, in the order of the queries

	samples map[*row.Table][]row.Row
}

// manyRows is how many rows a lookup may read for want of an index without that being foreseen as a problem. A search costs
// more than a seek, and its index much more than another.
const manyRows, manyRowsToSearch = 128, 2048

// Add considers one source, with example values for its tests. If optional is set, its query has filters that it can also
// be without, and then any index that seeks by something selective and gives the order will do.
func (f *Foresight) Add(s *Source, args row.Row, optional bool) {
	r := &Reader{Store: f.Store, Args: new(row.Split)}
	r.Args.Reset(args)
	f.addCovers(r, s.Covers, optional)
}

// addCovers considers the plain one of some covers, and the selective ones among the others unless that has few rows.
func (f *Foresight) addCovers(r *Reader, covers []*Cover, optional bool) {
	plain := covers[0]
	if f.rowsRead(r, plain) <= manyRows {
		return
	}
	others := slices.DeleteFunc(slices.Clone(covers[1:]), func(c *Cover) bool {
		return !c.isSelective() || c.allOrNone || slices.ContainsFunc(plain.Terms, func(t Term) bool { return t.From == FromParent })
	})
	if plain.isSelective() || len(others) == 0 && (plain.source.Order != nil || slices.ContainsFunc(plain.Tests, isRange)) {
		f.addCover(r, plain, optional)
	}
	for _, c := range others {
		if c.Driver != nil {
			f.addCover(r, c, optional)
			f.addCovers(r, c.Driver.Covers, optional)
		}
		if c.Branches != nil && narrowsEachBranch(c, plain) {
			for _, branch := range c.Branches {
				f.addCovers(r, branch, optional)
			}
		}
	}
}

// narrowsEachBranch reports whether every branch of a union has something selective that the plain cover has not.
func narrowsEachBranch(union, plain *Cover) bool {
	return !slices.ContainsFunc(union.Branches, func(covers []*Cover) bool {
		own := covers[0]
		isNew := func(t Term) bool { return t.selective(own.source.Table) && !slices.Contains(plain.Terms, t) }
		isNewSearch := func(test *query.Cond) bool { return isSearch(test) && !slices.Contains(plain.Tests, test) }
		return !slices.ContainsFunc(own.Terms, isNew) && !slices.ContainsFunc(own.Tests, isNewSearch) &&
			!slices.ContainsFunc(covers[1:], (*Cover).isSelective)
	})
}

func (f *Foresight) addCover(r *Reader, c *Cover, optional bool) {
	rows := f.rowsRead(r, c)
	ideal := c.ideal()
	willDo := func(s *scan) bool { return s.hasShapeOf(ideal) && f.seeksWell(r, s, ideal, optional) }
	if rows > manyRows && ideal != nil && !slices.ContainsFunc(f.scansOf(r, c), willDo) {
		f.Specs = appendSpec(f.Specs, store.IndexSpec{Table: c.source.Table, Order: ideal.index.Order})
	}
	if c.Driver == nil && rows > manyRowsToSearch {
		for _, test := range c.searches(r.Args) {
			f.Specs = appendSpec(f.Specs, indexFor(c.source.Table, test))
		}
	}
}

// hasShapeOf reports whether a scan gives the order if the ideal one does, or else seeks by anything at all.
func (s *scan) hasShapeOf(ideal *scan) bool {
	if s.cover.source.Order == nil {
		return len(s.prefix) > 0 || len(s.bounds) > 0 || len(ideal.bounds) == 0
	}
	return s.streams() || !ideal.streams()
}

// seeksWell reports whether a scan leaves few rows that the ideal one does not. It may lack a term that its own mostly
// imply, as a team implies its tenant. That shows in the rows which it finds for the values of a sample.
func (f *Foresight) seeksWell(r *Reader, s, ideal *scan, optional bool) bool {
	const rowsTried, fewestMatching = 32, 8 // one in so many
	t := s.index.Table
	selective := func(term Term) bool { return term.selective(t) }
	lacking := slices.DeleteFunc(slices.Clone(ideal.prefix), func(term Term) bool {
		return !selective(term) || slices.Contains(s.prefix, term)
	})
	if len(lacking) == 0 || optional && slices.ContainsFunc(s.prefix, selective) {
		return true
	} else if s.index.Number < 0 { // it has yet to be built
		return false
	}
	samples, poor := f.samplesFor(t, ideal.prefix), 0
	for i, sample := range samples {
		low, high := s.rangeLike(sample, r.Args)
		cursor := f.Store.Scan(s.index, low, high, i < len(samples)/2) // from the other end, where the sample's neighbours are not
		read, matching := 0, 0
		for found, ok := cursor.Next(); ok && read < rowsTried; found, ok = cursor.Next() {
			differs := func(term Term) bool {
				return string(t.Cell(found.Row, term.Column)) != string(t.Cell(sample, term.Column))
			}
			read, matching = read+1, matching+count(!slices.ContainsFunc(lacking, differs))
		}
		cursor.Close()
		poor += count(matching*fewestMatching < read)
	}
	return 4*poor < len(samples)
}

// rangeLike returns the range that a scan would read if its selective terms had the values of a row. The others are taken to
// have the query's own values, as "deleted = false" has.
func (s *scan) rangeLike(cells row.Row, args *row.Split) (low, high []byte) {
	for i, term := range s.prefix {
		value := s.index.Table.Cell(cells, term.Column)
		if term.From == FromTest && !term.selective(s.index.Table) {
			value = term.Value(args, nil)
		}
		low = s.index.Order[i].AppendKey(low, s.index.Table, value)
	}
	return low, append(slices.Clip(low), pastAll)
}

// scansOf returns a cover's scans of the table's own indexes and of those that have been foreseen. The node's other indexes
// are left out, since they may be dropped.
func (f *Foresight) scansOf(r *Reader, c *Cover) (scans []*scan) {
	indexes := slices.Clone(c.source.Table.Indexes)
	for _, spec := range f.Specs {
		if spec.Table == c.source.Table && !spec.Trigram {
			indexes = append(indexes, &row.Index{Table: spec.Table, Order: spec.Order, Number: -1})
		}
	}
	for _, index := range indexes {
		if !c.source.secret(index) {
			scans = append(scans, newScans(c, index)...)
		}
	}
	return slices.DeleteFunc(scans, func(s *scan) bool { return !s.usable(r) })
}

// rowsRead returns about how many rows the narrowest of the table's own indexes has for the values of a typical row.
func (f *Foresight) rowsRead(r *Reader, c *Cover) int {
	fewest := f.Store.Rows(c.source.Table)
	for _, s := range f.scansOf(r, c) {
		if s.unique {
			return 1
		} else if s.index.Number < 0 || len(s.prefix) == 0 {
			continue
		}
		samples, sum := f.samplesFor(c.source.Table, s.prefix), 0
		for _, sample := range samples {
			low, high := s.rangeLike(sample, r.Args)
			sum += f.Store.Count(s.index, low, high)
		}
		fewest = min(fewest, sum/max(len(samples), 1))
	}
	return fewest
}

// samplesFor returns the sampled rows whose values some terms could have. No equality is with NULL.
func (f *Foresight) samplesFor(t *row.Table, terms []Term) []row.Row {
	return slices.DeleteFunc(slices.Clone(f.sample(t)), func(sample row.Row) bool {
		return slices.ContainsFunc(terms, func(term Term) bool { return term.selective(t) && t.Cell(sample, term.Column) == nil })
	})
}

// sample returns the first and the last few rows of a table.
func (f *Foresight) sample(t *row.Table) []row.Row {
	const atEachEnd = 8
	rows, known := f.samples[t]
	if known {
		return rows
	}
	for _, reverse := range []bool{false, true} {
		cursor := f.Store.Scan(t.Indexes[0], nil, []byte{pastAll}, reverse)
		for range atEachEnd {
			if found, ok := cursor.Next(); ok {
				rows = append(rows, found.Row)
			} else {
				break
			}
		}
		cursor.Close()
	}
	if f.samples == nil {
		f.samples = map[*row.Table][]row.Row{}
	}
	f.samples[t] = rows
	return rows
}
