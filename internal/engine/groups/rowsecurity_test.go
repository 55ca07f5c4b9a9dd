package groups

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// Rows that are read stand for time. A user learns from the difference that hidden rows make to that number.
func TestHiddenRowsCostNoMoreReadsThanUnderRowLevelSecurity(t *testing.T) {
	url := pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, url, `create table notice (id int primary key, value int); create role reader; grant select on notice to reader;
		alter table notice enable row level security; create policy shown on notice using (value <> 42)`)
	reader := pgtest.Connect(t, url+"&role=reader")
	inPostgres := func(where string, hidden int) int {
		pgtest.Exec(t, url, fmt.Sprintf("truncate notice; insert into notice select i, 42 from generate_series(0, %d) i; analyze notice", hidden-1))
		var plans []struct {
			Plan struct {
				Removed int `json:"Rows Removed by Filter"`
			}
		}
		if err := reader.QueryRow(t.Context(), "explain (analyze, format json) select * from notice where "+where).Scan(&plans); err != nil {
			t.Fatal(err)
		}
		return plans[0].Plan.Removed
	}
	inLevada := func(where string, hidden int) int {
		n := newNodeOf(t, `{"notice": {"read": ["value", "!=", 42]}}`, trackerTables())
		n.insert("notice", hidden, func(i int) []int { return []int{i, 42} })
		d := n.connect(7)
		d.open(`{"from": "notice", "where": `+where+`}`, 900)
		n.wait(0)
		return d.reads
	}
	for _, test := range []string{"<", ">=", "="} {
		filter, sql := `["id", "`+test+`", {"param": "p"}]`, "id "+test+" 900"
		ours, theirs := inLevada(filter, 1000)-inLevada(filter, 0), inPostgres(sql, 1000)-inPostgres(sql, 0)
		if t.Logf("%s: hidden rows add %d reads, and %d in Postgres", sql, ours, theirs); ours > theirs || theirs == 0 {
			t.Fail()
		}
	}
}

// The node has just the memory that a wrong guess takes. A user can bring that about by opening other queries.
func TestAtTheLastByteOfMemoryARightGuessAtAHiddenRowIsRefusedAsOverloaded(t *testing.T) {
	spacious, _ := guessAtAHiddenRow(t, 43)
	for guess, want := range map[int]protocol.Code{42: protocol.Overloaded, 43: ""} {
		d, query := guessAtAHiddenRow(t, guess, func(c *Config) { c.Limits.NodeBytes = spacious.Memory() })
		d.wait(time.Second)
		d.expect(fmt.Sprint("the refusal of the guess ", guess), d.states[query].Code, want)
	}
}
