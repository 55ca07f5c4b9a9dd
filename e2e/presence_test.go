package e2e

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// A page has a room for those who may read it, until it is archived.
func pagesWithRooms(room string) app {
	return app{`
		CREATE TABLE member (team int8, person int8, PRIMARY KEY (team, person)); INSERT INTO member VALUES (1, 1), (1, 2), (2, 3);
		CREATE TABLE page (id numeric PRIMARY KEY, team int8, archived bool NOT NULL, notes text);
		INSERT INTO page VALUES (1, 1, false), (2, 1, false)`,
		`{"tables": {"member": {}, "page": {}}, "rules": {"member": {"read": true}, "page": {"room": ` + room + `,
			"read": {"or": [["team", "in", {"auth": "guest"}], ` + inTeam + `]},
			"families": [{"columns": ["notes", "archived"], "read": false}]}}}`,
	}
}

const unlessArchived = `["archived", "=", false]`

type seat struct {
	*client.Room
	user *user
}

func (u *user) enter(table string, id any) seat {
	u.world.Helper()
	room, err := u.Enter(table, client.Values{"id": id}, struct{}{})
	u.world.must(err)
	return seat{room, u}
}

// sees waits until the seat is refused with a code, or shows these others, each as its user and its state.
func (s seat) sees(want string) {
	s.user.world.Helper()
	for ended := s.user.world.ctx().Done(); ; {
		p, others := s.Presence(), []string{}
		for _, m := range p.Others {
			others = append(others, m.User+string(m.State))
		}
		if slices.Sort(others); p.Inside && strings.Join(others, " ") == want || p.Reason != nil && string(p.Reason.Code) == want {
			return
		}
		select {
		case <-s.Changed():
		case <-ended:
			s.user.world.Fatalf("person %d sees %v (inside %v, %v), want %q", s.user.person, others, p.Inside, p.Reason, want)
		}
	}
}

func TestARoomFollowsItsRuleLive(t *testing.T) {
	t.Parallel()
	w := start(t, pagesWithRooms(unlessArchived), devcluster.Options{})
	var claims atomic.Pointer[query.Values]
	claims.Store(new(query.Values))
	ada, ben := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	guest := w.connect(3, client.Options{Token: func(context.Context) (string, error) { return sign(3, time.Hour, *claims.Load()), nil }})
	hers, his, visit := ada.enter("page", 1), ben.enter("page", "1.00"), guest.enter("page", 1)
	w.must(hers.Set(client.Values{"x": 5}))
	his.sees(`1{"x":5}`)
	visit.sees("forbidden")
	missing := guest.enter("page", 99)
	if missing.sees("forbidden"); *missing.Presence().Reason != *visit.Presence().Reason {
		t.Error("a refusal tells a hidden row from one that does not exist")
	}
	ada.enter("member", 1).sees("bad_room")
	ada.enter("page", "one").sees("bad_room")
	ada.enter("page", 2).sees("")
	if err := hers.Set(client.Values{"x": strings.Repeat("x", protocol.MaxStateBytes)}); codeOf(err) != protocol.TooLarge {
		t.Errorf("a long state gave %v", err)
	}

	claims.Store(&query.Values{"guest": []byte("[1]")})
	guest.RefreshToken()
	visit.sees(`1{"x":5} 2{}`)
	claims.Store(new(query.Values))
	guest.RefreshToken()
	visit.sees("forbidden")

	w.exec("DELETE FROM member WHERE person = 2")
	his.sees("forbidden")
	hers.sees("")
	w.exec("INSERT INTO member VALUES (1, 2)")
	hers.sees("2{}")
	w.exec("UPDATE page SET archived = true")
	hers.sees("forbidden")
	w.exec("ALTER TABLE page RENAME archived TO closed")
	hers.sees("migrating")
	w.exec("ALTER TABLE page RENAME closed TO archived")
	w.must(w.Apply(w.ctx(), pagesWithRooms("true").configText()))
	hers.sees("2{}")
	w.exec("ALTER TABLE page RENAME id TO number")
	w.settled()
	hers.sees("2{}")
	his.Leave()
	hers.sees("")
	w.must(w.Apply(w.ctx(), pagesWithRooms("false").configText()))
	hers.sees("forbidden")

	for _, u := range []*user{ada, ben, guest} {
		u.Close()
	}
	w.until("the node has forgotten the rooms", func() bool { return w.stat("presence_rooms")+w.stat("presence_seats") == 0 })
}

func TestAUserWhoseSessionEndsLeavesEveryRoom(t *testing.T) {
	t.Parallel()
	pages := pagesWithRooms("true")
	pages.ddl += "; INSERT INTO member VALUES (0, 1), (0, 2)"
	pages.config = strings.Replace(pages.config, `"member": {"read": true}`,
		`"member": {"session": {"while": {"and": [["team", "=", 0], ["person", "=", {"auth": "sub"}]]}}}`, 1)
	w := start(t, pages, devcluster.Options{})
	hers, his := w.connect(1, client.Options{}).enter("page", 1), w.connect(2, client.Options{}).enter("page", 1)
	hers.sees("2{}")
	his.sees("1{}")
	w.exec("DELETE FROM member WHERE team = 0 AND person = 2")
	hers.sees("")
	w.until("he is shown nobody", func() bool { return !his.Presence().Inside })
}

func TestARoomSpansNodesAndOutlivesOne(t *testing.T) {
	t.Parallel()
	w := start(t, pagesWithRooms(unlessArchived), devcluster.Options{Nodes: 3, CarriedLog: true})
	on := func(person int, addrs ...string) seat {
		return w.connect(person, client.Options{Addrs: addrs}).enter("page", 1)
	}
	addrs := w.Addrs()
	watcher, mover := on(1, addrs[2]), on(2, addrs[:2]...)
	w.must(mover.Set(client.Values{"moves": true}))
	mover.sees("1{}")
	doomed := slices.Index(addrs, mover.user.Snapshot().Addr)
	stranded := on(1, addrs[doomed])
	watcher.sees(`1{} 2{"moves":true}`)

	w.Nodes[doomed].Kill()
	watcher.sees(`2{"moves":true}`)
	mover.sees("1{}")
	w.must(stranded.Set(client.Values{"back": true}))
	w.restart(w.Nodes[doomed])
	watcher.sees(`1{"back":true} 2{"moves":true}`)
	stranded.sees(`1{} 2{"moves":true}`)
}
