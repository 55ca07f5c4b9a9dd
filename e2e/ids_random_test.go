package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var (
	idSeeds     = flag.Int("id-seeds", 2, "how many random histories of writes with temporary ids to run")
	firstIDSeed = flag.Int("first-id-seed", 1, "the seed of the first of them")
)

// auditedForum has a label in each row, which names the insert that made it. The table inserted keeps the label and the
// id of every committed insert, also of a row that was deleted later. No constraint would stop an insert from running twice.
var auditedForum = app{
	ddl: `
CREATE TABLE thread (id int4 GENERATED ALWAYS AS IDENTITY (START 40) PRIMARY KEY, label int4, body text CHECK (body <> 'bad'));
CREATE TABLE reply (id bigserial PRIMARY KEY, label int4, body text CHECK (body <> 'bad'),
  thread int4 NOT NULL REFERENCES thread ON DELETE CASCADE, quotes int8);
CREATE TABLE inserted (label int4, id int8);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
  $$ BEGIN INSERT INTO inserted VALUES (NEW.label, NEW.id); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON thread FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER audit AFTER INSERT ON reply FOR EACH ROW EXECUTE FUNCTION audit();`,
	config: `{"tables": {"thread": {}, "reply": {}}, "rules": {"thread": {"read": true, ` + allColumns + `, "write": true},
"reply": {"read": true, "insert": {"columns": "all"}, "write": true, "update": {"columns": ["body", "thread", "quotes"]}}}}`,
}

// post is a thread or a reply in the model. It refers to others by their labels, where 0 is none.
type post struct {
	table                    string
	thread, quotes, mentions int
}

// idModel runs one client's writes in order. It knows rows by their labels, and nothing of real ids.
type idModel struct {
	*rand.Rand
	temporary []client.TemporaryID // by label
	labels    map[string][]int     // of all inserts, saved or not, by table
	saved     map[int]bool
	posts     map[int]post
	writes    []*modelWrite
}

type modelWrite struct {
	ops     []client.Op
	inserts []int // their labels
	code    protocol.Code
	posts   map[int]post // after its operations so far
	first   int          // the label of its first insert
}

func (w *modelWrite) reject(code protocol.Code) { w.code = cmp.Or(w.code, code) }

// refer draws one of the latest rows of a table, which is likely to be pending. Now and then it draws an older
// row, or one that was deleted or never saved.
func (m *idModel) refer(w *modelWrite, table string) int {
	labels := m.labels[table]
	existing := slices.DeleteFunc(slices.Clone(labels), func(label int) bool { return w.posts[label].table == "" })
	if m.IntN(3) > 0 && len(existing) > 0 {
		labels = existing
	}
	if m.IntN(5) > 0 {
		labels = labels[max(len(labels)-3, 0):]
	}
	label := labels[m.IntN(len(labels))]
	if label < w.first && !m.saved[label] {
		w.code = client.ErrMissingID.Code // the client never sends it, so no other reason counts
	}
	return label
}

// fill draws the values of a row.
func (m *idModel) fill(w *modelWrite, table string) (post, client.Values) {
	p, values := post{table: table}, client.Values{"body": ""}
	if n := m.IntN(12); n == 0 {
		values["body"] = "bad"
		w.reject(protocol.Constraint)
	} else if n < 3 && len(m.labels["thread"]) > 0 {
		// Only the id of an earlier write may be inside a text.
		if label := m.refer(w, "thread"); label < w.first {
			p.mentions, values["body"] = label, fmt.Sprintf("see #%d.", m.temporary[label])
		} else {
			return m.fill(w, table)
		}
	}
	if table == "thread" {
		return p, values
	}
	p.thread = m.refer(w, "thread")
	values["thread"], values["quotes"] = m.temporary[p.thread], nil
	if _, exists := w.posts[p.thread]; !exists {
		w.reject(protocol.Constraint)
	}
	if len(m.labels["reply"]) > 0 && m.IntN(3) == 0 {
		p.quotes = m.refer(w, "reply")
		values["quotes"] = m.temporary[p.quotes]
	}
	return p, values
}

func (m *idModel) drawOp(w *modelWrite) client.Op {
	table := "thread"
	if len(m.labels[table]) > 0 && m.IntN(2) == 0 {
		table = "reply"
	}
	verb := m.IntN(10)
	if verb < 7 || len(m.labels[table]) == 0 {
		p, values := m.fill(w, table)
		label := len(m.temporary)
		values["label"], w.posts[label] = label, p
		op, id := client.InsertNew(table, "id", values)
		m.temporary, m.labels[table], w.inserts = append(m.temporary, id), append(m.labels[table], label), append(w.inserts, label)
		return op
	}
	label := m.refer(w, table)
	if verb == 9 {
		maps.DeleteFunc(w.posts, func(other int, p post) bool { return other == label || p.thread == label })
		return client.Delete(table, client.Values{"id": m.temporary[label]})
	}
	if _, exists := w.posts[label]; !exists {
		w.reject(protocol.NotFound)
	}
	p, values := m.fill(w, table)
	values["id"], w.posts[label] = m.temporary[label], p
	return client.Update(table, values)
}

func (m *idModel) drawWrite() *modelWrite {
	w := &modelWrite{posts: maps.Clone(m.posts), first: len(m.temporary)}
	for range 1 + m.IntN(2)*m.IntN(4) {
		w.ops = append(w.ops, m.drawOp(w))
	}
	if m.writes = append(m.writes, w); w.code == "" {
		m.posts = w.posts
		for _, label := range w.inserts {
			m.saved[label] = true
		}
	}
	return w
}

// idRun is one app, which is reloaded from its storage, and what all its clients have seen.
type idRun struct {
	*world
	model   idModel
	storage client.Storage
	user    *user
	shown   *client.Query

	mu       sync.Mutex
	addr     string         // of the latest socket
	sent     map[uint64]int // how often, by write id
	outcomes []client.Outcome
}

func (r *idRun) reload(addrs []string) {
	if r.user != nil {
		r.user.Close()
	}
	locked := func(f func()) {
		r.mu.Lock()
		defer r.mu.Unlock()
		f()
	}
	r.user = r.connect(1, client.Options{Storage: r.storage, Addrs: addrs, Observer: client.Observer{
		Hello:   func(addr string) { locked(func() { r.addr = addr }) },
		Settled: func(outcome client.Outcome) { locked(func() { r.outcomes = append(r.outcomes, outcome) }) },
		Sent: func(frame []byte) {
			message, _ := protocol.Unmarshal(frame)
			if write, ok := message.(*protocol.Write); ok {
				locked(func() { r.sent[write.ID]++ })
			}
		},
	}})
	r.shown = r.user.open(threads, nil)
}

func (r *idRun) writeSome() {
	for range 4 + r.model.IntN(8) {
		r.user.write(r.model.drawWrite().ops...)
	}
}

func (r *idRun) writeOffline() {
	r.reload([]string{"127.0.0.1:1"})
	for range 12 {
		w := r.model.drawWrite()
		r.user.write(w.ops...)
		for _, label := range w.inserts {
			id := fmt.Sprint("id:", r.model.temporary[label], " ")
			if w.code == "" && w.posts[label].table == "thread" && !strings.Contains(show(r.shown.Result()), id) {
				r.Fatalf("offline, the new thread %d is not shown with the %s", label, id)
			}
		}
	}
	r.reload(nil)
}

// nextSavedInsert writes until the next write to be drawn is one that is saved and makes an id. It returns that one, unsent,
// once all before it are settled.
func (r *idRun) nextSavedInsert() (w *modelWrite, id uint64) {
	for w = r.model.drawWrite(); w.code != "" || len(w.inserts) == 0; w = r.model.drawWrite() {
		r.user.write(w.ops...)
	}
	r.user.await("its writes are settled", func(s *client.Snapshot) bool { return s.Pending == 0 })
	return w, uint64(len(r.model.writes))
}

// killUntilResent kills the client's node, and waits until the client has sent a write again, to the other node.
func (r *idRun) killUntilResent(id uint64) (killed *devcluster.Process) {
	r.mu.Lock()
	killed, before := r.Nodes[slices.Index(r.Addrs(), r.addr)], r.sent[id]
	killed.Kill()
	r.mu.Unlock()
	r.until("the write is sent again", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.sent[id] > before
	})
	return killed
}

// killInTransaction kills the node while a write waits for a lock, with further writes behind it.
func (r *idRun) killInTransaction() {
	w, id := r.nextSavedInsert()
	lock, err := r.db.Begin(r.ctx())
	r.must(err)
	defer lock.Rollback(r.ctx())
	_, err = lock.Exec(r.ctx(), "LOCK inserted")
	r.must(err)
	r.user.write(w.ops...)
	r.writeSome()
	r.until("the write waits", func() bool {
		return r.value("SELECT count(*) FROM pg_locks WHERE relation = 'inserted'::regclass AND NOT granted") != "0"
	})
	killed := r.killUntilResent(id)
	r.must(lock.Rollback(r.ctx()))
	r.restart(killed)
}

// killAfterCommit kills the node once a write has committed. The tailer is frozen, so the client cannot have heard of that.
func (r *idRun) killAfterCommit() {
	w, id := r.nextSavedInsert()
	r.Tailers[0].Pause()
	defer r.Tailers[0].Resume()
	r.user.write(w.ops...)
	r.writeSome()
	r.until("the write has committed", func() bool { return r.value("SELECT max(last) >= $1 FROM levada.ledger", id) == "true" })
	killed := r.killUntilResent(id)
	r.Tailers[0].Resume()
	r.restart(killed)
}

// compare takes each row's real id from Postgres, and holds the outcomes, the tables and the client to the model.
func (r *idRun) compare() {
	r.must(r.user.CatchUp(r.ctx()))
	r.user.untilVisible()
	m, real := &r.model, map[int]int64{}
	rows, err := r.db.Query(r.ctx(), "SELECT label, id FROM inserted")
	r.must(err)
	defer rows.Close()
	for rows.Next() {
		var label int
		var id int64
		if r.must(rows.Scan(&label, &id)); !m.saved[label] || real[label] != 0 {
			r.Errorf("the insert %d was applied twice, or although its write must be rejected", label)
		}
		real[label] = id
	}
	r.must(rows.Err())

	r.mu.Lock()
	outcomes := slices.Clone(r.outcomes)
	r.mu.Unlock()
	if len(outcomes) != len(m.writes)+1 {
		r.Fatalf("%d writes and a barrier had %d outcomes", len(m.writes), len(outcomes))
	}
	codes := map[protocol.Code]int{}
	for i, w := range m.writes {
		ids := map[int64]int64{}
		for _, label := range w.inserts {
			if m.saved[label] {
				ids[int64(m.temporary[label])] = real[label]
			}
		}
		if got := outcomes[i]; got.Ref != uint64(i+1) || codeOf(got.Err) != w.code || !maps.Equal(got.IDs, ids) {
			r.Fatalf("write %d has the outcome %+v, want the code %q and the ids %v", i+1, got, w.code, ids)
		}
		codes[w.code]++
	}
	r.Logf("%d ids; outcomes by code: %v", len(real), codes)
	if codes[""] == 0 || codes[protocol.Constraint] == 0 || codes[client.ErrMissingID.Code] == 0 {
		r.Errorf("the test missed a case")
	}

	var want []string
	for _, label := range slices.Sorted(maps.Keys(m.posts)) {
		p, body := m.posts[label], ""
		if p.mentions != 0 {
			body = fmt.Sprintf("see #%d.", real[p.mentions])
		}
		want = append(want, fmt.Sprintf("%d: %s %d in %d quotes %d '%s'", label, p.table, real[label], real[p.thread], real[p.quotes], body))
	}
	got := r.value(`SELECT string_agg(format('%s: %s %s in %s quotes %s %L', label, name, id, thread, quotes, body), E'\n' ORDER BY label)
		FROM (SELECT label, 'reply' AS name, id, thread, coalesce(quotes, 0) AS quotes, body FROM reply
			UNION ALL SELECT label, 'thread', id, 0, 0, body FROM thread) posts`)
	if got != strings.Join(want, "\n") {
		r.Errorf("Postgres has\n%s\nwant\n%s", got, strings.Join(want, "\n"))
	}
	r.user.agree(r.shown, threadsSQL)
}

// One client's writes apply in order, so the model knows every outcome, wherever a reload or a crash falls among them.
func TestRandomWritesWithTemporaryIDs(t *testing.T) {
	t.Parallel()
	for seed := *firstIDSeed; seed < *firstIDSeed+*idSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &idRun{
				world:   start(t, auditedForum, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2}),
				storage: client.File(filepath.Join(t.TempDir(), "state")), sent: map[uint64]int{},
				model: idModel{
					Rand: rand.New(rand.NewPCG(uint64(seed), 0)), temporary: make([]client.TemporaryID, 1),
					labels: map[string][]int{}, saved: map[int]bool{}, posts: map[int]post{},
				},
			}
			r.reload(nil)
			r.user.agree(r.shown, threadsSQL)
			reconnect := func() { r.reload(nil) }
			events := append(slices.Repeat([]func(){r.writeOffline, reconnect}, 3), r.killInTransaction, r.killAfterCommit)
			for _, i := range r.model.Perm(len(events)) {
				r.writeSome()
				events[i]()
			}
			r.compare()
		})
	}
}
