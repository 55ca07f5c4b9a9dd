package query

import (
	"hash/crc32"
	"slices"
)

// A list such as "the board's latest 1,000 posts, each with my read mark" is the same for every user but for one
// relation. It is therefore run as two views. The shared part has the posts, and exports their ids. The personal part
// has only the user's read marks for those ids, and so costs the user only their own rows.

// claimSet has a bit for each claim that a condition's values came from. Two claims may share a bit, which can cost
// some sharing but changes no answer.
type claimSet uint64

const (
	fromSubject claimSet = 1 << iota // the token's sub
	fromGate                         // a list that a gate gathered, which many users may have in common
	namedClaims = iota               // the first bit of the other claims
)

// claims returns the claims that a test reads.
func (c *condTemplate) claims() (set claimSet) {
	for _, v := range c.operands {
		switch {
		case v.source != fromClaim:
		case v.name == subjectClaim:
			set |= fromSubject
		default:
			set |= 1 << (namedClaims + crc32.ChecksumIEEE([]byte(v.name))%(64-namedClaims))
		}
	}
	return set
}

// NamesUser reports whether a test says that a column equals the token's sub. Few rows of a table pass such a test.
func (c *Cond) NamesUser() bool { return c.Op == Equal && c.claims&fromSubject != 0 }

// FromAccess reports whether a test is an In whose list says what the user has access to, such as their projects.
func (c *Cond) FromAccess() bool { return c.Op == In && c.claims != 0 }

// allClaims returns the claims that a condition depends on, at any depth.
func (c *Cond) allClaims() claimSet {
	set := c.claims
	for _, p := range c.Parts {
		set |= p.allClaims()
	}
	if c.Query != nil {
		set |= c.Query.Where.allClaims()
	}
	return set
}

// split moves into the personal part each relation that depends on a claim that the root does not depend on. If the
// root depends on the user's identity, nobody else could share it, and nothing is moved.
func split(q *Query) (shared *Query, personal []*Query) {
	s := splitter{shared: q.Where.allClaims()}
	if s.shared&fromSubject != 0 || !s.anyPersonal(q) {
		return q, nil
	}
	return s.query(q), s.personal
}

type splitter struct {
	shared   claimSet
	exports  int // so far
	personal []*Query
}

func (s *splitter) isPersonal(q *Query) bool { return q.Where.allClaims()&^s.shared != 0 }

func (s *splitter) anyPersonal(q *Query) bool {
	return slices.ContainsFunc(q.Related, func(r Related) bool { return s.isPersonal(r.Query) || s.anyPersonal(r.Query) })
}

func (s *splitter) query(q *Query) *Query {
	out := *q
	out.Related = nil
	for _, r := range q.Related {
		if s.isPersonal(r.Query) {
			s.personal = append(s.personal, s.detach(r.Query, &out))
		}
	}
	s.exports += len(out.Exports)
	for _, r := range q.Related {
		if !s.isPersonal(r.Query) {
			out.Related = append(out.Related, Related{Query: s.query(r.Query)})
		}
	}
	return &out
}

// detach makes a relation a root of the personal part. Its parent rows then have only the exported columns.
func (s *splitter) detach(q, parent *Query) *Query {
	root := *q
	root.On = make([]Join, len(q.On))
	columns := make([]int, len(q.On))
	for i, j := range q.On {
		root.On[i], columns[i] = Join{Child: j.Child, Parent: i}, j.Parent
	}
	i := slices.IndexFunc(parent.Exports, func(other []int) bool { return slices.Equal(other, columns) })
	if i < 0 {
		i, parent.Exports = len(parent.Exports), append(parent.Exports, columns)
	}
	root.Feed = s.exports + i
	return &root
}
