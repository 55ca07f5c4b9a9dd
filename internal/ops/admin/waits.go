package admin

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/engine/waits"
)

const shownUsers = 12

// Waits is one node's answer to "why did this user wait?", or to "who has waited?".
type Waits struct {
	Node   string             `json:"node"`
	Behind time.Duration      `json:"behind_ns"`
	Users  []waits.UserReport `json:"users"`
}

func (s *Server) waits(w http.ResponseWriter, r *http.Request) {
	state := s.config.Engine.State()
	if !state.Ready {
		http.Error(w, fmt.Sprintf("the node is %s", s.config.Phase()), http.StatusServiceUnavailable)
		return
	}
	report := Waits{Node: s.config.Name, Behind: state.Behind}
	if user := r.FormValue("user"); user != "" {
		report.Users = []waits.UserReport{s.config.Engine.User(user)}
	} else {
		report.Users = s.config.Engine.Users(shownUsers)
	}
	answer(w, report)
}

var causes = map[waits.Cause]string{
	waits.SlowConnection: "Its connection was not taking what the node sent. Look at that device and its network.",
	waits.NodeFull:       "The node had more work than its cores could do, so other users waited too. Add cores or a node.",
	waits.OwnWork: "The node kept up with other users, and this one asked for far more than its share. " +
		"Run levada explain on its queries.",
	waits.SharedWork: "The user was not far over its share. It waited for work that many users had in common: " +
		"a crowd of arrivals, a large commit, a costly shared query or a migration.",
}

// String is the answer for a terminal. It quotes users' names, since those come from tokens.
func (w *Waits) String() string {
	var b strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	if len(w.Users) == 0 {
		say("No user has had to wait for as long as a second on %s.", w.Node)
	}
	for _, u := range w.Users {
		if u.Clients == 0 {
			say("User %q is not connected to %s. In a cluster, ask the other nodes too.", u.User, w.Node)
		} else {
			say("User %q on %s: clients %d, queries %d, of which %d wait; %s of budget.user_mib.",
				u.User, w.Node, u.Clients, u.Queries, u.Waiting, Bytes(int64(u.Bytes)))
		}
		if u.Debt > 0 {
			say("  It is over its share of the processor: for the next %v, other users' work goes first.", brief(u.Debt))
		}
		if now := u.Now; now != nil {
			say("  It has now been waiting %v for %s.\n    %s", brief(now.Took), now.For, causes[now.Cause])
		}
		if last := u.Last; last != nil {
			refusal := ""
			if last.Refused {
				refusal = ", and a query was refused as overloaded"
			}
			say("  %v ago, it waited %v for %s%s.\n    %s",
				last.Ago.Round(time.Second), brief(last.Took), last.For, refusal, causes[last.Cause])
		}
		if u.Now == nil && u.Last == nil {
			say("  It is not waiting, and this node remembers no wait of a second or more.")
		}
	}
	if w.Behind > farBehind {
		say("The node is %v behind, which delays all of its users. See levada status.", brief(w.Behind))
	}
	return b.String()
}

func brief(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
