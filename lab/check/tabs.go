package check

import (
	"slices"

	"github.com/levada-sync/levada/lab/check/verdict"
)

// tabs follows who leads a group that several browser tabs share. A history of one client never uses it.
//
// Only the leader has a socket. But a leader that is frozen loses the lead without knowing, and when it wakes it may
// read its socket, or dial, before it hears of that. The checker judges such a socket by the same rules as any, but
// apart from the group's own, which goes on.
type tabs struct {
	leaders []int           // the tabs that take themselves for the leader, in the order of their election
	deposed map[int]*branch // the sockets of all but the last of those, by number
}

// branch is a socket, and the state that its patches have led to.
type branch struct {
	socket  *socket
	current *state
}

func (t *tabs) elected(tab int) { t.leaders = append(t.leaders, tab) }

func (t *tabs) resigned(tab int) {
	t.leaders = slices.DeleteFunc(t.leaders, func(other int) bool { return other == tab })
}

func (t *tabs) setAside(number int, b *branch) {
	if t.deposed == nil {
		t.deposed = map[int]*branch{}
	}
	t.deposed[number] = b
}

// helloFromTab decides whose socket is the group's own, just before a hello is taken.
func (c *client) helloFromTab(tab, number int) {
	switch place := slices.Index(c.tabs.leaders, tab); {
	case tab == 0:
	case place < 0:
		c.violate(verdict.OneLeader, "", "tab %d sent a hello, although it knew that it did not lead", tab)
	case place < len(c.tabs.leaders)-1:
		c.tabs.setAside(number, &branch{current: c.current})
	case c.socket != nil && c.socket.tab != tab:
		c.tabs.setAside(c.socket.number, &branch{c.socket, c.current})
	}
}

// follow has the client's rules apply to a deposed tab's socket, until the function that it returns is called.
func (c *client) follow(b *branch) (leave func()) {
	own, known := branch{c.socket, c.current}, len(c.states)
	c.socket, c.current = b.socket, b.current
	return func() {
		for _, s := range c.states[known:] {
			s.ofDeposedTab = true
		}
		*b = branch{c.socket, c.current}
		c.socket, c.current = own.socket, own.current
	}
}

// latestState returns the latest state that matches, or nil. Storage takes a deposed tab's state only if the leader has
// not stored its own for that step, so such a state is the last resort.
func (c *client) latestState(matches func(*state) bool) (found *state) {
	for _, s := range slices.Backward(c.states) {
		if matches(s) && !s.ofDeposedTab {
			return s
		} else if matches(s) && found == nil {
			found = s
		}
	}
	return found
}
