//go:build linux

package main

import (
	"flag"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client"
)

var tableCount = flag.Int("tables", 500, "tables: how many, each with 20 columns, 1,000 rows and a declared query")

// manyTables runs the same light load with 5 tables synced, and then with all.
func manyTables(s *stack) {
	s.seed()
	columns := ""
	for i := range 17 {
		columns += fmt.Sprintf(", g %% %d as column_%d", i+2, i)
	}
	for i := range *tableCount {
		s.sql(fmt.Sprintf(`create table t%[1]d as select g as id, g %% 100 as tenant, g::bigint as n %[2]s from generate_series(1, 1000) g;
			alter table t%[1]d add primary key (id); create index on t%[1]d (tenant, n desc)`, i, columns))
	}
	run := func(count int) (cores float64) {
		for i := range count {
			s.syncTable(fmt.Sprint("t", i))
			s.config["tables"].(object)[fmt.Sprint("t", i)] = object{"sync_new_columns": true} // so each migration is a new schema
		}
		var node *process
		start := func() { node = s.levada("serve", fmt.Sprint("node", count), 10).awaitReady() }
		listCosts := s.trackCosts()
		first := timed(start)
		fmt.Printf("the first start took the node %.1f s of CPU\n", node.cpu())
		listCosts()
		node.stop()
		fmt.Printf("%d tables: first start %.1f s, restart %.1f s\n", count, first, timed(start))

		var received atomic.Int64
		c := dialObserved(node, 1, client.Observer{Received: func(frame []byte, _ bool) { received.Add(int64(len(frame))) }})
		load := timed(func() { open(c, "probe", 1) })
		fmt.Printf("  a first load of one row: %.1f ms, %d bytes\n", load*1000, received.Load())
		change := client.Update("item", client.Values{"id": 1, "n": -time.Now().UnixMicro() % 1e9})
		fmt.Printf("  a first write: %.1f ms\n", 1000*timed(func() { check(must(c.Write(change)).Wait(ctx)) }))

		finish, used, before, turn := probe(node), meter(node), node.cpu(), 0
		node.profile("load", *seconds-1)
		stop := repeat(2*time.Millisecond, func() {
			turn++
			s.sql(fmt.Sprintf("update t%d set n = n + 1 where id = %d", turn%count, 1+turn%997))
		})
		time.Sleep(time.Duration(*seconds) * time.Second)
		stop()
		cores = (node.cpu() - before) / float64(*seconds)
		fmt.Printf("  %d commits/s over all tables: %v%s\n", turn / *seconds, finish(), used())

		listCosts, finish = s.trackCosts(), probe(node)
		node.profile("migrate", 1)
		took := timed(func() {
			for i := range 20 {
				s.sql(fmt.Sprintf("alter table t%d add added_%d_%d int", i%5, count, i))
			}
		})
		time.Sleep(time.Second)
		fmt.Printf("  20 added columns took Postgres %.2f s: bystander %v\n", took, finish())
		listCosts()
		for i := range 5 {
			s.awaitAnswer(open(c, fmt.Sprint("t", i), 1), fmt.Sprint("t", i), 1, listLimit)
		}
		c.Close()
		node.stop()
		until(func() bool { return !scalar[bool](s, "select exists (select from pg_replication_slots where active)") })
		check(pinned("", "bin/levada", "uninstall", "--upstream", pgURL(0)).Run())
		return cores
	}
	few, many := run(5), run(*tableCount)
	fmt.Printf("cores with %d tables %.2f / with 5 tables %.2f = %.2f\n", *tableCount, many, few, many/few)
}
