package compile

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// A list such as "the board's latest 1,000 posts, each with my read mark" is the same for every user but for one
// relation. It is therefore run as two views. The shared part has the posts, and exports their ids. The personal part
// has only the user's read marks for those ids, and so costs the user only their own rows.

// split moves into the personal part each relation that depends on a claim that the root does not depend on. If the
// root depends on the user's identity, nobody else could share it, and nothing is moved.
func split(q *query.Query) (shared *query.Query, personal []*query.Query) {
	s := splitter{shared: q.Where.AllClaims()}
	if s.shared&query.FromSubject != 0 || !s.anyPersonal(q) {
		return q, nil
	}
	return s.query(q), s.personal
}

type splitter struct {
	shared   query.ClaimSet
	exports  int // so far
	personal []*query.Query
	// divides has it leave the subtotals of an aggregate in the shared part, and divided says that it has.
	divides, divided bool
}

func (s *splitter) isPersonal(q *query.Query) bool { return q.Where.AllClaims()&^s.shared != 0 }

func (s *splitter) anyPersonal(q *query.Query) bool {
	return slices.ContainsFunc(q.Related, func(r query.Related) bool { return s.isPersonal(r.Query) || s.anyPersonal(r.Query) })
}

func (s *splitter) query(q *query.Query) *query.Query {
	out := *q
	out.Related = nil
	divisions := make([]*division, len(q.Related))
	for i, r := range q.Related {
		if s.divides && r.Query.Aggregate != nil {
			divisions[i] = divide(r.Query)
		}
		if divisions[i] == nil && s.isPersonal(r.Query) {
			s.personal = append(s.personal, s.detach(r.Query, &out))
		}
	}
	s.exports += len(out.Exports)
	for i, r := range q.Related {
		if d := divisions[i]; d != nil {
			d.sums.Feed, s.exports, s.divided = s.exports, s.exports+1, true
			out.Related, s.personal = append(out.Related, query.Related{Query: d.subtotals}), append(s.personal, d.sums)
		} else if !s.isPersonal(r.Query) {
			out.Related = append(out.Related, query.Related{Query: s.query(r.Query)})
		}
	}
	return &out
}

// detach makes a relation a root of the personal part. Its parent rows then have only the exported columns.
func (s *splitter) detach(q, parent *query.Query) *query.Query {
	root := *q
	root.On = make([]query.Join, len(q.On))
	columns := make([]int, len(q.On))
	for i, j := range q.On {
		root.On[i], columns[i] = query.Join{Child: j.Child, Parent: i}, j.Parent
	}
	i := slices.IndexFunc(parent.Exports, func(other []int) bool { return slices.Equal(other, columns) })
	if i < 0 {
		i, parent.Exports = len(parent.Exports), append(parent.Exports, columns)
	}
	root.Feed = s.exports + i
	return &root
}
