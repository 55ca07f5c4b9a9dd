package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func note(id, team int, body string) client.Values {
	return client.Values{"id": id, "team": team, "body": body}
}

func TestWritesAreSettledThroughTheLog(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u, mate := w.connect(1, client.Options{}), w.connect(5, client.Options{})
	mine, theirs := u.complete(teamNotes, u.team()), mate.complete(teamNotes, mate.team())
	cases := []struct {
		ops  []client.Op
		want protocol.Code
	}{
		{[]client.Op{client.Insert("note", note(1001, 1, "new"))}, ""},
		{[]client.Op{client.Update("note", note(1001, 1, "bad"))}, protocol.Constraint},
		{[]client.Op{client.Upsert("note", note(1001, 1, "newer")), client.Delete("note", client.Values{"id": 1})}, ""},
		{[]client.Op{client.Insert("note", note(998, 1, "")), client.Insert("note", note(999, 2, ""))}, protocol.Forbidden},
		{[]client.Op{client.Update("note", note(1, 1, "gone"))}, protocol.NotFound},
		{[]client.Op{client.Insert("sealed", client.Values{"id": 2})}, protocol.Forbidden},
		{[]client.Op{client.Insert("note", note(1004, 1, "last"))}, ""},
	}
	var writes []*client.Write
	for _, c := range cases {
		writes = append(writes, u.write(c.ops...))
	}
	for i, write := range writes {
		if got := codeOf(write.Wait(w.ctx())); got != cases[i].want {
			t.Errorf("write %d gave %q, want %q", i+1, got, cases[i].want)
		}
	}
	u.untilVisible()
	got := w.value("SELECT string_agg(id || body, ' ' ORDER BY id) FROM note WHERE id > 400 OR id = 1")
	if got != "1001newer 1004last" {
		t.Errorf("Postgres has %q", got)
	}
	u.agree(mine, notesOfTeam, 1)
	mate.agree(theirs, notesOfTeam, 1)
	u.save(client.Delete("note", client.Values{"id": 1004}))
	if got := w.value("SELECT concat(last, rejected) FROM levada.ledger"); got != `8[{"id": 6, "code": "restored"}]` {
		t.Errorf("the ledger has %s", got)
	}
}

func TestWritesMadeOfflineSurviveTheClientAndApplyOnce(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	options := client.Options{Storage: client.File(filepath.Join(t.TempDir(), "state"))}
	u := w.connect(1, options)
	u.complete(myTally, nil)
	for n := 1; n <= 50; n++ {
		if n == 25 {
			w.Nodes[0].Kill()
		}
		u.write(client.Upsert("tally", client.Values{"person": 1, "n": n}))
	}
	u.Close()
	w.restart(w.Nodes[0])
	u = w.connect(1, options)
	u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
	u.untilVisible()
	if got := w.value("SELECT count(*) = 50 AND bool_and(n = place) FROM " +
		"(SELECT n, rank() OVER (ORDER BY id) AS place FROM audit) a"); got != "true" {
		t.Errorf("these were applied: %s", w.value("SELECT array_agg(n ORDER BY id) FROM audit"))
	}
}

func TestMutatorWaitsForItsBackend(t *testing.T) {
	t.Parallel()
	var w *world
	var up atomic.Bool
	backend := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		var request struct {
			Mutator, Ticket string
			Args            struct{ Body string }
			Claims          struct{ Sub int }
		}
		if !up.Load() || r.Header.Get("Authorization") != "Bearer s" || json.NewDecoder(r.Body).Decode(&request) != nil {
			http.Error(rw, "down", http.StatusBadGateway)
		} else if request.Mutator != "append" {
			fmt.Fprint(rw, `{"outcome": "rejected", "message": "no such thing"}`)
		} else if _, err := w.db.Exec(r.Context(), `WITH claim AS MATERIALIZED (SELECT levada.claim($1) AS ok)
			UPDATE note SET body = body || $2 FROM claim WHERE ok AND id = $3`,
			request.Ticket, request.Args.Body, request.Claims.Sub); err == nil {
			fmt.Fprint(rw, `{"outcome": "done"}`)
		}
	}))
	defer backend.Close()
	w = start(t, bank.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL)), devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	saved, err := u.Mutate("append", map[string]string{"body": "!"})
	w.must(err)
	refused, err := u.Mutate("other", nil)
	w.must(err)
	w.until("the node has tried again", func() bool { return w.stat("write_retries") >= 3 })
	up.Store(true)
	w.must(saved.Wait(w.ctx()))
	if got := notes.Result().Rows[0].Get("body"); got != "note 1!" {
		t.Errorf("when the write was settled, the client showed %q", got)
	}
	if err := refused.Wait(w.ctx()); codeOf(err) != protocol.Mutator || !strings.Contains(err.Error(), "no such thing") {
		t.Errorf("got %v", err)
	}
}

func TestLedgerBehindItsClientIsReported(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(myTally, nil)
	for n := range 3 {
		u.save(client.Upsert("tally", client.Values{"person": 1, "n": n}))
	}
	before := u.Snapshot().Client
	w.Nodes[0].Kill()
	w.exec("UPDATE levada.ledger SET last = 1")
	w.restart(w.Nodes[0])
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 9}))
	if !strings.Contains(u.closed(), string(protocol.LedgerBehind)) || u.Snapshot().Client == before {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

// The row is collected as by a node with a far shorter ledger_s than this one has.
func TestACollectedLedgerRowIsNotTakenForARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(myTally, nil)
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	w.Nodes[0].Kill()
	w.exec("UPDATE levada.horizon SET at = now() + interval '1 s'; DELETE FROM levada.ledger")
	w.restart(w.Nodes[0])
	ended := func(code protocol.Code) bool { return strings.Contains(u.closed(), string(code)) }
	w.until("it is told", func() bool { return ended(protocol.ClientExpired) || ended(protocol.LedgerBehind) })
	if ended(protocol.LedgerBehind) {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}
