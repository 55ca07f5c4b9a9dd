package group

import (
	"time"

	"github.com/levada-sync/levada/internal/view"
)

const (
	meterPeriod = time.Second
	// setAsideReads is about what it costs the loop to stop a view and start it again.
	setAsideReads = 1000
)

// meter bounds what each user takes of the ticks in one period. A view whose users have had their share is set aside:
// it is opened again by a worker, at their expense, and their groups are held meanwhile.
type meter struct {
	hub    *Hub
	work   commons
	period int
	ends   time.Duration
	payer  *user
}

// taken returns the account of a user for the present period.
func (m *meter) taken(u *user) *int {
	if h := m.hub; h.now >= m.ends {
		// A user's own part is about what opening all of an ordinary one's views costs, so doing that is no great loss.
		most := h.config.Budget.UserWork
		m.period, m.ends, m.work = m.period+1, h.now+meterPeriod, commons{most: most, own: most / 20}
	}
	if u.period != m.period {
		u.period, u.taken = m.period, 0
	}
	return &u.taken
}

func (m *meter) takesMuch(u *user) bool { return *m.taken(u) > m.work.own/2 }

// note takes a lot of work that was not metered, and has the view metered from now on if its user takes much.
func (m *meter) note(v *view.View, u *user, work int) {
	if !v.Metered {
		m.work.add(m.taken(u), work)
		v.Metered = m.takesMuch(u)
	}
}

// Allow takes a view's users in turn, and passes over those who take much.
func (m *meter) Allow(v *view.View) int {
	sh := v.Owner.(*shared)
	m.payer = nil
	sh.billed++
	for i := 0; i < len(sh.uses) && (m.payer == nil || m.takesMuch(m.payer)); i++ {
		if u := sh.uses[(sh.billed+i)%len(sh.uses)].by.group.user; m.payer == nil || *m.taken(u) < m.payer.taken {
			m.payer = u
		}
	}
	if m.payer == nil { // its users left while it was being opened
		return 0
	}
	v.Metered = m.takesMuch(m.payer) || m.payer.owesWork(m.hub.now) > workBurst/2
	return max(m.work.room(m.payer.taken, len(m.hub.users)), 0)
}

func (m *meter) Charge(work int) {
	if m.payer != nil {
		m.work.add(&m.payer.taken, work)
	}
}
