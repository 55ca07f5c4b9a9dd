package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/protocol"
)

// heard is what clients have been sent in one step of a case. Twin databases must give the same (twins_test.go).
type heard struct {
	states  []string // of queries
	changes []string // the puts, the deletes, and a line for each patch that had neither them nor a state
	refused bool
}

func (h *heard) add(p *protocol.Patch) {
	for _, state := range p.Queries {
		h.states, h.refused = append(h.states, fmt.Sprint(state)), h.refused || state.State == protocol.Refused
	}
	for table, cells := range p.Puts.All() {
		h.changes = append(h.changes, fmt.Sprintf("put %d %x", table, cells))
	}
	for table, key := range p.Deletes.All() {
		h.changes = append(h.changes, fmt.Sprintf("delete %d %x", table, key))
	}
	if p.First {
		h.addOrder(p.Puts)
		h.addOrder(p.Deletes)
	}
	if len(p.Queries)+p.PutCount+p.DeleteCount == 0 {
		h.changes = append(h.changes, "an empty patch")
	}
}

// addOrder is for rows that go together however long the node has taken. Their order could show how it has split a query.
func (h *heard) addOrder(rows protocol.Items) {
	h.changes = append(h.changes, fmt.Sprintf("in the order %x", []byte(rows)))
}

// takeHeard returns what clients have been sent since it was last called, the rows that they now hold, and the bytes that
// count against their users' budgets. A user can pad those to the budget's edge, and so learn them from a refusal.
//
// A refusal that a commit causes is sent ahead of that commit's patch if another view is slow. A row can then be deleted and
// put again, where it would otherwise stay. So for a commit with a refusal, the puts and deletes do not count.
func (w *world) takeHeard(step cases.Step) string {
	lines := w.heard.states
	if !w.heard.refused || step.Do != cases.DoCommit {
		lines = append(lines, w.heard.changes...)
	}
	for _, c := range w.clients {
		lines = append(lines, c.holds...)
	}
	for _, s := range w.sockets {
		if s.group != nil {
			report, _ := s.node.hub.User(s.user)
			lines = append(lines, fmt.Sprintf("%d bytes are charged to %s", report.Bytes, s.user))
		}
	}
	w.heard = heard{}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
