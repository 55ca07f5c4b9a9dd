//go:build linux

package main

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// cold times a first start, a second node's joining and a restart, each until a client has its list.
func cold(s *stack) {
	s.seed()
	const connections = 3
	pages := scalar[int](s, "select relpages from pg_class where relname = 'item'")/connections + 1
	floor := parallel(connections, func(i int) {
		db := connect()
		defer db.Close(ctx)
		must(db.Exec(ctx, "set enable_seqscan = off; set max_parallel_workers_per_gather = 0"))
		must(db.PgConn().CopyTo(ctx, io.Discard, fmt.Sprintf(
			"copy (select * from item where ctid >= '(%d,0)' and ctid < '(%d,0)') to stdout (format binary)", i*pages, (i+1)*pages)))
	})
	s.logServer()
	s.tailer()
	serve := func(label, name string, offset int) (*process, float64) {
		node := s.clusterNode(name, offset)
		used := meter(node)
		took := timed(func() { readers(node.awaitReady(), 1)[0].Close() })
		fmt.Printf("%s: %.1f s, %.0f rows/s%s; now %.0f MiB\n", label, took, float64(*rowCount)/took, used(), node.anonMiB())
		s.checkAnswers(node, nil)
		return node, took
	}
	if *profiles != "" {
		go func() {
			for _, phase := range []string{"copying", "building"} {
				until(func() bool { return strings.Contains(s.logOf("first"), `msg="`+phase) })
				(&process{name: "first", port: 10}).profile(phase, 2)
			}
		}()
	}
	first, took := serve("first start", "first", 10)
	fmt.Print(s.logOf("first"))
	fmt.Printf("the copy has %.0f MB; Postgres has %d MB of rows and %d MB of indexes\n", folderBytes(s.dir+"/first")/1e6,
		scalar[int](s, "select pg_table_size('item') / 1000000"), scalar[int](s, "select pg_indexes_size('item') / 1000000"))
	join := func(label string) {
		second, _ := serve(label, "second", 12)
		second.stop()
		check(os.RemoveAll(s.dir + "/second"))
	}
	join("joining from an idle node")
	reader := readers(first, 1)[0]
	join("joining from a node with one client")
	reader.Close()
	first.stop()
	first, _ = serve("restart, files cached", "first", 10)
	first.stop()
	uncache(s.dir + "/first")
	serve("restart, files not cached", "first", 10)
	fmt.Printf("first start %.1f s / parallel COPY %.1f s = %.2f\n", took, floor, took/floor)
}

func (s *stack) logOf(name string) string {
	text, _ := os.ReadFile(s.dir + "/" + name + ".log")
	return string(text)
}
