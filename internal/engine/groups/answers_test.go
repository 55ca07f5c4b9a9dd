package groups

import (
	"testing"

	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// Each of 100 users is in the team 0 or 1, and in a team of their own, so no two have the same list of teams. Each has also
// blocked one author and signed one post off, far down the list. The ten posts at the top are in the teams 0 and 1, or in
// none. Whatever the kind of test, the views and their repairs must follow the different answers, and not the users.
func TestUsersWithTheSameAnswerShareOneView(t *testing.T) {
	const (
		users    = 100
		inMyTeam = `{"exists": {"from": "seat", "on": {"team": "team"}, "where": ["person", "=", {"auth": "sub"}]}}`
		blocked  = `{"exists": {"from": "block", "on": {"author": "author"}, "where": ["person", "=", {"auth": "sub"}]}}`
		signed   = `{"exists": {"from": "sign", "on": {"post": "id"}, "where": ["person", "=", {"auth": "sub"}]}}`
		public   = `["team", "=", -1]`
		replies  = `"from": "reply", "on": {"post": "id"}`
	)
	for name, c := range map[string]struct {
		posts, replies, more string // two rules, and the rest of the query
		views, rows          int    // but for gates; and of a user in the team 0
	}{
		"public, or mine":         {`{"or": [` + public + `, ["author", "=", {"auth": "sub"}]]}`, `true`, ``, 1, 10},
		"public, or in my teams":  {`{"or": [` + public + `, ` + inMyTeam + `]}`, `true`, ``, 3, 10},
		"not by one whom I block": {`{"not": ` + blocked + `}`, `true`, ``, 1, 10},
		"not mine":                {`true`, `true`, `, "where": ["author", "!=", {"auth": "sub"}]`, 1, 10},
		"in my teams, and not signed off": {
			`{"or": [` + public + `, ` + inMyTeam + `]}`, `true`, `, "where": {"not": ` + signed + `}`, 3, 10},
		"with the replies in my teams": {`true`, inMyTeam, `, "related": {"r": {` + replies + `}}`, 3, 13},
		"with a count of those":        {`true`, inMyTeam, `, "related": {"r": {` + replies + `, "aggregate": ["count"]}}`, 3, 13},
		"with a count of the public ones and mine": {
			`true`, `{"or": [` + public + `, ["team", "=", {"auth": "sub"}]]}`, `, "related": {"r": {` + replies + `, "aggregate": ["count"]}}`, 4, 16},
		"of one team, with its replies": {`true`, inMyTeam, `, "where": ["team", "=", 0], "related": {"r": {` + replies + `}}`, 2, 20},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNodeOf(t, `{"post": {"read": `+c.posts+`}, "reply": {"read": `+c.replies+`}, "sign": {"read": true}}`, []*row.Table{
				storetest.IntTable("post", 1, []string{"id", "team", "author"}),
				storetest.IntTable("reply", 1, []string{"post", "team"}),
				storetest.IntTable("seat", 2, []string{"person", "team"}),
				storetest.IntTable("block", 2, []string{"person", "author"}),
				storetest.IntTable("sign", 2, []string{"post", "person"}),
			})
			n.insert("post", 300, func(i int) []int { return []int{i, i%3 - 1, 1000 + i} })
			n.insert("reply", 400, func(i int) []int { return []int{i, i%3 - 1} })
			n.insert("seat", 2*users, func(i int) []int { return []int{i / 2, []int{i / 2 % 2, 100 + i}[i%2]} })
			n.insert("block", users, func(i int) []int { return []int{i, 1000 + i} })
			n.insert("sign", users, func(i int) []int { return []int{i, i} })
			var devices []*device
			for person := range users {
				devices = append(devices, n.connect(person))
				devices[person].open(`{"from": "post", "order": [["id", "desc"]], "limit": 10`+c.more+`}`, 0)
			}
			n.wait(0)
			lists, repairs := map[any]bool{}, n.stats.Repairs
			for _, d := range devices {
				s := d.group.queries.all[0]
				s.common.views(func(v *views.View) { lists[v] = true })
				lists[s.parts[0].View], lists[s.parts[1].View] = true, true
			}
			delete(lists, (*views.View)(nil))
			n.expect("views, and the rows of one user", []int{len(lists), devices[0].rows()}, []int{c.views, c.rows})
			n.commit(n.op(row.Insert, "post", 301, 0, 2000))
			atMost(t, "repairs for a new post", n.stats.Repairs-repairs, int64(c.views))
		})
	}
}

// A count of rows that are "public, or mine" is shared until a user has a private row, however late that comes.
func TestAUserLeavesASharedCountWithTheirFirstPrivateRow(t *testing.T) {
	const count = `{"from": "reply", "aggregate": ["count"]}`
	n := newNodeOf(t, `{"reply": {"read": {"or": [["hidden", "=", 0], ["author", "=", {"auth": "sub"}]]}}}`,
		[]*row.Table{storetest.IntTable("reply", 1, []string{"id", "hidden", "author"})})
	n.insert("reply", 100, func(i int) []int { return []int{i, 0, i} })
	author, other := n.connect(1), n.connect(2)
	author.open(count, 0)
	other.open(count, 0)
	n.wait(0)
	hundred := other.last.Digest
	n.expect("views", int(n.stats.Views), 1)
	n.commit(n.op(row.Update, "reply", 1, 1, 1))
	n.expect("who still counts 100", []bool{author.last.Digest == hundred, other.last.Digest == hundred}, []bool{true, false})
}
