//go:build linux

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/client"
)

var (
	diskFolder = flag.String("disk", "/var/tmp", "paged: a folder on a real disk, for the node")
	share      = flag.Int("share", 8, "paged: the copy is about so many times the node's budget of memory")
)

const (
	giantTenant  = 1
	historyBytes = 1100 // of a row in the copy
	historyPage  = `{"from": "item", "where": {"and": [["tenant", "=", {"param": "t"}], ["n", "<", {"param": "before"}]]},
		"order": [["n", "desc"]], "limit": 50}`
)

// paged loads a node whose budget of memory is a fraction of its copy. Rows have uuid keys and 1 KB, and one tenant has a
// third of them. Of 20 updates, 19 go to the newest twentieth of the rows, while users open pages of the cold history.
func paged(s *stack) {
	*shapeName = "history"
	s.seed()
	s.config["rules"].(object)["item"].(object)["read"] = json.RawMessage(fmt.Sprintf( // every user is in the giant too
		`{"or": [["tenant", "=", {"auth": "sub"}], ["tenant", "=", %d]]}`, giantTenant))
	s.config["queries"].(object)["history"] = json.RawMessage(historyPage)
	s.sql(fmt.Sprintf(`create procedure churn(commits int) language plpgsql as $$ declare x uuid; begin
		for i in 1..commits loop
			x := md5((%[1]d - floor(random() * %[1]d / case when random() < 0.05 then 1 else 20 end))::bigint::text);
			update item set n = n + %[1]d where id = x;
			commit;
		end loop; end $$`, *rowCount))
	dir := must(os.MkdirTemp(*diskFolder, "ceilings"))
	defer os.RemoveAll(dir)
	s.logServer()
	s.tailer()
	start := func(label string) *process {
		node := s.levada("serve", "node", 10, "--log", "nats://"+addr(2), "--no-tailer", "--data", dir,
			"--copy-mib", fmt.Sprint(*rowCount*historyBytes / *share >> 20))
		took := timed(func() { node.awaitReady() })
		fmt.Printf("%s: ready after %.1f s and %.0f MB read; the copy has %.0f MB\n",
			label, took, node.proc("io", "read_bytes")/1e6, folderBytes(dir)/1e6)
		return node
	}
	node := start("first start")
	lists := readers(node, 200)
	var alone, beside float64
	for _, rate := range offeredRates() {
		alone, beside = loadPaged(node, dir, rate, false), loadPaged(node, dir, rate, true)
	}
	s.checkAnswers(node, lists)

	var load sync.WaitGroup
	load.Go(func() { churn(3000, 3000*5) })
	time.Sleep(2 * time.Second)
	check(node.Process.Kill())
	node.stop()
	uncache(dir)
	node = start("after a kill")
	defer node.stop()
	load.Wait()
	s.checkAnswers(node, lists)
	for range 50 {
		user, tenant, before := somePast()
		c := dial(node, user)
		s.awaitAnswer(openHistory(c, tenant, before), fmt.Sprintf("(select * from item where n < %d) old", before), tenant, listLimit)
		c.Close()
	}
	fmt.Printf("commit p99 beside cold queries %.0f ms / without %.0f ms = %.1f\n", beside, alone, beside/alone)
}

// loadPaged makes one step, and returns its commits' p99.
func loadPaged(node *process, dir string, rate int, cold bool) float64 {
	finish, used, opened := probe(node), meter(node), func() *waits { return new(waits) }
	if cold {
		opened = coldQueries(node)
	}
	faults, read := procStat(node.Process.Pid, 12), node.proc("io", "read_bytes")
	node.profile(fmt.Sprint(rate, cold), *seconds-1)
	made := churn(rate, rate**seconds)
	queries, commits := opened(), finish()
	metrics := get(node.port+1, "/metrics")
	fmt.Printf("%.0f commits/s: commits %v; cold queries %v; %.0f major faults, read %.0f MB; %.0f reads so far; "+
		"the budget is %.0f MB, and the kernel has %.0f of %.0f%s\n",
		made, commits, queries, procStat(node.Process.Pid, 12)-faults, (node.proc("io", "read_bytes")-read)/1e6,
		numberAfter(metrics, "\nlevada_copy_reads_total"), numberAfter(metrics, "\nlevada_copy_budget_bytes")/1e6,
		cachedBytes(dir)/1e6, folderBytes(dir)/1e6, used())
	return commits.ms(0.99)
}

// somePast returns a user, a tenant, which is the giant as often as a row's is, and a place in its history.
func somePast() (user, tenant, before int) {
	user = rand.N(tenants)
	if tenant = user; rand.N(3) == 0 {
		tenant = giantTenant
	}
	return user, tenant, rand.N(*rowCount)
}

func openHistory(c *client.Client, tenant, before int) *client.Query {
	q := must(c.Open(historyPage, client.Values{"t": tenant, "before": before}))
	must(q.Complete(ctx))
	return q
}

// coldQueries has 50 users a second connect and open a page of history.
func coldQueries(node *process) (finish func() *waits) {
	var group sync.WaitGroup
	w := new(waits)
	stop := repeat(20*time.Millisecond, func() {
		group.Go(func() {
			began := time.Now()
			user, tenant, before := somePast()
			c := dial(node, user)
			defer c.Close()
			openHistory(c, tenant, before)
			w.add(time.Since(began))
		})
	})
	return func() *waits { stop(); group.Wait(); return w }
}

// eachFile passes over those that a running node deletes meanwhile.
func eachFile(dir string, use func(fd int) error) {
	check(filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return nil
		}
		f, err := os.Open(path)
		if err != nil {
			return nil
		}
		defer f.Close()
		return use(int(f.Fd()))
	}))
}

// cachedBytes returns how much of a folder is in the page cache.
func cachedBytes(dir string) (bytes float64) {
	eachFile(dir, func(fd int) error {
		var stat unix.Cachestat_t
		err := unix.Cachestat(uint(fd), new(unix.CachestatRange), &stat, 0)
		bytes += float64(stat.Cache) * float64(os.Getpagesize())
		return err
	})
	return bytes
}

// uncache takes the files of a folder that nobody has mapped out of the page cache.
func uncache(dir string) {
	eachFile(dir, func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}
