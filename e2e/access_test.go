package e2e

import (
	"context"
	"errors"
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

const notesOfTeam = "SELECT * FROM note WHERE team = $1 ORDER BY id"

func TestWhatIsNotGrantedNeverReachesTheSocket(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	w.exec("UPDATE account SET pin = 'classified'; UPDATE note SET body = 'classified' WHERE team = 2")
	u := w.connect(1, client.Options{Observer: client.Observer{Received: func(frame []byte, _ bool) {
		if strings.Contains(string(frame), "classified") || strings.Contains(string(frame), `"pin"`) {
			t.Errorf("the client was sent %q", frame)
		}
	}}})
	u.agree(u.complete(`{"from": "note"}`, nil), notesOfTeam, 1)
	u.agree(u.complete(`{"from": "account"}`, nil), "SELECT id, team, balance FROM account WHERE team = 1 ORDER BY id")
	for _, text := range []string{
		`{"from": "sealed"}`, `{"from": "member"}`, `{"from": "note", "where": ["team", "=", 2]}`,
		`{"from": "note", "where": {"exists": {"from": "member", "on": {"team": "team"}}}}`,
	} {
		if rows := u.complete(text, nil).Result().Rows; len(rows) > 0 {
			t.Errorf("%s gave %d rows", text, len(rows))
		}
	}
	if puts, _ := u.received(); puts != 120 {
		t.Errorf("the client was sent %d rows, want its 100 notes and 20 accounts", puts)
	}

	// The commit that revokes also changes the rows, so a node that lagged by one version would show it.
	notes := u.complete(teamNotes, u.team())
	w.exec("DELETE FROM member WHERE person = 1; UPDATE note SET body = 'classified' WHERE team = 1")
	u.agree(notes, "SELECT WHERE false")
	if puts, deletes := u.received(); puts != 0 || deletes != 120 {
		t.Errorf("the revocation put %d rows and deleted %d", puts, deletes)
	}
	if got := codeOf(u.write(client.Delete("note", client.Values{"id": 1})).Wait(w.ctx())); got != protocol.NotFound {
		t.Errorf("a write after the revocation gave %q", got)
	}
	w.exec("UPDATE note SET body = 'open' WHERE team = 1; INSERT INTO member VALUES (1, 1)")
	u.agree(notes, notesOfTeam, 1)
}

func TestTokens(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})

	var guest atomic.Value
	guest.Store("[]")
	var tokens atomic.Int64
	u := w.connect(1, client.Options{Token: func(context.Context) (string, error) {
		tokens.Add(1)
		return sign(1, 6*time.Second, query.Values{"guest": []byte(guest.Load().(string))}), nil
	}})
	once := w.connect(2, client.Options{Token: client.StaticToken(sign(2, 4*time.Second, nil))})
	once.complete(teamNotes, once.team())

	theirs := u.complete(teamNotes, client.Values{"team": 2})
	guest.Store("[2]")
	u.RefreshToken()
	u.agree(theirs, notesOfTeam, 2)
	guest.Store("[3]")
	u.agree(theirs, "SELECT WHERE false") // by the refresh before expiry
	w.until("it has outlived its first token", func() bool { return tokens.Load() >= 4 })
	if u.Stats().Sockets != 1 {
		t.Errorf("refreshing cost sockets, which ended with %s", u.closed())
	}

	w.until("a token expires", func() bool { return strings.Contains(once.closed(), string(protocol.TokenExpired)) })
	forged := w.connect(3, client.Options{Token: client.StaticToken(sign(3, time.Hour, nil) + "x")})
	unanswered := forged.open(teamNotes, forged.team())
	forged.await("a forged token is refused", func(s *client.Snapshot) bool { return s.Unauthorized != nil })
	ended, cancel := context.WithCancel(w.ctx())
	cancel()
	_, err := unanswered.Complete(ended)
	if reason, ok := errors.AsType[*protocol.Error](err); !ok || reason.Code != protocol.Unauthorized || forged.Snapshot().Live {
		t.Errorf("a forged token gave %v", err)
	}
}

func TestAWriteOutlastsTokensThatNoNodeAccepts(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	var asked atomic.Int64
	u := w.connect(1, client.Options{Token: func(context.Context) (string, error) {
		good := sign(1, time.Hour, nil)
		return []string{good + "x", "502 Bad Gateway", good}[min(asked.Add(1)-1, 2)], nil
	}})
	u.save(client.Update("note", client.Values{"id": 1, "body": "kept"}))
	if !strings.Contains(u.closed(), string(protocol.Unauthorized)) {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

func TestClosedQueryStaysForItsGracePeriod(t *testing.T) {
	t.Parallel()
	const grace = 3 * time.Second
	w := start(t, bank.with("grace_s", "3"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	first := u.complete(`{"from": "note", "where": ["team", "=", 1], "limit": 10}`, nil)
	all := u.complete(teamNotes, u.team())
	if puts, _ := u.received(); puts != 100 {
		t.Errorf("overlapping queries were sent %d rows, want 100", puts)
	}
	all.Close()
	all = u.complete(teamNotes, u.team())
	closed := time.Now()
	all.Close()

	var puts, deletes int
	w.until("the rows are dropped", func() bool {
		p, d := u.received()
		puts, deletes = puts+p, deletes+d
		return deletes > 0
	})
	if held := time.Since(closed); puts != 0 || deletes != 90 || held < grace {
		t.Errorf("after %v, %d rows had been put and %d deleted", held, puts, deletes)
	}
	u.agree(first, notesOfTeam+" LIMIT 10", 1)
}

func TestBudgetsRefuseOneQueryAndLeaveTheRest(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("budget", `{"query_rows": 300}`), devcluster.Options{})
	w.exec("INSERT INTO note SELECT n, 2, 'many' FROM generate_series(1001, 2000) n")
	u, other := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	accounts, notes := u.complete(teamAccounts, u.team()), u.complete(teamNotes, u.team())
	few := u.complete(`{"from": "note", "where": ["team", "=", 1], "order": [["id", "desc"]], "limit": 5}`, nil)
	other.agree(other.complete(`{"from": "note", "where": ["team", "=", 2], "order": [["id", "desc"]], "limit": 1}`, nil),
		"SELECT * FROM note WHERE id = 2000")
	if _, err := other.open(teamNotes, other.team()).Complete(w.ctx()); codeOf(err) != protocol.OverBudget {
		t.Errorf("a query that is too large at opening gave %v", err)
	}

	w.exec("UPDATE note SET team = 1 WHERE id > 1000; UPDATE account SET balance = 1")
	if _, err := notes.Wait(w.ctx(), func(client.Result) bool { return false }); codeOf(err) != protocol.OverBudget {
		t.Errorf("a query that grew too large gave %v", err)
	}
	u.agree(few, "SELECT * FROM note WHERE team = 1 ORDER BY id DESC LIMIT 5")
	u.agree(accounts, "SELECT id, team, balance FROM account WHERE team = 1 ORDER BY id")
	if !slices.Equal([]int{u.Stats().Sockets, other.Stats().Sockets}, []int{1, 1}) {
		t.Errorf("sockets ended with %s and %s", u.closed(), other.closed())
	}
}
