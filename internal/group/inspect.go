package group

import (
	"slices"

	"github.com/levada-sync/levada/protocol"
)

const keptRefusals = 8

// noteRefusal counts a refusal, and keeps its reason for the operator, since otherwise only the client learns it.
func (h *Hub) noteRefusal(state protocol.QueryState) {
	h.Stats.Refusals++
	h.Stats.OverBudget += int64(count(state.Code == protocol.OverBudget))
	h.Stats.BadQueries += int64(count(state.Code == protocol.BadQuery || state.Code == protocol.Migrating))
	h.refusals = slices.DeleteFunc(h.refusals, func(s protocol.QueryState) bool { return s.Message == state.Message })
	h.refusals = append(h.refusals[max(0, len(h.refusals)+1-keptRefusals):], state)
}

// Refusals returns the latest refusals that differ in their reasons, the newest last.
func (h *Hub) Refusals() []protocol.QueryState { return slices.Clone(h.refusals) }

// Subscribers returns how many subscriptions use the view of a form.
func (h *Hub) Subscribers(key string) int {
	if sh := h.shared[key]; sh != nil {
		return len(sh.uses)
	}
	return 0
}

// Size returns what all views hold, as their users are charged for it.
func (h *Hub) Size() int { return h.size }
