package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// forum has keys that only Postgres can make.
var forum = app{
	ddl: `
CREATE TABLE thread (id int4 GENERATED ALWAYS AS IDENTITY (START 40) PRIMARY KEY, title text CHECK (title <> 'bad'));
CREATE TABLE reply (id bigserial PRIMARY KEY, thread int4 NOT NULL REFERENCES thread, body text);`,
	config: `{"tables": {"thread": {}, "reply": {}},
"rules": {"thread": {"read": true, ` + allColumns + `, "write": true}, "reply": {"read": true, ` + allColumns + `, "write": true}}}`,
}

const (
	threads    = `{"from": "thread", "related": {"replies": {"from": "reply", "on": {"thread": "id"}}}}`
	threadsSQL = `SELECT *, coalesce((SELECT json_agg(r ORDER BY id) FROM reply r WHERE thread = t.id), '[]') AS replies
		FROM thread t ORDER BY id`
	repliesSQL = "SELECT string_agg(concat_ws(' ', title, body), ', ' ORDER BY r.id) FROM reply r JOIN thread t ON t.id = thread"
)

func TestWritesMadeOfflineUseIDsThatPostgresHasYetToMake(t *testing.T) {
	t.Parallel()
	w := start(t, forum, devcluster.Options{})
	storage := client.File(filepath.Join(t.TempDir(), "state"))
	u := w.connect(1, client.Options{Storage: storage})
	u.complete(threads, nil)
	u.Close()

	u = w.connect(1, client.Options{Storage: storage, Addrs: []string{"127.0.0.1:1"}})
	shown := u.open(threads, nil)
	newThread, thread := client.InsertNew("thread", "id", client.Values{"title": "plans"})
	sameWrite, _ := client.InsertNew("reply", "id", client.Values{"thread": thread, "body": "first"})
	laterWrite, reply := client.InsertNew("reply", "id", client.Values{"thread": thread, "body": "second"})
	u.write(newThread, sameWrite)
	u.write(laterWrite)
	u.write(client.Update("reply", client.Values{"id": reply, "body": "edited"}))
	if got := show(shown.Result()); strings.Count(got, fmt.Sprint(thread)) != 3 || !strings.Contains(got, "edited") {
		t.Fatalf("offline, it shows %s", got)
	}
	u.Close()

	u = w.connect(1, client.Options{Storage: storage})
	another, last := client.InsertNew("reply", "id", client.Values{"thread": thread, "body": "third"})
	id, err := u.write(another).ID(w.ctx(), last)
	w.must(err)
	u.untilVisible()
	if got := w.value(repliesSQL); id != 3 || got != "plans first, plans edited, plans third" {
		t.Errorf("the last reply has the id %d, and Postgres has %s", id, got)
	}
	u.agree(u.open(threads, nil), threadsSQL)

	refused, bad := client.InsertNew("thread", "id", client.Values{"title": "bad"})
	orphan, _ := client.InsertNew("reply", "id", client.Values{"thread": bad})
	first, second := u.write(refused), u.write(orphan)
	if a, b := first.Wait(w.ctx()), second.Wait(w.ctx()); codeOf(a) != protocol.Constraint || !errors.Is(b, client.ErrMissingID) {
		t.Errorf("the thread got %v, and its reply %v", a, b)
	}
}

// The ledger holds only so many results, so a write waits until the client has acknowledged earlier ones.
func TestEveryIDOfALongQueueOfLargeWritesIsReported(t *testing.T) {
	t.Parallel()
	w := start(t, forum, devcluster.Options{})
	u := w.connect(1, client.Options{})
	lastOf := map[*client.Write]client.TemporaryID{}
	for range 8 {
		inserts := make([]client.Op, protocol.MaxGeneratedIDs)
		var last client.TemporaryID
		for i := range inserts {
			inserts[i], last = client.InsertNew("thread", "id", nil)
		}
		lastOf[u.write(inserts...)] = last
	}
	for write, last := range lastOf {
		if id, err := write.ID(w.ctx(), last); err != nil || id != 39+int64(write.Ref())*protocol.MaxGeneratedIDs {
			t.Errorf("write %d ended with the id %d: %v", write.Ref(), id, err)
		}
	}
	if strings.Contains(u.closed(), string(protocol.WriteGap)) {
		t.Errorf("a full ledger cost a socket: they ended with %s", u.closed())
	}
}

func TestAMutatorReturnsAValueAndItsIDsCanBeUsedAtOnce(t *testing.T) {
	t.Parallel()
	var w *world
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct{ Ticket, Args string }
		err := errors.Join(json.NewDecoder(r.Body).Decode(&request), pgx.BeginFunc(r.Context(), w.db, func(tx pgx.Tx) error {
			var claimed bool
			if err := tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed); !claimed {
				return err
			}
			_, err := tx.Exec(r.Context(), `WITH made AS (INSERT INTO thread (title) VALUES ($2) RETURNING id)
				SELECT levada.report($1, json_build_object('ids', array[array['thread', id::text, 'the thread']], 'value', '#' || id)::text)
				FROM made`, request.Ticket, request.Args)
			return err
		}))
		if err != nil {
			http.Error(out, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(out, `{"outcome": "done"}`)
	}))
	defer backend.Close()
	w = start(t, forum.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL)), devcluster.Options{})
	guessed := make(chan client.TemporaryID, 100)
	u := w.connect(1, client.Options{Mutators: map[string]client.Mutator{
		"open": func(tx client.Tx, title json.RawMessage) error {
			id, err := tx.InsertNew("thread", "id", client.Values{"title": title}, "the thread")
			guessed <- id
			return err
		},
	}})
	shown := u.complete(threads, nil)
	opened, err := u.Mutate("open", "plans")
	w.must(err)
	reply, _ := client.InsertNew("reply", "id", client.Values{"thread": <-guessed, "body": "first"})
	u.save(reply)
	var value string
	w.must(opened.Value(w.ctx(), &value))
	u.untilVisible()
	if got := w.value(repliesSQL); value != "#40" || got != "plans first" {
		t.Errorf("the mutator returned %q, and Postgres has %s", value, got)
	}
	u.agree(shown, threadsSQL)
}

// With the tailer frozen, the commit cannot have arrived by chance before CatchUp is called.
func TestCatchUpWaitsForACommitOfTheAppsOwn(t *testing.T) {
	t.Parallel()
	w := start(t, forum, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1})
	u := w.connect(1, client.Options{})
	shown := u.complete(threads, nil)
	w.Tailers[0].Pause()
	w.exec("INSERT INTO thread (title) VALUES ('from the API')")
	seen := make(chan string, 1)
	ctx := w.ctx()
	go func() {
		err := u.CatchUp(ctx)
		seen <- fmt.Sprint(err, show(shown.Result()))
	}()
	w.until("the barrier is in Postgres", func() bool { return w.value("SELECT last FROM levada.ledger") == "1" })
	w.Tailers[0].Resume()
	if got := <-seen; !strings.HasPrefix(got, "<nil>") || !strings.Contains(got, "from the API") {
		t.Errorf("after CatchUp: %s", got)
	}
}
