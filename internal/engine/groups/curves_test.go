package groups

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// These benchmarks draw the curves of journal 945. Each times a commit in a tick of its own, from the copy to
// the encoded patches, without sockets. The commit changes the rank of a task on a board.

const tasksInProject = 40 // so that a board shows all of them, and every commit makes a patch

func BenchmarkCommitAgainstOtherViews(b *testing.B) {
	const boardsOfPerson = 10
	for _, boards := range []int{10, 100, 1000, 10_000, 100_000} {
		b.Run(fmt.Sprint("boards=", boards), func(b *testing.B) {
			n := loadedNode(b, 100_001)
			n.insert("member", boards, func(i int) []int { return []int{1 + i, 1 + i/boardsOfPerson} })
			for person := range boards / boardsOfPerson {
				n.watch(1+person, board, 1+person*boardsOfPerson, boardsOfPerson)
			}
			n.commit(n.op(row.Insert, "member", 0, 0))
			n.watch(0, board, 0, 1)
			n.timeCommits(b, 1, 1, 1)
		})
	}
}

func BenchmarkCommitAgainstAudience(b *testing.B) {
	for _, audience := range []int{1, 10, 100, 1000, 10_000} {
		b.Run(fmt.Sprint("clients=", audience), func(b *testing.B) {
			n := loadedNode(b, 1)
			n.insert("member", audience, func(i int) []int { return []int{0, i} })
			for person := range audience {
				n.watch(person, board, 0, 1)
			}
			n.timeCommits(b, 1, 1, audience)
		})
	}
}

func BenchmarkCommitAgainstDatabase(b *testing.B) {
	const watched = 500
	for _, rows := range []int{40_000, 400_000, 4_000_000, 40_000_000} {
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) {
			projects := rows / (2 * tasksInProject)
			n, stride := loadedNode(b, projects), projects/watched
			n.insert("member", watched, func(i int) []int { return []int{i * stride, i} })
			for person := range watched {
				n.watch(person, board, person*stride, 1)
			}
			n.timeCommits(b, watched, stride, 1)
		})
	}
}

func BenchmarkCommitAgainstList(b *testing.B) {
	for _, tasks := range []int{100, 1000, 10_000} {
		b.Run(fmt.Sprint("tasks=", tasks), func(b *testing.B) {
			n := newNode(b, roomForLongLists)
			n.project(1, tasks)
			n.watch(0, preload, 1, 1)
			n.expect("refusals", n.Stats.Refusals, 0)
			for i := 0; b.Loop(); i++ {
				n.commit(n.op(row.Update, "task", rand.IntN(tasks), 1, tasks+i))
			}
		})
	}
}

// loadedNode has a durable copy, as a real node does, with projects whose tasks have one tag each.
func loadedNode(b *testing.B, projects int) *node {
	n := newNode(b, func(c *Config) { c.Views.Buckets = 1 << 17 })
	var err error
	n.store, err = store.Open(b.TempDir())
	n.must(err)
	b.Cleanup(func() { _ = n.store.Close() }) // the hub still holds a snapshot
	loader, err := n.store.Load(store.Origin{Database: "test", Epoch: n.config.Epoch}, n.version)
	n.must(err)
	sink := loader.Sink()
	add := func(table string, values ...int) {
		if err := sink.Add(n.config.Epoch.Schema.Table(table), n.op(row.Insert, table, values...).Row); err != nil {
			b.Fatal(err)
		}
	}
	for task := range projects * tasksInProject {
		add("task", task, task/tasksInProject, 0)
		add("tag", task, task%1000)
	}
	n.must(sink.Close())
	n.must(loader.Commit(b.Context()))
	n.restart()
	return n
}

// drain is a socket that takes everything at no cost.
type drain struct{}

func (drain) Busy() bool             { return false }
func (drain) Send(protocol.Message)  {}
func (drain) SendPatch([]byte, bool) {}

// drained is the arrival of a person whose socket is a drain.
type drained struct{ Arrival }

func watcher(person int) *drained {
	name := strconv.Itoa(person)
	return &drained{Arrival{
		Client: name, User: name, Claims: query.Values{"sub": json.RawMessage(name)},
		Socket: drain{}, Record: func(*patch.Record) {}, Loaded: func() {},
	}}
}

func (a *drained) ask(text string, param int) {
	q := protocol.Query{ID: uint32(len(a.Queries)), Query: []byte(text), Params: query.Values{"p": fmt.Append(nil, param)}}
	a.Queries = append(a.Queries, q)
}

// watch connects a person who has a query open for each of some consecutive projects.
func (n *node) watch(person int, text string, first, projects int) {
	a := watcher(person)
	for i := range projects {
		a.ask(text, first+i)
	}
	n.Join(a.Arrival)
	n.wait(0)
}

// timeCommits changes tasks at random in some projects that lie a stride apart.
func (n *node) timeCommits(b *testing.B, projects, stride, audience int) {
	n.expect("refusals", n.Stats.Refusals, 0)
	runtime.GC()
	random, puts, commits := rand.New(rand.NewPCG(1, 1)), n.Stats.Puts, 0
	for b.Loop() {
		commits++
		project := random.IntN(projects) * stride
		n.commit(n.op(row.Update, "task", project*tasksInProject+random.IntN(tasksInProject), project, commits))
	}
	n.expect("rows sent", n.Stats.Puts-puts, commits*audience)
	b.ReportMetric(float64(n.stats.Views), "views")
}
