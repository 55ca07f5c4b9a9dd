package ivm

import (
	"fmt"
	"strings"
	"testing"
)

// costs counts what a view costs at two sizes of its tables. Changes is given the size, and commits each change. Without
// it, the opening counts.
type costs struct {
	schema, query string
	rows          func(i, size int) string
	changes       func(size int, commit func(format string, args ...any))
	sent          int // rows, at the start and at the end
}

func (c costs) check(t *testing.T) {
	workAt := func(size int) int {
		s := &script{T: t, version: 1}
		s.define(c.schema)
		var rows strings.Builder
		for i := range size {
			rows.WriteString(c.rows(i, size))
		}
		s.commit(rows.String())
		s.open(c.query, 1, 1, false)
		first := s.parts[0].result.Rows.Len()
		if c.changes != nil {
			s.work = 0
			c.changes(size, func(format string, args ...any) { s.commit(fmt.Sprintf(format, args...)) })
		}
		if last := s.parts[0].result.Rows.Len(); first != c.sent || last != c.sent {
			t.Errorf("of %d rows, a client has %d and then %d, want %d", size, first, last, c.sent)
		}
		return s.work
	}
	small, large := workAt(2_000), workAt(20_000)
	if t.Log(small, large); small == 0 || large > small+small/2 {
		t.Errorf("the same changes cost %d, and %d at ten times the rows", small, large)
	}
}

func unbilledJobs(isBilled func(i, size int) bool, changes func(int, func(string, ...any))) costs {
	return costs{
		schema: "job: id*\nbill: id* job\nindex bill: job\n", sent: 2 * 20, changes: changes,
		query: `{"from": "job", "where": {"not": {"exists": {"from": "bill", "on": {"job": "id"}}}},
			"order": [["id", "desc"]], "limit": 20, "assert": true}`,
		rows: func(i, size int) string {
			if isBilled(i, size) {
				return fmt.Sprintf("insert job %d\ninsert bill %[1]d %[1]d\n", i)
			}
			return fmt.Sprintf("insert job %d\n", i)
		},
	}
}

func TestOldRowsThatLieFarApartAreNotSoughtAgainWhileNewOnesComeAndGo(t *testing.T) {
	unbilledJobs(func(i, size int) bool { return i%(size/40) != 0 }, func(size int, commit func(string, ...any)) {
		for first := size; first < size+200; first += 10 {
			for id := first; id < first+10; id++ {
				commit("insert job %d", id)
			}
			for id := first; id < first+10; id++ {
				commit("insert bill %d %[1]d", id)
			}
		}
	}).check(t)
}

func TestAnAssertedListIsRefilledFromWhereItEnds(t *testing.T) {
	unbilledJobs(func(i, _ int) bool { return i%10 != 0 }, func(size int, commit func(string, ...any)) {
		for id := size - 10; id > size-1000; id -= 10 {
			commit("insert bill %d %[1]d", id)
			commit("delete bill %d", 1+id%500)
			commit("insert bill %d %[1]d", 1+id%500)
		}
	}).check(t)
}

func TestAManyToManyRelationWithALimitCostsItsAnswer(t *testing.T) {
	costs{
		schema: "tag: id*\npost: id* score\nlink: tag* post*\nindex link: post\n", sent: 1 + 3*20,
		query: `{"from": "tag", "related": {"posts": {"from": "post", "via": {"from": "link", "on": {"tag": "id"}}, "on": {"id": "post"},
			"order": [["score", "asc"]], "limit": 20, "assert": true}}}`,
		rows: func(i, _ int) string {
			return strings.Repeat("insert tag 1\n", 1-min(i, 1)) + fmt.Sprintf("insert post %d %[1]d\ninsert link 1 %[1]d\n", i)
		},
		changes: func(size int, commit func(string, ...any)) {
			for i := range 450 {
				commit("delete link 1 %d", 2*i)                  // the first leaves
				commit("update post %d %d", 2*i+1, 2*size)       // so does the next
				commit("update post %d %d", size-1-i, 2*size+10) // a row moves far beyond the end
			}
		},
	}.check(t)
}

func TestAListThatComparesColumnsCostsItsChanges(t *testing.T) {
	costs{
		schema: "bill: id* paid total\n", sent: 20,
		query: `{"from": "bill", "where": ["paid", "<", {"expr": ["col", "total"]}], "order": [["id", "desc"]], "limit": 20}`,
		rows:  func(i, size int) string { return fmt.Sprintf("insert bill %d %d 1\n", i, min(i%(size/40), 1)) },
		changes: func(size int, commit func(string, ...any)) {
			for first := size; first < size+200; first += 4 {
				for _, change := range []string{"insert bill %d 0 1", "update bill %d 1 1"} {
					for id := first; id < first+4; id++ {
						commit(change, id)
					}
				}
			}
		},
	}.check(t)
}

// billing has the same changes for any of its queries: bills of the best customers and of others, a best one that falls far, and
// customers that come and go. It is run with many bills for each customer, and with many customers.
func billing(t *testing.T, query string, sent int) {
	for _, customersAt := range []func(size int) int{func(int) int { return 400 }, func(size int) int { return size }} {
		costs{
			schema: "customer: id*\nbill: id* customer total\nindex bill: customer\n", query: query, sent: sent,
			rows: func(i, size int) string {
				customer, first := i%customersAt(size), 1-min(i/customersAt(size), 1)
				return strings.Repeat(fmt.Sprintf("insert customer %d\n", customer), first) +
					fmt.Sprintf("insert bill %d %d %d\n", i, customer, first*(100_000-10*customer))
			},
			changes: func(size int, commit func(string, ...any)) {
				for i := range 300 {
					commit("insert bill %d %d 1", size+2*i, i+5)
					commit("insert bill %d 399 1", size+2*i+1)
					commit("update bill %d %[1]d 0", i)
					commit("insert customer %d", size+i)
					commit("delete customer %d", size+i)
				}
			},
		}.check(t)
	}
}

func TestAListInTheOrderOfATotalCostsItsAnswer(t *testing.T) {
	billing(t, `{"from": "customer", "order": [["billed.sum", "desc", "nulls last"]], "limit": 10, "assert": true,
		"related": {"billed": {"from": "bill", "on": {"customer": "id"}, "aggregate": ["sum", "total"]}}}`, 3*10)
}

func TestTheTopGroupsCostTheirAnswer(t *testing.T) {
	billing(t, `{"from": "bill", "aggregate": ["sum", "total"], "group": ["customer"], "top": {"order": [["sum", "desc"]], "limit": 10}}`, 10)
}

func TestAPageInTheOrderOfARelationCostsItsRowsToOpen(t *testing.T) {
	for _, page := range []string{
		`"order": [["of.score", "asc"]], "limit": 20`,
		`"order": [["of.score", "desc"]], "after": {"of.score": 900}, "limit": 20`,
		`"order": [["of.score", "asc"]], "after": {"of.score": 900}, "through": {"of.score": 910}`,
		`"order": [["of.score", "asc"]], "where": ["id", "<", 20], "limit": 20`,
		`"order": [["customer", "desc"], ["of.score", "desc"]], "limit": 20`,
		`"order": [["customer", "asc"], ["of.score", "desc"]], "after": {"customer": 900, "of.score": 900}, "limit": 20`,
	} {
		costs{
			schema: "customer: id* score\njob: id* customer\nindex job: customer\nindex customer: score\n", sent: 2*20 + 10,
			query: `{"from": "job", "assert": true, "related": {"of": {"from": "customer", "on": {"id": "customer"}}}, ` + page + "}",
			rows: func(i, _ int) string {
				return fmt.Sprintf("insert customer %d %[1]d\ninsert job %d %[1]d\ninsert job %[3]d %[1]d\n", i, 2*i, 2*i+1)
			},
		}.check(t)
	}
}

func TestAWalkedListHearsOfARelatedRowThatItNeverRead(t *testing.T) {
	const customers, page = 5000, 20
	s := &script{T: t, version: 1}
	s.define("customer: id* score\njob: id* customer\nindex job: customer\nindex customer: score\n")
	var rows strings.Builder
	for i := range customers {
		fmt.Fprintf(&rows, "insert customer %d %[1]d\ninsert job %[1]d %[1]d\n", i)
	}
	for i := range page {
		fmt.Fprintf(&rows, "insert job %d %d\n", customers+i, customers-1)
	}
	s.commit(rows.String())
	s.open(`{"from": "job", "assert": true, "related": {"of": {"from": "customer", "on": {"id": "customer"}}},
		"order": [["of.score", "asc"]], "limit": 20}`, 1, 1, false)
	if s.work > customers/5 {
		t.Fatalf("the list was not walked: it cost %d", s.work)
	}
	s.commit(fmt.Sprintf("update customer %d -1", customers-1))
	if sent := s.parts[0].result.Rows.Len(); sent != 2*page+1 {
		t.Errorf("a client has %d rows, and not only the last customer, with a page of its jobs and their assertions", sent)
	}
}

func TestAListInTheOrderOfARelationCostsItsAnswer(t *testing.T) {
	costs{
		schema: "customer: id* score\njob: id* customer\nindex job: customer\n", sent: 3 * 20,
		query: `{"from": "job", "order": [["of.score", "asc"]], "limit": 20, "assert": true,
			"related": {"of": {"from": "customer", "on": {"id": "customer"}}}}`,
		rows: func(i, _ int) string { return fmt.Sprintf("insert customer %d %[1]d\ninsert job %[1]d %[1]d\n", i) },
		changes: func(size int, commit func(string, ...any)) {
			for i := range 450 {
				commit("delete job %d", 2*i)                         // the first leaves
				commit("update customer %d %d", 2*i+1, 2*size)       // so does the next
				commit("update customer %d %d", size-1-i, 2*size+10) // a row moves far beyond the end
			}
		},
	}.check(t)
}
