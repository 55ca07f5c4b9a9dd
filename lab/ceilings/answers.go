//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/client"
)

// checkLimit is more than a tenant has rows, in a table of up to ten million.
const checkLimit = 1000

// checkAnswers compares the readers' lists with SQL, and then the rows of 20 tenants that nobody has read.
func (s *stack) checkAnswers(node *process, readers []*client.Client) {
	for i, c := range readers {
		s.awaitAnswer(open(c, "item", i+1), "item", i+1, listLimit)
	}
	for tenant := tenants - 1; tenant > 0; tenant -= tenants / 20 {
		c := dial(node, tenant)
		s.awaitAnswer(must(c.Open(latestOf("item", checkLimit), client.Values{"t": tenant})), "item", tenant, checkLimit)
		c.Close()
	}
}

// awaitAnswer panics unless the query comes to show the tenant's latest rows, as Postgres has them now.
func (s *stack) awaitAnswer(q *client.Query, table string, tenant, limit int) {
	want := cellsOf(scalar[[]byte](s, fmt.Sprintf(`select coalesce(json_agg(r order by n desc, id), '[]')
		from (select * from %s where tenant = %d order by n desc, id limit %d) r`, table, tenant, limit)))
	patience, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	must(q.Complete(patience))
	var got []string
	if _, err := q.Wait(patience, func(r client.Result) bool {
		got = cellsOf(must(json.Marshal(r.Rows)))
		return slices.Equal(got, want)
	}); err != nil {
		panic(fmt.Sprintf("WRONG ANSWER for tenant %d of %s (%v):\n got %v\nwant %v", tenant, table, err, got, want))
	}
}

// cellsOf gives each row of a JSON list as the cells that identify it, and those that the measures change.
func cellsOf(list []byte) (rows []string) {
	var decoded []struct{ ID, N, State, Title, Body any }
	decoder := json.NewDecoder(bytes.NewReader(list))
	decoder.UseNumber()
	check(decoder.Decode(&decoded))
	for _, row := range decoded {
		rows = append(rows, fmt.Sprint(row))
	}
	return rows
}
