package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// FuzzClient takes any query and any key list through a hub and its ticks. Person 0 may read nothing of project 2,
// whose tasks and tags have numbers from 100.
func FuzzClient(f *testing.F) {
	f.Add(board, []byte(protocol.Items{}.Append(3, row.Row{}.Append(row.AppendInt(nil, 100)))))
	f.Add(tagged, []byte{})
	f.Add(`{"from": "tag", "where": {"not": {"exists": {"from": "member", "on": {"project": "label"},
		"where": ["person", "=", {"auth": "sub"}]}}}, "order": [["label", "desc"]], "after": {"label": 9}}`, []byte{9, 0})
	n := newNode(f)
	n.project(2, 10)
	n.commit(n.op(row.Insert, "member", 2, 1), n.op(row.Insert, "task", 100, 2, 5), n.op(row.Insert, "tag", 100, 1))
	f.Fuzz(func(t *testing.T, text string, keys []byte) {
		if _, ok := protocol.Items(keys).Count(); !ok {
			keys = nil // the gateway would refuse them
		}
		n.TB = t
		d := n.connect(0)
		d.open(text, 1)
		n.wait(time.Minute)
		n.Leave(d.group)
		clear(d.rows)
		d.position.Version = 1
		d.join(resume.ByKeys(keys, d.position.Version))
		defer func() { n.Leave(d.group) }()
		n.commit(n.op(row.Update, "task", 1, 1, int(n.version%9)), n.op(row.Update, "task", 100, 2, int(n.version%9)))
		n.wait(time.Minute)
		if state := d.states[0]; state.State == 0 || state.Code == protocol.Internal {
			t.Fatalf("the query ended as %+v", state)
		}
		for _, item := range d.rows {
			for table, r := range item.All() {
				first := row.Row(r).Cell(0).Int()
				if first >= 100 || n.config.Epoch.Schema.Tables[table].Name == "member" && first != 1 {
					t.Fatalf("a hidden row of table %d was sent: %v", table, r)
				}
			}
		}
	})
}

func TestABugOfTheCompilerCostsOneQuery(t *testing.T) {
	n := newNode(t)
	d := n.connect(1)
	d.Open(d.group, []Query{{id: 7, compiled: new(query.Compiled)}})
	id := d.open(notice, 1)
	n.wait(time.Second)
	n.expect("the two queries", []any{d.states[7].Code, d.states[id].State}, []any{protocol.Internal, protocol.Complete})
}
