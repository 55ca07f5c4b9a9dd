package route

import (
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// hits lists the views that a batch reaches.
type hits []string

func (h *hits) Hit(view string, _ Changes) int { *h = append(*h, view); return 1 }
func (h *hits) Passed(string)                  {}

func change(t *row.Table, old, new row.Row) *Batch {
	return &Batch{Changes: []store.Change{{Table: t, Old: store.Stored{Row: old}, New: store.Stored{Row: new}}}}
}

func TestAChangeReachesTheViewsWithItsOldOrNewKeyAndPoint(t *testing.T) {
	post := storetest.IntTable("post", 1, []string{"id", "board", "rank"})
	order := []row.Sort{{Column: 2}}
	byBoard, x := NewTemplate(Template{Table: post, Columns: []int{1}, Order: order}), NewIndex[string](4)
	x.AddTemplates([]*Template{byBoard}, 1)
	register := func(name string, board, lastRank int) Owner {
		owner, last := x.NewOwner(name), storetest.IntRow(0, board, lastRank)
		x.Add(owner, []Key{byBoard.Key(rows.Hasher{}, byBoard.AppendValues(nil, last), 0)})
		x.SetRange(owner, Range{High: Point(AppendOrder(nil, post, order, last), 0xff)})
		return owner
	}
	register("short", 1, 10)
	register("long", 1, 1000)
	x.RemoveOwner(register("removed", 2, 1000))
	register("other", 2, 1000)
	for _, c := range []struct {
		old, new row.Row
		want     hits
	}{
		{nil, storetest.IntRow(1, 1, 10), hits{"short", "long"}},
		{storetest.IntRow(1, 1, 500), nil, hits{"long"}},
		{storetest.IntRow(1, 1, 500), storetest.IntRow(1, 2, 500), hits{"long", "other"}},
		{storetest.IntRow(1, 1, 5000), storetest.IntRow(1, 3, 5), nil},
	} {
		var got hits
		if x.Route(change(post, c.old, c.new), &got); !slices.Equal(got, c.want) {
			t.Errorf("%v to %v reached %v, want %v", c.old, c.new, got, c.want)
		}
	}
}

func TestAChangeIsLookedUpUnderABoundedNumberOfTemplates(t *testing.T) {
	wide, x := storetest.IntTable("wide", 1, make([]string, 20)), NewIndex[string](4)
	var taken [][]*Template
	for i := range 20 * 20 {
		if plan := []*Template{NewTemplate(Template{Table: wide, Columns: []int{i / 20, i % 20}})}; x.AddTemplates(plan,
			1) {
			taken = append(taken, plan)
		}
	}
	b := change(wide, nil, storetest.IntRow(make([]int, 20)...))
	if x.Route(b, new(hits)); len(b.keys) != maxTemplates.Value() || len(taken) != maxTemplates.Value() {
		t.Errorf("%d plans were taken, and a change has %d keys", len(taken), len(b.keys))
	}
	further := []*Template{NewTemplate(Template{Table: wide})}
	if !x.AddTemplates(taken[1], 1) || x.AddTemplates(further, 1) {
		t.Error("a full index must take a plan whose templates it has, and no other")
	}
	if x.RemoveTemplates(taken[0]); !x.AddTemplates(further, 1) {
		t.Error("a template that is no longer used keeps its place")
	}
}

func TestAChangeDoesNotKeepPassingOverViewsThatHaveGone(t *testing.T) {
	post := storetest.IntTable("post", 1, []string{"id"})
	all, x := NewTemplate(Template{Table: post}), NewIndex[string](1)
	x.AddTemplates([]*Template{all}, 1)
	var owners []Owner
	for i := range 1000 {
		owners = append(owners, x.NewOwner("view"))
		x.Add(owners[i], []Key{all.Key(rows.Hasher{}, nil, 0)})
	}
	for _, o := range owners[1:] {
		x.RemoveOwner(o)
	}
	var got hits
	if x.Route(change(post, nil, storetest.IntRow(1)), &got); len(got) != 1 || x.buckets[0].length != 1 {
		t.Errorf("the change reached %d views, and the next would look at %d", len(got), x.buckets[0].length)
	}
}

func TestARowWithAHugeListHasOneKey(t *testing.T) {
	doc := &row.Table{Columns: []row.Column{{Type: row.Type{Kind: row.JSON, Name: "jsonb"}}}}
	byTag, x := NewTemplate(Template{Table: doc, Inside: &Inside{Path: []string{"tags"}}}), NewIndex[string](4)
	x.AddTemplates([]*Template{byTag}, 1)
	x.Add(x.NewOwner("view"), []Key{byTag.Key(rows.Hasher{}, nil, 0)})
	for members, want := range map[int][2]int{mostMembers.Value(): {mostMembers.Value(), 0}, mostMembers.Value() + 1: {1, 1}, 100_000: {1, 1}} {
		var got hits
		b := change(doc, nil, row.Row{}.Append(row.Cell(`{"tags": [`+strings.Repeat("0, ", members-1)+`0]}`)))
		if x.Route(b, &got); [2]int{len(b.keys), len(got)} != want {
			t.Errorf("a list of %d has %d keys and %d hits, want %v", members, len(b.keys), len(got), want)
		}
	}
}

func TestALargeTickMakesNoKeyForAChangeThatNoPlanCaresFor(t *testing.T) {
	post, x := storetest.IntTable("post", 1, []string{"id", "board"}), NewIndex[string](4)
	isInsert := func(c *store.Change) bool { return c.Old.Row == nil }
	x.AddTemplates([]*Template{NewTemplate(Template{Table: post, Columns: []int{1}, Sieve: isInsert})}, 1)
	for want, b := range []*Batch{change(post, storetest.IntRow(1, 1), nil), change(post, nil, storetest.IntRow(1, 1))} {
		b.Apart = []*row.Table{post}
		x.Begin(b)
		if keys := x.StartApart(new(Cursor[string]), b, b.Apart, 0, 1, nil); keys != want {
			t.Errorf("%v has %d keys, want %d", b.Changes, keys, want)
		}
	}
}

func TestARowIsSplitOnlyForTheViewsThatMayLookInsideIt(t *testing.T) {
	doc := storetest.IntTable("doc", 1, []string{"board", "body"})
	doc.Columns[1].Type = row.Type{Kind: row.JSON, Name: "jsonb"}
	byTag := NewTemplate(Template{Table: doc, Columns: []int{0}, Inside: &Inside{Column: 1, Path: []string{"tags"}}})
	x := NewIndex[string](4)
	x.AddTemplates([]*Template{byTag}, 1)
	on := func(board int) row.Row { return storetest.IntRow(board).Append(row.Cell(`{"tags": [1, 2, 3]}`)) }
	whole := byTag.Key(rows.Hasher{}, byTag.AppendValues(nil, on(7)), 0)
	x.Add(x.NewOwner("view"), []Key{whole, byTag.MemberKey(rows.Hasher{}, doc.Type(1).Members(on(7).Cell(1), []string{"tags"}, 3).Cell(0), whole)})

	for board, want := range map[int]struct{ keys, sorted, hits int }{7: {3, 1, 1}, 8: {1, 0, 0}} {
		var got hits
		var c Cursor[string]
		b := change(doc, nil, on(board))
		b.Apart = []*row.Table{doc}
		x.Begin(b)
		keys := x.StartApart(&c, b, b.Apart, 0, 1, nil)
		sorted := len(c.keys)
		if x.Match(&c, &got, 100); keys != want.keys || sorted != want.sorted || len(got) != want.hits {
			t.Errorf("a row of board %d has %d keys, of which %d are sorted, and %d hits; want %v", board, keys, sorted, len(got), want)
		}
	}
}
