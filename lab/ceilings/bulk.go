//go:build linux

package main

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/pg/tail"
)

var (
	bulkRows     = flag.Int("bulk", 1_000_000, "bulk: rows that the job updates")
	unsyncedRows = flag.Int("unsynced", 5_000_000, "bulk: rows inserted into a table that is not synced")
	mediumRows   = flag.Int("medium", 20_000, "bulk: rows in each of five commits that change every reader's list")
	jobs         = flag.String("jobs", "batches-1000,batches-10000,medium,unsynced,insert,one", "bulk: the jobs to run")

	readsLog       = flag.Bool("read-log", true, "bulk: also time a reader of the log, whose format must be this program's")
	decodingMemory = flag.String("decoding-memory", "", "bulk: logical_decoding_work_mem for every role; by default what Levada chooses")
)

// bulk times a client that reads none of the rows of some large jobs, beside a bare reader of a slot.
func bulk(s *stack) {
	s.seed()
	s.sql("create table bare (id int primary key, tenant int not null, n bigint not null) with (autovacuum_enabled = off)")
	s.syncTable("bare")
	if *decodingMemory != "" {
		s.sql("alter role all set logical_decoding_work_mem = '" + *decodingMemory + "'")
	}
	memory := cmp.Or(*decodingMemory, fmt.Sprint(must(tail.ReadDecodingMemory(ctx, s.db)).Stream>>10, "MB"))
	log, tailer, node := s.logServer(), s.tailer(), s.clusterNode("node", 10).awaitReady()
	lists, verdict := readers(node, 200), ""
	beside := func(label string, job func()) {
		s.sql("checkpoint")
		finishFloor, finishLog := s.bareReader(memory), s.logReader()
		finish, used := probe(node), meter(tailer, log, node)
		took := timed(job)
		time.Sleep(time.Second)
		w, floor := finish(), finishFloor()
		fmt.Printf("%s (%.1f s): bystander %v, silence %.0f ms; reader of the log %v; bare reader with %s %v%s\n",
			label, took, w, w.silence.Seconds()*1000, finishLog(), memory, floor, used())
		verdict = fmt.Sprintf("%s: bystander waited %.2f s / bare reader %.2f s = %.2f", label, w.ms(1)/1000, floor.ms(1)/1000, w.ms(1)/floor.ms(1))
		fmt.Println(" ", verdict)
	}
	wanted := func(job string) bool { return slices.Contains(strings.Split(*jobs, ","), job) }
	beside("idle", func() { time.Sleep(time.Second) })
	for _, size := range []int{1000, 10_000} {
		if wanted(fmt.Sprint("batches-", size)) {
			beside(fmt.Sprint("batches of ", size), func() {
				node.profile(fmt.Sprint("batches-", size), 3)
				for done := 0; done < *bulkRows; done += size {
					from := done % *rowCount
					s.sql(fmt.Sprintf("update item set state = state + 1 where id > %d and id <= %d", from, from+size))
				}
			})
		}
	}
	if wanted("medium") {
		var last waits
		tailer.profile("medium", 7)
		node.profile("medium", 7)
		beside(fmt.Sprintf("five commits of %d", *mediumRows), func() {
			for range 5 {
				last.add(s.changeEveryList(lists))
				time.Sleep(time.Second)
			}
		})
		fmt.Printf("  their last client had them after %v\n", &last)
	}
	if wanted("unsynced") {
		s.sql("create table unsynced (id int, body text) with (autovacuum_enabled = off)")
		beside("one transaction that is not synced", func() {
			s.sql(fmt.Sprintf("insert into unsynced select g, md5(g::text) from generate_series(1, %d) g", *unsyncedRows))
		})
		s.sql("drop table unsynced")
	}
	if wanted("insert") { // which Postgres makes many times faster than an update
		tailer.profile("insert", 3)
		node.profile("insert", 3)
		beside("one insert into a table with only a key", func() {
			s.sql(fmt.Sprintf("insert into bare select g, g %% %d, g from generate_series(1, %d) g", tenants, *bulkRows))
		})
		s.awaitAnswer(open(lists[0], "bare", 1), "bare", 1, listLimit)
	}
	if wanted("one") {
		beside("one update", func() {
			s.sql(fmt.Sprint("update item set state = state + 1 where id <= ", *bulkRows))
			tailer.profile("bulk", 3)
			node.profile("bulk", 3)
		})
	}
	s.checkAnswers(node, lists)
	fmt.Println(verdict)
}

// changeEveryList updates the latest rows in one commit, and returns how long the last reader waited for it.
func (s *stack) changeEveryList(readers []*client.Client) time.Duration {
	lists, before := make([]*client.Query, len(readers)), make([]int64, len(readers))
	for i, c := range readers {
		lists[i] = open(c, "item", i+1)
		before[i] = shown(lists[i].Result())
	}
	s.sql(fmt.Sprintf("update item set n = n + 1, state = state + 1 where id > %d", *rowCount-max(*mediumRows, tenants)))
	committed := time.Now()
	for i, list := range lists {
		must(list.Wait(ctx, func(r client.Result) bool { return shown(r) > before[i] }))
	}
	return time.Since(committed)
}
