//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/sys/pageout"
)

// paged runs the same loads with the copy in memory, and then with a quarter of it there. It sets no real limit: it pages
// out random parts of the node's files, which is harsher on hot pages than the kernel is, and spares the node all reclaim.
func paged(s *stack) {
	s.seed()
	s.createChurn()
	s.logServer()
	s.tailer()
	node := s.clusterNode("node", 10).awaitReady()
	lists := readers(node, 200)
	size := folderBytes(s.dir + "/node")
	run := func(label string) (p99 float64) {
		for _, rate := range offeredRates() {
			finish, used, arrived := probe(node), meter(node), arrivals(node)
			faults, read := procStat(node.Process.Pid, 12), node.proc("io", "read_bytes")
			node.profile(fmt.Sprint(label, rate), *seconds-1)
			made := churn(rate, rate**seconds)
			loads, commits := arrived(), finish()
			fmt.Printf("%s, %.0f commits/s: commits %v; first loads %v; %.0f major faults, read %.0f MB, %.0f of %.0f MB mapped in%s\n",
				label, made, commits, loads, procStat(node.Process.Pid, 12)-faults, (node.proc("io", "read_bytes")-read)/1e6,
				node.proc("status", "RssFile")*1024/1e6, size/1e6, used())
			p99 = commits.ms(0.99)
		}
		return p99
	}
	floor := run("resident")
	pageOut(node, s.dir+"/node", size/4)
	stop := repeat(250*time.Millisecond, func() { pageOut(node, s.dir+"/node", size/4) })
	// The node sees free memory, so it reads its copy back after 10 s, and again 20 s later. Two steps of 8 s fit between.
	time.Sleep(16 * time.Second)
	p99 := run("paged")
	stop()
	s.checkAnswers(node, lists)
	fmt.Printf("commit p99 paged %.0f ms / resident %.0f ms = %.1f\n", p99, floor, p99/floor)
}

// arrivals has 50 random tenants a second connect and load their list.
func arrivals(node *process) (finish func() *waits) {
	var group sync.WaitGroup
	w := new(waits)
	stop := repeat(20*time.Millisecond, func() {
		group.Go(func() {
			began, tenant := time.Now(), rand.N(tenants)
			c := dial(node, tenant)
			defer c.Close()
			open(c, "item", tenant)
			w.add(time.Since(began))
		})
	})
	return func() *waits { stop(); group.Wait(); return w }
}

// pageOut evicts random parts of the files that a node has mapped from its folder, until at most so many bytes are left.
func pageOut(node *process, dir string, most float64) {
	const part = 2 << 20
	var parts []pageout.Span
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.Process.Pid))))) {
		var from, to uintptr
		if fmt.Sscanf(line, "%x-%x", &from, &to); strings.Contains(line, dir) && to-from > 64<<20 { // small runs are hot
			for ; from < to; from += part {
				parts = append(parts, pageout.Span{Start: from, Length: min(part, to-from)})
			}
		}
	}
	for _, i := range rand.Perm(len(parts)) {
		if node.proc("status", "RssFile")*1024 <= most {
			return
		}
		check(pageout.Evict(node.Process.Pid, parts[i]))
	}
}

// uncache takes the files of a folder that nobody has mapped out of the page cache.
func uncache(dir string) {
	check(filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		f := must(os.Open(path))
		defer f.Close()
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}
