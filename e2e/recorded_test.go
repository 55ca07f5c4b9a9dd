package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
)

var (
	recordedFor  = flag.Duration("recorded-for", 0, "how long TestEveryRecordedState injures a cluster; 0 skips it")
	recordedSeed = flag.Uint64("recorded-seed", 1, "draws that test's writes, queries and faults")
)

// TestEveryRecordedState checks what the lab's checker cannot: restores under load, claims that keep changing, and every
// answer of every state rather than a sample. Some clients have over 64 views, lists of about 512 rows and replicas of
// thousands, since the node treats each of those in another way. It shares no code with the lab or with any evaluator.
//
//	go test ./e2e -run TestEveryRecordedState -v -recorded-for 2m -recorded-seed 7
func TestEveryRecordedState(t *testing.T) {
	if *recordedFor == 0 {
		t.Skip("it runs only with -recorded-for")
	}
	w := start(t, forumApp.syncingNewColumns("post"), devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 3})
	draws := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(*recordedSeed, uint64(stream))) }
	log := &forumLog{commits: map[int64]*forumCommit{}}

	load, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var recorders []*recorder
	for i := range 16 {
		r := w.record(1+i%10, []int{90, 25, 6, 6}[i%4])
		recorders = append(recorders, r)
		running.Go(func() { r.act(load, draws(2+i)) })
	}
	var writesStopped sync.RWMutex
	running.Go(func() {
		for rng := draws(1); load.Err() == nil; time.Sleep(time.Duration(rng.ExpFloat64() * float64(40*time.Millisecond))) {
			writesStopped.RLock()
			_, _ = w.db.Exec(t.Context(), forumWrite(rng)) // it fails while Postgres is down, and the log then lacks it
			writesStopped.RUnlock()
		}
	})

	faults, restores := draws(0), 0
	for began := time.Now(); time.Since(began) < *recordedFor; {
		if faults.IntN(3) > 0 && restores > 0 {
			w.injure(faults)
		} else {
			w.restoreUnderLoad(faults, log, &writesStopped)
			restores++
		}
		time.Sleep(time.Duration(1000+faults.IntN(4000)) * time.Millisecond)
	}
	stop()
	running.Wait()

	for _, r := range recorders {
		r.await("its writes are settled", func(s *client.Snapshot) bool { return s.Pending == 0 })
	}
	w.exec("DELETE FROM reply WHERE false")
	last := log.read(w)
	for _, r := range recorders {
		w.until(fmt.Sprintf("a client of person %d is current", r.person), func() bool { return r.isAt(last) })
		r.Close()
	}
	for _, p := range w.Processes() {
		if !p.Running() {
			t.Errorf("%s has ended: %s", p.Name, p.Tail())
		}
	}
	log.judge(t, recorders, last)
}

// injure causes one fault, and undoes it.
func (w *world) injure(rng *rand.Rand) {
	node, down := w.Nodes[rng.IntN(len(w.Nodes))], time.Duration(rng.IntN(4000))*time.Millisecond
	crash := func(p *devcluster.Process, wipe bool) {
		if p.Kill(); wipe {
			w.must(p.Wipe())
		}
		time.Sleep(down)
		w.restart(p)
	}
	faults := []struct {
		name string
		do   func()
	}{
		{"a node crashes", func() { crash(node, false) }},
		{"a node loses its disk", func() { crash(node, true) }},
		{"a node freezes", func() { node.Pause(); time.Sleep(down); node.Resume() }},
		{"a node drains", func() { w.restart(node) }},
		{"the tailer crashes", func() { crash(w.Tailers[0], false) }},
		{"the log loses its disk", func() { crash(w.Logs[0], true) }},
		{"Postgres crashes", func() { w.Postgres.Kill(); w.must(w.Postgres.Restart(w.ctx())); w.db.Reset() }},
		{"a column comes", func() { w.exec("ALTER TABLE post ADD IF NOT EXISTS extra float8 DEFAULT random()") }},
		{"a column goes", func() { w.exec("ALTER TABLE post DROP IF EXISTS extra") }},
	}
	fault := faults[rng.IntN(len(faults))]
	w.Log(fault.name)
	fault.do()
}

// restoreUnderLoad takes a backup, lets the load go on, and then goes back to that backup.
func (w *world) restoreUnderLoad(rng *rand.Rand, log *forumLog, writesStopped *sync.RWMutex) {
	restored := [][]*devcluster.Process{w.Tailers, {w.Logs[0], w.Tailers[0]}, w.Processes()}[rng.IntN(3)]
	w.Logf("Postgres and %d processes are restored", len(restored))
	restore := w.snapshotDisks(restored...)
	time.Sleep(time.Duration(4000+rng.IntN(6000)) * time.Millisecond)

	// Nothing may commit between reading the log and losing it.
	writesStopped.Lock()
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = tx.Exec(w.ctx(), "SELECT FROM clock FOR UPDATE")
	w.must(err)
	log.read(w)
	restore()
	_ = tx.Rollback(w.ctx()) // its server is gone; this only gives the connection back
	writesStopped.Unlock()

	if rng.IntN(2) == 0 {
		w.skipWAL(2) // the new history passes the versions of the lost one
	}
	for _, p := range restored {
		w.must(p.Start())
	}
	w.must(w.WaitReady(w.ctx()))
	if len(restored) < len(w.Processes()) { // or nothing is left that knows of the loss
		w.resumeSkippingNothing()
	}
}

// recorder is a client that keeps every state that it shows.
type recorder struct {
	*user
	queries int // how many it keeps open

	granted      atomic.Int32 // the topic that its latest token grants
	clock, topic *client.Query

	mu       sync.Mutex
	open     map[uint32]*openQuery
	states   []recordedState
	replies  []int32 // the id of the row that each write inserts, by its Ref less one
	outcomes []recordedOutcome
}

type openQuery struct {
	*client.Query
	asked   forumQuery
	rows    []client.Row
	numbers []int32 // of rows
}

type recordedState struct {
	tick    int64
	claim   int32
	pending bool
	whole   bool // every open query is complete
	answers []recordedAnswer
}

type recordedAnswer struct {
	asked   forumQuery
	numbers []int32
}

type recordedOutcome struct {
	client.Outcome
	states int // how many had been shown by then
}

var nextReply atomic.Int32

func (w *world) record(person, queries int) *recorder {
	r := &recorder{queries: queries, open: map[uint32]*openQuery{}}
	r.user = w.connect(person, client.Options{
		Token: func(context.Context) (string, error) {
			return sign(person, time.Hour, query.Values{"topic": fmt.Append(nil, r.granted.Load())}), nil
		},
		Observer: client.Observer{Shown: r.shown, Settled: func(o client.Outcome) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.outcomes = append(r.outcomes, recordedOutcome{o, len(r.states)})
		}},
	})
	clock, topic := r.complete(`{"from": "clock"}`, nil), r.complete(`{"from": "topic"}`, nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clock, r.topic = clock, topic
	return r
}

// shown takes a state's commit from the table clock, and its claims from the table topic.
func (r *recorder) shown(s *client.Snapshot, _ []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.clock == nil || s.Results[r.clock.ID()].State != client.Complete || s.Results[r.topic.ID()].State != client.Complete {
		return
	}
	state := recordedState{tick: -1, claim: -1, pending: s.Pending > 0, whole: true}
	if clock, topic := s.Results[r.clock.ID()].Rows, s.Results[r.topic.ID()].Rows; len(clock) == 1 && len(topic) == 1 {
		state.tick, state.claim = number(clock[0].Get("tick")), int32(number(topic[0].Get("id")))
	}
	for id, q := range r.open {
		result, isOpen := s.Results[id]
		if !isOpen || result.State != client.Complete {
			state.whole = state.whole && !isOpen
			continue
		}
		if len(result.Rows) != len(q.rows) || len(q.rows) == 0 || &result.Rows[0] != &q.rows[0] {
			q.rows, q.numbers = result.Rows, appendNumbers(nil, result.Rows)
		}
		state.answers = append(state.answers, recordedAnswer{q.asked, q.numbers})
	}
	r.states = append(r.states, state)
}

func (r *recorder) isAt(tick int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.states[len(r.states)-1]
	return s.tick == tick && s.whole && s.claim == r.granted.Load()
}

// act replaces queries, writes, and changes its claims. A reply whose id ends in 0 breaks a constraint.
func (r *recorder) act(ctx context.Context, rng *rand.Rand) {
	var open []*client.Query
	for ctx.Err() == nil {
		switch draw := rng.IntN(100); {
		case len(open) < r.queries:
			asked := drawForumQuery(rng)
			q, err := r.Open(asked.text(), client.Values{"p": asked.param, "word": "w" + fmt.Sprint(asked.param) + "x"})
			if err != nil {
				r.world.Error(err)
				return
			}
			r.mu.Lock()
			r.open[q.ID()], open = &openQuery{Query: q, asked: asked}, append(open, q)
			r.mu.Unlock()
			continue
		case draw < 80:
			rng.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
			for range 1 + rng.IntN(3) {
				r.mu.Lock()
				delete(r.open, open[0].ID())
				r.mu.Unlock()
				open[0].Close()
				open = open[1:]
			}
		case draw < 97:
			id := nextReply.Add(1)
			r.replies = append(r.replies, id)
			if _, err := r.Write(client.Insert("reply", client.Values{"id": id, "post": 1 + rng.IntN(40), "person": r.person})); err != nil {
				r.world.Error(err)
				return
			}
		default:
			r.granted.Store(rng.Int32N(forumTopics))
			r.RefreshToken()
		}
		time.Sleep(time.Duration(rng.IntN(800)) * time.Millisecond)
	}
}

// appendNumbers writes an answer as a list of numbers, as forumModel does. A NULL is -1.
func appendNumbers(numbers []int32, rows []client.Row) []int32 {
	numbers = append(numbers, int32(len(rows)))
	for _, row := range rows {
		for _, column := range []string{"id", "post", "tag", "author", "topic", "region", "rank", "note", "count", "sum"} {
			if slices.Contains(row.Columns(), column) {
				numbers = append(numbers, int32(number(row.Get(column))))
			}
		}
		for _, relation := range slices.Sorted(slices.Values(row.Relations())) {
			numbers = appendNumbers(numbers, row.Related(relation))
		}
	}
	return numbers
}

func number(value any) int64 {
	if n, ok := value.(int64); ok {
		return n
	} else if n, err := strconv.ParseInt(fmt.Sprint(value), 10, 64); err == nil {
		return n
	}
	return -1
}
