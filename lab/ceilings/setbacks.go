//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// setbacks times a first copy that is killed twice, a join from two nodes, and a failover that loses commits.
// Rows change throughout.
func setbacks(s *stack) {
	s.seed()
	s.logServer()
	s.tailer()
	stop := changeItems()
	tableBytes := scalar[float64](s, "select pg_table_size('item')::float8")
	var first *process
	for _, due := range []func() bool{
		func() bool { return folderBytes(s.dir+"/first") > tableBytes/3 },
		func() bool { return strings.Contains(s.logOf("first"), "building the copy's indexes") },
	} {
		first = s.clusterNode("first", 10)
		fmt.Printf("killed after %.1f s\n", timed(func() { until(due); time.Sleep(time.Second / 4) }))
		check(first.Process.Kill())
		first.stop()
	}
	fmt.Printf("the third start: %.1f s\n", timed(func() { first = s.clusterNode("first", 10).awaitReady() }))
	second := s.clusterNode("second", 12).awaitReady()
	clients, finish := readers(second, 10), probe(first)
	var third *process
	took := timed(func() { third = s.clusterNode("third", 14).awaitReady() })
	fmt.Printf("joining two nodes with clients: %.1f s, %.0f MiB/s; bystander %v\n", took, folderBytes(s.dir+"/third")/took/(1<<20), finish())
	stop()
	s.checkAnswers(third, nil)
	third.stop()

	failOver := s.backUp()
	stop = changeItems()
	time.Sleep(3 * time.Second)
	stop()
	s.sql("delete from item where tenant = 1")
	s.checkAnswers(second, clients)
	defer failOver().Remove()
	took = timed(func() { s.awaitAnswer(open(clients[0], "item", 1), "item", 1, listLimit); first.awaitReady() })
	s.checkAnswers(second, clients)
	s.checkAnswers(first, nil)
	fmt.Print(s.logOf("first"), s.logOf("second"))
	fmt.Printf("a failover that lost commits, until both nodes are current: %.1f s\n", took)
}

// changeItems updates and deletes about 3,000 scattered rows a second.
func changeItems() (stop func()) {
	db := connect()
	some := fmt.Sprintf("id = any (array(select (random() * %d)::int8 from generate_series(1, 15)))", *rowCount)
	return repeat(10*time.Millisecond, func() {
		must(db.Exec(ctx, "update item set n = n + 1 where "+some+"; delete from item where "+some))
	})
}

// backUp returns a function that puts Postgres back to now, on a new timeline, as the promotion of a standby would.
func (s *stack) backUp() (failOver func() *localpg.Server) {
	data, backup := scalar[string](s, "show data_directory"), s.dir+"/backup/data"
	check(os.Mkdir(filepath.Dir(backup), 0o755))
	s.sql("select pg_backup_start('', true)")
	_ = exec.Command("cp", "-a", data+"/.", backup).Run() // files may go meanwhile
	label := scalar[string](s, "select labelfile from pg_backup_stop(false)")
	check(exec.Command("sh", "-c", `cd "$1" && rm -rf postmaster.pid pg_replslot/* && cp -a "$0/pg_wal" . &&
		printf %s "$2" > backup_label && touch recovery.signal && chown -R --reference . .`, data, backup, label).Run())
	return func() *localpg.Server {
		s.processes[0].stop()
		server := must(localpg.Start(ctx, localpg.Options{Dir: filepath.Dir(backup), Port: *basePort,
			Settings: map[string]string{"restore_command": "false", "hot_standby": "off", "shared_buffers": "4GB"}}))
		if *pgCPUs != "" {
			pid, _, _ := strings.Cut(string(must(os.ReadFile(backup+"/postmaster.pid"))), "\n")
			check(exec.Command("taskset", "-pc", *pgCPUs, pid).Run())
		}
		s.db = connect()
		return server
	}
}
