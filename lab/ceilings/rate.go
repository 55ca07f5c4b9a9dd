//go:build linux

package main

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client"
)

var (
	perCommit = flag.Int("per-commit", 1, "rate: rows in each commit")
	backlog   = flag.Int("backlog", 1_000_000, "rate: rows in the backlog")
	rates     = flag.String("rates", "", "rate, paged: rows a second to offer, such as 30000,60000")
)

// changeRate offers paced updates, and then has both Levada and pg_recvlogical work off the same backlog.
func changeRate(s *stack) {
	s.seed()
	s.createChurn()
	log, tailer, node := s.logServer(), s.tailer(), s.clusterNode("node", 10).awaitReady()
	lists := readers(node, 200)
	fmt.Printf("the copy has %.0f bytes a row\n", folderBytes(s.dir+"/node")/float64(*rowCount))
	for _, rate := range offeredRates() {
		finish, used := probe(node), meter(tailer, log, node)
		tailer.profile(fmt.Sprint("rate", rate), *seconds-1)
		node.profile(fmt.Sprint("rate", rate), *seconds-1)
		made := churn(rate, rate**seconds)
		fmt.Printf("offered %d rows/s, Postgres made %.0f: %v%s\n", rate, made, finish(), used())
	}

	q := open(dial(node, 1), "probe", 1)
	tailer.stop()
	s.sql("select pg_create_logical_replication_slot('floor', 'pgoutput')")
	first := scalar[int64](s, "update probe set n = n + 1 returning n")
	fmt.Printf("Postgres made the backlog at %.0f rows/s\n", churn(1e9, *backlog))
	s.sql("update probe set n = n + 1")
	floor := float64(*backlog) / s.decode("floor")
	tailer = s.tailer()
	must(q.Wait(ctx, func(r client.Result) bool { return shown(r) >= first }))
	tailer.profile("drain", 2)
	node.profile("drain", 2)
	sender := scalar[int](s, "select max(active_pid) from pg_replication_slots")
	used, before := meter(tailer, log, node), cpuOf(sender)
	took := timed(func() { must(q.Wait(ctx, func(r client.Result) bool { return shown(r) > first })) })
	fmt.Printf("backlog worked off in %.1f s: [walsender %.2f cores]%s\n", took, (cpuOf(sender)-before)/took, used())
	s.checkAnswers(node, lists)
	rate := float64(*backlog) / took
	fmt.Printf("Levada %.0f rows/s / pg_recvlogical %.0f rows/s = %.2f\n", rate, floor, rate/floor)
}

func offeredRates() (list []int) {
	for rate := range strings.FieldsFuncSeq(*rates, func(r rune) bool { return r == ',' }) {
		list = append(list, must(strconv.Atoi(rate)))
	}
	return list
}

func (s *stack) createChurn() {
	s.sql(fmt.Sprintf(`create procedure churn(commits int) language plpgsql as $$ declare x bigint; begin
		for i in 1..commits loop
			x := 1 + floor(random() * %[1]d / %[2]d) * %[2]d;
			update item set n = n + %[1]d where id between x and x + %[2]d - 1;
			commit;
		end loop; end $$`, *rowCount, *perCommit))
}

// churn updates so many random rows at a rate, and returns the rate that Postgres reached. Its commits do not wait for
// the disk, so that a few cores can stand in for a large server.
func churn(rate, rows int) float64 {
	var taken atomic.Int64
	step, began := max(1, min(rate/300, 500) / *perCommit), time.Now()
	return float64(rows) / parallel(3, func(int) {
		db := connect()
		defer db.Close(ctx)
		must(db.Exec(ctx, "set synchronous_commit = off; set plan_cache_mode = force_generic_plan; set enable_bitmapscan = off"))
		for {
			done := taken.Add(int64(step * *perCommit))
			if done > int64(rows) {
				return
			}
			time.Sleep(time.Until(began.Add(time.Duration(done) * time.Second / time.Duration(rate))))
			must(db.Exec(ctx, fmt.Sprintf("call churn(%d)", step)))
		}
	})
}

// decode returns the seconds that pg_recvlogical takes to read a slot up to now, and drops the slot.
func (s *stack) decode(slot string) float64 {
	defer s.sql("select pg_drop_replication_slot('" + slot + "')")
	defer until(func() bool {
		return !scalar[bool](s, "select active from pg_replication_slots where slot_name = '"+slot+"'")
	})
	end := scalar[string](s, "select pg_current_wal_flush_lsn()::text")
	publications := scalar[string](s, "select string_agg(pubname, ',') from pg_publication")
	return timed(func() {
		check(pinned(*levadaCPUs, "pg_recvlogical", "-d", pgURL(0), "-S", slot, "--start", "--no-loop", "-E", end, "-F", "0",
			"-f", "/dev/null", "-o", "proto_version=1", "-o", "publication_names="+publications).Run())
	})
}
