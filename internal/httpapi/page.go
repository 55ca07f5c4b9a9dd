package httpapi

import (
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/protocol"
)

// page is an answer, with the cursor of the next if its query is paged and it is full.
type page struct {
	rows []replica.Row
	at   position
	next replica.Values
}

// withPage gives send a reader's answer. Its rows end exactly at its cursor, so if that is not the last row's own, they
// are read again, as far as the cursor.
func (s *Server) withPage(q *request, in instance, r *reader, send func(page) error) error {
	p := page{rows: r.rows, at: r.at}
	if in.pageRows <= 0 || len(p.rows) < in.pageRows {
		return send(p)
	}
	exact := false
	for i, last := range slices.Backward(r.rows) {
		if p.next, exact = last.Cursor(); p.next != nil {
			p.rows = r.rows[:i+1]
			break
		}
	}
	if exact {
		return send(p)
	} else if p.next == nil {
		return protocol.Errorf(protocol.OverBudget,
			"each row of this page has a value in the order that is too long for a cursor")
	}
	in.call.Through = p.next
	var err error
	if in.text, in.params, err = declare.Instantiate(in.declaration, in.call); err != nil {
		return err
	}
	ctx, cancel := q.patiently()
	defer cancel()
	whole, err := s.readAt(ctx, q, in, r.at)
	if err != nil {
		return err
	}
	defer whole.forget()
	_ = whole.Close()
	return send(page{whole.rows, whole.at, p.next})
}
