package groups

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// These tests are of the pages of a list that is ordered by a total.

func newBilling(t *testing.T, customers int, tune ...func(*Config)) *node {
	n := newNodeOf(t, `{"customer": {"read": true}, "bill": {"read": true}}`, []*row.Table{
		storetest.IntTable("customer", 1, []string{"id"}),
		storetest.IntTable("bill", 1, []string{"id", "customer", "total"}, []row.Sort{{Column: 1}}),
	}, tune...)
	n.insert("customer", customers, func(i int) []int { return []int{i} })
	return n
}

// openPage opens the five customers with the highest totals below a cursor, of the bills over some amount. It returns their ids.
func (d *device) openPage(function string, over, below int) (ids func() []int) {
	cursor := ""
	if below > 0 {
		cursor = fmt.Sprintf(`"after": {"billed.%s": %d, "id": 1000000}, `, function, below)
	}
	answer := d.openAsSent(fmt.Sprintf(`{"from": "customer", "order": [["billed.%s", "desc", "nulls last"], ["id", "asc"]], %s"limit": 5, "assert": true,
		"related": {"billed": {"from": "bill", "on": {"customer": "id"}, "where": ["total", ">", {"param": "p"}], "aggregate": [%[1]q, "total"]}}}`,
		function, cursor), over)
	return func() (ids []int) {
		var rows []struct{ ID int }
		d.must(json.Unmarshal([]byte(answer()), &rows))
		for _, r := range rows {
			ids = append(ids, r.ID)
		}
		return ids
	}
}

func TestTheNextPageOfAListByTotalsReadsNoTotalThatItsClientHas(t *testing.T) {
	const customers, bills = 100, 20_000
	n := newBilling(t, customers)
	n.insert("bill", bills, func(i int) []int { return []int{i, i % customers, 1 + i%customers} })
	d, stranger := n.connect(1), n.connect(2)
	d.openPage("sum", 0, 0)
	n.wait(time.Minute)
	var page func() []int
	atMost(t, "reads for its next page", n.readsOf(func() { page = d.openPage("sum", 0, 96*bills/customers) }), 2*customers)
	n.expect("that page", page(), []int{94, 93, 92, 91, 90})
	for name, open := range map[string]func(){
		"another client": func() { stranger.openPage("sum", 0, 5000) },
		"other bills":    func() { d.openPage("sum", -1, 5000) },
		"another total":  func() { d.openPage("max", 0, 50) },
	} {
		n.expect("whether all bills are read for "+name, n.readsOf(open) >= bills, true)
	}
}

// Pages are opened between any two slices of the others' repairs, and are hydrated while those go on.
func TestPagesThatBorrowTotalsHaveTheirAnswers(t *testing.T) {
	const customers, bills = 30, 150
	type page struct {
		function    string
		over, below int
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := newBilling(t, customers, slowReads(200), func(c *Config) { c.Views.Env.Tuning.SliceWork, c.Views.Env.Tuning.Spare = 10, 2 })
		d, has, pages := n.connect(1), map[int][2]int{}, map[page]func() []int{}
		for range 400 {
			id, bill := random.IntN(bills), [2]int{random.IntN(customers), 1 + random.IntN(50)}
			_, exists := has[id]
			switch draw := random.IntN(30); {
			case draw == 0:
				p := page{[]string{"sum", "max"}[random.IntN(2)], random.IntN(2), random.IntN(100)}
				pages[p] = d.openPage(p.function, p.over, p.below)
			case exists && draw < 10:
				n.advance(n.op(row.Delete, "bill", id))
				delete(has, id)
			case exists:
				n.advance(n.op(row.Update, "bill", id, bill[0], bill[1]))
				has[id] = bill
			default:
				n.advance(n.op(row.Insert, "bill", id, bill[0], bill[1]))
				has[id] = bill
			}
			n.runFor(time.Duration(random.IntN(20)) * time.Millisecond)
		}
		n.wait(time.Minute)
		for p, ids := range pages {
			totals := map[int]int{}
			for customer := range customers {
				totals[customer] = 0 // which stands for NULL
			}
			for _, bill := range has {
				if bill[1] > p.over && p.function == "sum" {
					totals[bill[0]] += bill[1]
				} else if bill[1] > p.over {
					totals[bill[0]] = max(totals[bill[0]], bill[1])
				}
			}
			maps.DeleteFunc(totals, func(_, total int) bool { return p.below > 0 && total >= p.below })
			want := slices.SortedFunc(maps.Keys(totals), func(a, b int) int { return cmp.Or(totals[b]-totals[a], a-b) })
			n.expect(fmt.Sprint("seed ", seed, ", page ", p), ids(), want[:min(len(want), 5)])
		}
	}
}
