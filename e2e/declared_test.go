package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestOnlyDeclaredQueriesAreServedAndApplyChangesThemLive(t *testing.T) {
	t.Parallel()
	declaring := func(declarations string) app { return bank.with("queries", "{"+declarations+"}") }
	w := start(t, declaring(`"notes": `+teamNotes+`, "accounts": `+teamAccounts),
		devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	u := w.connect(1, client.Options{})
	notes, accounts := u.complete(teamNotes, u.team()), u.complete(teamAccounts, u.team())
	early := u.open(richest, u.team())
	u.refused(early, protocol.Undeclared, "levada apply")
	early.Close()
	u.received()
	if logs := w.Nodes[0].Output() + w.Nodes[1].Output(); !strings.Contains(logs, "refused a query that is not declared") {
		t.Errorf("no node logged the refusal:\n%s", logs)
	}

	opened := w.stat("hydrations")
	w.apply(declaring(`"notes": ` + teamNotes + `, "accounts": ` + teamAccounts + `, "richest": ` + richest))
	w.settled()
	if puts, deletes := u.received(); puts+deletes > 0 || opened == 0 || w.stat("hydrations") != opened {
		t.Errorf("a new declaration cost %d puts, %d deletes and %d views", puts, deletes, w.stat("hydrations")-opened)
	}
	u.complete(richest, u.team())

	w.apply(declaring(`"renamed": ` + teamNotes + `, "richest": ` + richest))
	u.refused(accounts, protocol.Undeclared, "")
	if puts, deletes := u.received(); puts != 0 || deletes != 20-3 {
		t.Errorf("a withdrawn declaration cost %d puts and %d deletes", puts, deletes)
	}
	w.exec("UPDATE note SET body = 'still live' WHERE id = 1")
	u.agree(notes, teamNotesSQL, 1)
	if u.Stats().Sockets != 1 {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

func TestAnOpenQueryIsServedOnceItIsDeclared(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("queries", `{"accounts": `+teamAccounts+`}`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.open(teamNotes, u.team())
	u.refused(notes, protocol.Undeclared, "")
	w.apply(bank.with("queries", `{"notes": `+teamNotes+`}`))
	u.await("the query is served", func(s *client.Snapshot) bool { return s.Results[notes.ID()].State == client.Complete })
	u.agree(notes, teamNotesSQL, 1)
}
