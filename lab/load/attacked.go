package load

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/lab/measure"
)

// attackAccounts tells apart two kinds of healthy client in a run with attackers. A workload gives some users several
// clients, so a healthy one may be signed in to an attacker's account, and a node limits accounts. Every wait and refusal still
// counts in the run's figures. Only the attackers of this load process are known. Any goroutine may use it.
type attackAccounts struct {
	began atomic.Pointer[attackStart]
}

type attackStart struct {
	at   measure.Time
	subs map[string]bool
}

const longWaitUnderAttack = time.Second

// begin takes note of the users whose scenario is an attack, if there are any.
func (a *attackAccounts) begin(at measure.Time, users []*user) {
	subs := map[string]bool{}
	for _, u := range users {
		if u.scenario != nil && u.scenario.attacks {
			subs[string(u.claims["sub"])] = true
		}
	}
	if len(subs) > 0 {
		a.began.Store(&attackStart{at, subs})
	}
}

// refused counts a healthy client's refusal as an event too, if an attacker has its account.
func (a *attackAccounts) refused(tally *measure.Tally, sub []byte) {
	if start := a.began.Load(); start != nil && start.subs[string(sub)] {
		tally.Event("a healthy client on an attacker's account had a query refused")
	}
}

// waited counts a healthy client's wait as an event if it was long, and began during an attack.
func (a *attackAccounts) waited(tally *measure.Tally, sub []byte, from, until measure.Time) {
	start := a.began.Load()
	switch {
	case start == nil || from < start.at || until < from.Add(longWaitUnderAttack):
	case start.subs[string(sub)]:
		tally.Event("a healthy client on an attacker's account waited for over a second")
	default:
		tally.Event("a healthy client on another account waited for over a second")
	}
}
