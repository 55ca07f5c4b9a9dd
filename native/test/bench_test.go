//go:build cgo

package test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The issues are in 100 projects of uneven size, and a fifth of them in project 0.
const issuesDDL = `
CREATE TABLE person (id int8 PRIMARY KEY, name text NOT NULL);
CREATE TABLE issue (id int8 PRIMARY KEY, project int8 NOT NULL, status int NOT NULL, assignee int8, title text NOT NULL,
	body text NOT NULL, updated timestamptz NOT NULL);
INSERT INTO person SELECT n, 'Person ' || n FROM generate_series(0, 499) n;
INSERT INTO issue SELECT n, floor(100 * random() ^ 3), n % 5, n % 500, 'Issue ' || md5(n::text), repeat(md5(n::text), 3),
	'2026-01-01'::timestamptz + random() * '300 days'::interval FROM generate_series(1, 100000) n;
CREATE INDEX ON issue (project, updated)`

var shapes = []struct{ name, query string }{
	{"list", `{"from": "issue", "where": ["project", "=", %d], "order": [["updated", "desc"]], "limit": 50,
		"related": {"assignee": {"from": "person", "on": {"id": "assignee"}}}}`},
	{"filtered", `{"from": "issue", "where": {"and": [["project", "=", %d], ["status", "in", [1, 2]]]}, "order": [["title", "asc"]], "limit": 50}`},
	{"page", `{"from": "issue", "order": [["updated", "desc"]], "after": {"updated": "2026-06-01T00:00:%02dZ"}, "limit": 50}`},
	{"one", `{"from": "issue", "where": ["id", "=", 1%d]}`},
}

// BenchmarkDevice times the C interface with 100,000 rows on the device. Run it with -benchtime 1x.
func BenchmarkDevice(b *testing.B) {
	w := start(b, devcluster.Options{}, issuesDDL, object{"budget": object{"query_rows": 200_000}}, "issue", "person")
	report := func(name string, times []time.Duration) {
		slices.Sort(times)
		fmt.Printf("%-48s median %8.3f ms   p99 %8.3f   worst %8.3f   of %d\n", name,
			times[len(times)/2].Seconds()*1e3, times[len(times)*99/100].Seconds()*1e3, times[len(times)-1].Seconds()*1e3, len(times))
	}
	const preload, count = `{"do": "open", "preload": true, "query": {"from": %q}}`, `{"from": "issue", "where": ["status", "=", 1], "aggregate": ["count"]}`
	online := func() *app {
		a := w.launch().open(nil)
		for _, table := range []string{"issue", "person"} {
			a.complete(fmt.Sprint(a.call(preload, table)["query"]))
		}
		return a
	}
	began := time.Now()
	a := online()
	report("the first sync", []time.Duration{time.Since(began)})
	a.call("close")
	stored, _ := os.Stat(w.storeFile())
	fmt.Printf("the store has %.1f MB\n", float64(stored.Size())/1e6)

	var starts, opens, firsts []time.Duration
	for range 9 {
		began := time.Now()
		a := w.launch()
		a.try("open {}") // which waits for Go's runtime
		starts = append(starts, time.Since(began))
		empty := a.memory()
		opens = append(opens, a.openOffline().took)
		w.expect("rows", len(a.results[a.watch(fmt.Sprintf(shapes[0].query, 0))].rows), 50)
		if firsts = append(firsts, opens[len(opens)-1]+a.took); len(firsts) == 1 {
			fmt.Printf("resident memory: %d MB with no client, %d MB after the first rows\n", empty, a.memory())
		}
		a.kill()
	}
	report("starting a process with the library", starts)
	report("levada_open", opens)
	report("levada_open and the first rows", firsts)

	launches := func(name string) {
		var firsts, lives, stalls []time.Duration
		for range 3 {
			a := w.launch()
			a.try("open {}")
			began := time.Now()
			took := a.open(object{"token": a.token(time.Hour)}).took
			q := a.watch(fmt.Sprintf(shapes[0].query, 0))
			firsts = append(firsts, took+a.took)
			var longest time.Duration
			for ; a.results[q].state != "complete"; time.Sleep(time.Millisecond) {
				a.call(`{"do": "is_pending", "table": "issue", "key": {"id": 1}}`)
				longest = max(longest, a.took)
			}
			lives, stalls = append(lives, time.Since(began)), append(stalls, longest)
			a.complete(fmt.Sprint(a.call(preload, "issue")["query"]))
			a.complete(fmt.Sprint(a.call(preload, "person")["query"]))
			a.kill()
		}
		report("the same, while it resumes by "+name, firsts)
		report("  until those are complete", lives)
		report("  the longest call meanwhile", stalls)
	}
	launches("content")
	a = online()
	time.Sleep(12 * time.Second) // a node stores its record of a device's keys within 10 s
	a.kill()
	launches("keys")

	a = online()
	for _, shape := range shapes {
		var times []time.Duration
		for i := range 201 {
			q := a.watch(fmt.Sprintf(shape.query, i%60))
			times = append(times, a.took)
			a.call(`{"do": "close", "query": %s}`, q)
		}
		report("the first query of the shape "+shape.name, times[:1])
		report("a new query of that shape", times[1:])
	}
	list := a.watch(fmt.Sprintf(shapes[0].query, 0))
	for _, q := range []string{list, a.watch(fmt.Sprintf(shapes[1].query, 0)), a.watch(fmt.Sprintf(shapes[2].query, 0)), a.watch(count)} {
		a.complete(q)
	}
	next := 0
	writes := func(settles bool) (times []time.Duration) {
		for range 100 {
			next++
			for _, op := range []string{
				fmt.Sprintf(`{"insert": "issue", "row": {"id": %d, "project": 0, "status": 1, "assignee": 7, "title": "A", "body": "",
					"updated": "2027-01-01T00:00:00.%06dZ"}}`, 200_000+next, next),
				fmt.Sprintf(`{"update": "issue", "row": {"id": %v, "title": "New %d"}}`, a.results[list].rows[9]["id"], next),
				fmt.Sprintf(`{"delete": "issue", "row": {"id": %v}}`, a.results[list].rows[20]["id"]),
			} {
				shown := a.results[list]
				write := a.write("%s", op)
				w.expect("the write is shown", a.results[list] != shown, true)
				if times = append(times, a.took); settles {
					a.outcome(write)
				}
			}
		}
		return times
	}
	report("a write, under four open queries", writes(true))
	long := a.watch(`{"from": "issue", "where": {"and": [["project", "=", 0], ["status", "=", 1]]}, "order": [["updated", "desc"]]}`)
	report(fmt.Sprintf("the same, and a list of %d rows", len(a.complete(long))), writes(true))
	a.call(`{"do": "close", "query": %s}`, long)
	busy := a.memory()
	a.call(`{"do": "pause"}`)
	time.Sleep(time.Second)
	fmt.Printf("resident memory with three indexes: %d MB, and %d MB when paused\n", busy, a.memory())
	for pending := 300; pending <= 9900; pending += 300 {
		if times := writes(false); pending == 300 || pending%3300 == 0 {
			report(fmt.Sprintf("a write offline, with up to %d pending", pending), times)
		}
	}
	began = time.Now()
	a.call(`{"do": "resume"}`)
	a.catchUp()
	report("saving those", []time.Duration{time.Since(began)})
	fmt.Printf("resident memory in the end: %d MB\n", a.memory())
}

// memory is in megabytes, and 0 except on Linux.
func (a *app) memory() int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.process.Process.Pid))
	match := regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)
	if match == nil {
		return 0
	}
	kilobytes, _ := strconv.Atoi(string(match[1]))
	return kilobytes / 1000
}
