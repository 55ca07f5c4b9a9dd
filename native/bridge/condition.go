//go:build cgo

package bridge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/client"
)

// mostUnconfirmed is how many results are kept for a host that is behind. Beyond that, conditions go by an earlier one than the
// app has, or are refused.
const mostUnconfirmed = 4

// relay follows which of a query's results the host has handed to its app.
type relay struct {
	confirms    bool // otherwise the app has a result as soon as the host does
	told        int  // results so far
	confirmed   int  // the number of the latest that the app has
	unconfirmed []relayed
}

// relayed is a result that the host has been told.
type relayed struct {
	of []*client.Query
	in *client.Snapshot
}

func (r relayed) hand() {
	for _, part := range r.of {
		part.Handed(r.in)
	}
}

// appendRelayed adds the fields of a result's event that conditions need.
func (q *shownQuery) appendRelayed(dst []byte, now *client.Snapshot) []byte {
	if !q.confirms {
		relayed{q.parts(), now}.hand()
		return dst
	}
	q.told++
	q.unconfirmed = append(slices.Delete(q.unconfirmed, 0, max(len(q.unconfirmed)+1-mostUnconfirmed, 0)), relayed{q.parts(), now})
	if dst = fmt.Appendf(dst, `,"result":%d`, q.told); now.Pending > 0 {
		dst = fmt.Appendf(dst, `,"pending":[%d,%d]`, now.Shown.After, now.Shown.Last)
	}
	return dst
}

func (s *session) handed(r struct {
	request
	Query  uint32 `json:"query"`
	Result int    `json:"result"`
}) (any, error) {
	if q := s.queries[r.Query]; q != nil && q.confirmed < r.Result && r.Result <= q.told {
		q.confirmed = r.Result
		if at := len(q.unconfirmed) - 1 - (q.told - r.Result); at >= 0 {
			q.unconfirmed[at].hand()
			q.unconfirmed = slices.Delete(q.unconfirmed, 0, at+1)
		} else {
			q.shown().Missed()
		}
	}
	return nil, nil
}

// condition is part of each operation of a write.
type condition struct {
	IfUnchanged []string `json:"if_unchanged"`
	SeenRow     *struct {
		Row     map[string]json.RawMessage `json:"row"`
		Types   map[string]string          `json:"types"`
		Pending [2]uint64                  `json:"pending"`
	} `json:"seen_row"`
}

func (c condition) on(op client.Op) client.Op {
	if c.IfUnchanged != nil {
		op = op.IfUnchanged(c.IfUnchanged...)
	}
	if seen := c.SeenRow; seen != nil {
		op = op.RawSeen(client.RawRow{
			Literals: seen.Row, Types: seen.Types, Pending: client.Span{After: seen.Pending[0], Last: seen.Pending[1]},
			Equals: func(row client.Row) bool { return hasLiterals(row, seen.Row) },
		})
	}
	return op
}

// hasLiterals allows for a host that spells a number or a text otherwise than it was told.
func hasLiterals(row client.Row, literals map[string]json.RawMessage) bool {
	var own map[string]json.RawMessage
	if json.Unmarshal(appendRow(nil, row), &own) != nil {
		return false
	}
	for field := range literals {
		if own[field] == nil { // it is of a narrower query, and so says nothing of the rest
			return false
		}
	}
	return !slices.ContainsFunc(row.Columns(), func(column string) bool {
		var a, b any
		return !bytes.Equal(own[column], literals[column]) &&
			(json.Unmarshal(own[column], &a) != nil || json.Unmarshal(literals[column], &b) != nil || !reflect.DeepEqual(a, b))
	})
}
