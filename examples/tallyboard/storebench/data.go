package main

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// table describes one whose first columns are its key. Columns are i for integer and t for text; an index lists
// columns, negative for descending.
func table(name, columns string, keys int, indexes ...[]int) *row.Table {
	t := &row.Table{Name: name, Key: []int{0, 1}[:keys]}
	for i, letter := range columns {
		typ := map[rune]row.Type{'i': {Kind: row.Int}, 't': {Kind: row.Text}}[letter]
		t.Columns = append(t.Columns, row.Column{Name: strconv.Itoa(i), Type: typ, Nullable: i >= keys})
	}
	for _, columns := range indexes {
		x := new(row.Index)
		for _, c := range columns {
			x.Order = append(x.Order, row.Sort{Column: max(c, -c), Desc: c < 0})
		}
		t.Indexes = append(t.Indexes, x)
	}
	return t
}

var (
	ledger       = row.Ledger()
	person       = table("person", "itt", 1)
	member       = table("member", "iit", 2, []int{1})
	issue        = table("issue", "iiiiiiiit", 1, []int{1, 6, -7, -5}, []int{1, -5}, []int{3, -5}, []int{2, -4})
	issueLabel   = table("issue_label", "ii", 2)
	comment      = table("comment", "iiiiit", 1, []int{1, 4}, []int{2, -4})
	watcher      = table("watcher", "ii", 2, []int{1})
	notification = table("notification", "iiiii", 1, []int{1, -3})

	schema = row.NewSchema([]*row.Table{ledger, person, member, issue, issueLabel, comment, watcher, notification})

	board, recent, commentsOfIssue = issue.Indexes[1], issue.Indexes[2], comment.Indexes[1]
)

const (
	clients   = 200_000
	seedTime  = 1_767_225_600_000_000
	seedYears = 17000 * 3600e6
)

func scaled(n float64) int64 { return max(2, int64(n**scale)) }
func people() int64          { return scaled(400_000) }
func projects() int64        { return scaled(20_000) }
func issues() int64          { return scaled(10_000_000) }
func comments() int64        { return scaled(18_000_000) }

func draw(n int64, salt uint64) float64 {
	return float64(rand.NewPCG(uint64(n), salt).Uint64()>>11) / (1 << 53)
}
func past(r float64) int64        { return seedTime - int64(r*seedYears) }
func projectOf(issue int64) int64 { return projectAt(draw(issue, 1)) }

func projectAt(point float64) int64 {
	return 2 + int64(float64(projects()-1)*point*point*math.Sqrt(point))
}

func someoneIn(project int64) int64 {
	point := math.Pow((float64(project-2)+rand.Float64())/float64(projects()-1), 0.4)
	return 1 + (int64(float64(people())*point)+rand.Int64N(4)*people()/4)%people()
}

var words = strings.Fields("the fix add when page user error board sync login slow after update button missing search")

func phrase() []byte {
	text := make([]byte, 0, 48)
	for len(text) < 30 {
		text = append(append(text, words[rand.IntN(len(words))]...), ' ')
	}
	return strconv.AppendInt(text, rand.Int64N(1e9), 16)
}

func ints(values ...int64) row.Row {
	r := make(row.Row, 0, 128)
	var cell [8]byte
	for _, v := range values {
		r = r.Append(row.AppendInt(cell[:0], v))
	}
	return r
}

// issueCells is an issue but for its title.
type issueCells struct{ id, project, creator, assignee, created, updated, status, priority int64 }

func (c issueCells) row() row.Row {
	return ints(c.id, c.project, c.creator, c.assignee, c.created, c.updated, c.status, c.priority).Append(phrase())
}

func newIssue(id, project, created, updated int64) issueCells {
	return issueCells{
		id, project, someoneIn(project), someoneIn(project), created, updated, min(3, rand.Int64N(5)), rand.Int64N(5),
	}
}

func newComment(id, issue, project, created int64) row.Row {
	return ints(id, issue, project, someoneIn(project), created).Append(append(append(phrase(), ", "...), phrase()...))
}

func ledgerRow(client, last int64) row.Row {
	id := strconv.AppendFloat([]byte("client-of-the-bench-"), draw(client, 2), 'f', 16, 64)
	return row.Row(nil).Append(id).Append(row.AppendInt(nil, last)).Append([]byte("[]"))
}

// seed makes the rows that are numbered n.
func seed(n int64, add func(*row.Table, row.Row)) {
	if n <= scaled(clients) {
		add(ledger, ledgerRow(n, 0))
	}
	if n <= people() {
		add(person, ints(n).Append(phrase()[:14]).Append(phrase()[:18]))
		for quarter := range int64(4) {
			add(member, ints(2+(n+quarter*projects()/4)%projects(), n).Append([]byte("member")))
		}
	}
	if project := projectOf(n); n <= issues() {
		add(issue, newIssue(n, project, past(draw(n, 12)), past(draw(n, 12)*draw(n, 13))).row())
		for k := range int64(3) {
			if rand.Float64() < 0.4 {
				add(issueLabel, ints(n, project*10+(n+3*k)%10))
			}
		}
		if rand.Float64() < 0.3 {
			add(watcher, ints(n, someoneIn(project)))
		}
	}
	on := 1 + int64(float64(issues())*rand.Float64()*rand.Float64())
	add(comment, newComment(n, on, projectOf(on), past(draw(on, 12)*rand.Float64())))
	if n <= issues()*47/100 {
		add(notification, ints(n, someoneIn(projectOf(on)), on, past(rand.Float64()), 0))
	}
}

func load(s *store.Store) string {
	began := start()
	loader, err := s.Load(store.Origin{Epoch: row.Epoch{ID: "bench", Schema: schema}}, 1)
	check(err)
	var workers sync.WaitGroup
	parts := int64(min(8, runtime.GOMAXPROCS(0)))
	for part := range parts {
		workers.Go(func() {
			sink := loader.Sink()
			for n := 1 + part; n <= comments(); n += parts {
				seed(n, func(t *row.Table, r row.Row) { check(sink.Add(t, r)) })
			}
			check(sink.Close())
		})
	}
	workers.Wait()
	made := began.String()
	began = start()
	check(loader.Commit(context.Background()))
	return "making and spilling rows " + made + "; building " + began.String()
}
