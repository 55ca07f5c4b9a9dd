//go:build linux

package main

import (
	"bytes"
	"embed"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client"
)

var (
	delay     = flag.Duration("delay", 0, "writes: added to each round trip to Postgres, by a proxy that also counts them")
	unlimited = flag.Bool("unlimited", false, "writes: lift limits.writes_per_second")
	mutators  = flag.Bool("mutators", false, "writes: use a named mutator in @levada/server")
	isolation = flag.String("isolation", "read committed", "writes: that of the mutator")
	writers   = flag.Int("writers", 500, "writes: users who write at once")
	draggers  = flag.Int("draggers", 1, "writes: users who drag at once")
	kindName  = flag.String("kind", "cell", "writes: cell, subquery, trigger, serial or hot")
	drizzle   = flag.Bool("drizzle", false, "writes: the mutator uses Drizzle")
	safe      = flag.Bool("safe", false, "writes: the mutator acts as its user, under the rules")
	fromTS    = flag.Bool("typescript", false, "writes: also drag and queue from the TypeScript client")
	costs     = flag.Bool("costs", false, "writes, tables: list the statements that cost Postgres most")
	queued    = flag.Int("queue", 10_000, "writes: the length of the offline queue")
)

// writes times one kind of write: in a drag, in an offline queue, and by many users at once.
func writes(s *stack) {
	s.seed()
	k := s.prepareWrites()
	url, counts := pgURL(0), new(proxy)
	if *delay > 0 {
		url, counts = pgURL(20), startProxy(20, *delay)
	}
	if *unlimited {
		s.config["limits"] = object{"writes_per_second": 1_000_000}
	}
	if *mutators {
		s.config["mutators"] = object{"url": "http://" + addr(22), "secret": "m" + secret}
	}
	node := s.levada("serve", "node", 10, "--upstream", url).awaitReady()
	watched := []*process{node}
	s.generate()
	if *mutators {
		watched = append(watched, s.backend(url, 22))
	}
	clients := readers(node, *writers)

	var settled waits
	var pending sync.WaitGroup
	stop := repeat(time.Second/60, func() {
		for i := range *draggers {
			began, w := time.Now(), k.write(clients[i], i+1)
			pending.Go(func() { check(w.Wait(ctx)); settled.add(time.Since(began)) })
		}
	})
	time.Sleep(time.Duration(*seconds) * time.Second)
	stop()
	pending.Wait()
	fmt.Println(*draggers, "dragging at 60 a second settle in", &settled)

	trips, statements, own := counts.roundTrips.Load(), counts.statements.Load(), cpuOf(os.Getpid())
	savedNow := func() float64 { return numberAfter(get(node.port+1, "/stats"), "writes_saved") }
	began, goal := time.Now(), savedNow()+float64(*queued)
	took := timed(func() {
		var last *client.Write
		for range *queued {
			last = k.write(clients[*writers-1], *writers)
		}
		made := time.Since(began)
		until(func() bool { time.Sleep(50 * time.Millisecond); return savedNow() >= goal })
		fmt.Printf("the queue was made in %.1f s, and was in Postgres after %.1f s\n", made.Seconds(), time.Since(began).Seconds())
		check(last.Wait(ctx))
	})
	n := float64(*queued)
	fmt.Printf("a queue of %d took %.1f s (the client's CPU: %.1f s): %.0f a second; %.2f round trips and %.2f statements each\n",
		*queued, took, cpuOf(os.Getpid())-own, n/took, float64(counts.roundTrips.Load()-trips)/n, float64(counts.statements.Load()-statements)/n)
	if *fromTS {
		s.writeFromTypeScript(node, k)
	}
	s.checkWrites(k)
	fmt.Println("the crowd begins")

	listCosts := s.trackCosts()
	postgres := s.backendsCPU()
	var saved atomic.Int64
	var crowd waits
	used, end := meter(watched...), time.Now().Add(time.Duration(*seconds)*time.Second)
	own = cpuOf(os.Getpid())
	node.profile("writes", *seconds-1)
	took = parallel(*writers, func(i int) {
		for began := time.Now(); began.Before(end); began = time.Now() {
			check(k.write(clients[i], i+1).Wait(ctx))
			crowd.add(time.Since(began))
			saved.Add(1)
		}
	})
	fmt.Printf("%d users: %v%s [clients %.2f cores]\n", *writers, &crowd, used(), (cpuOf(os.Getpid())-own)/took)
	postgres = s.backendsCPU() - postgres
	fmt.Printf("Postgres used %.2f cores, or %.0f µs for each write\n", postgres/took, postgres*1e6/float64(saved.Load()))
	listCosts()
	s.checkWrites(k)
	s.checkAnswers(node, clients)
	fmt.Printf("pgbench with one connection: %.0f a second\n", s.pgbench(url, k, 1))
	rate, floor := float64(saved.Load())/took, s.pgbench(url, k, 16)
	fmt.Printf("Levada %.0f writes/s / pgbench %.0f = %.2f\n", rate, floor, rate/floor)
	if *drizzle {
		floor = s.plainBackend(k, url)
		fmt.Printf("Levada %.0f writes/s / a plain backend %.0f = %.2f\n", rate, floor, rate/floor)
	}
}

// plainBackend returns the rate of the same transactions without Levada. As many are posted at once as a node would. The process
// is a new one, since Node slows all promises once a mutator has run.
func (s *stack) plainBackend(k *writeKind, url string) float64 {
	const atOnce, offset = 64, 23
	backend := s.backend(url, offset)
	poster := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: atOnce}}
	var saved atomic.Int64
	load := func(lasts time.Duration) float64 {
		saved.Store(0)
		end := time.Now().Add(lasts)
		return parallel(atOnce, func(i int) {
			for ; time.Now().Before(end); saved.Add(1) {
				body := must(json.Marshal(k.args(i%*writers+1, int(saved.Load()))))
				response := must(poster.Post("http://"+addr(offset)+"/floor", "application/json", bytes.NewReader(body)))
				must(io.Copy(io.Discard, response.Body))
				check(response.Body.Close())
			}
		})
	}
	load(4 * time.Second) // so that its code is compiled too
	used, postgres := meter(backend), s.backendsCPU()
	took := load(time.Duration(*seconds) * time.Second)
	fmt.Printf("a plain backend:%s; Postgres used %.0f µs for each write\n", used(), (s.backendsCPU()-postgres)*1e6/float64(saved.Load()))
	return float64(saved.Load()) / took
}

// generate makes the folder an app with a schema.
func (s *stack) generate() {
	if !*mutators && !*fromTS {
		return
	}
	must(os.Stat("packages/server/dist")) // from npm run build
	check(os.Symlink(must(filepath.Abs("node_modules")), s.dir+"/node_modules"))
	check(os.CopyFS(s.dir, must(fs.Sub(writesApp, "writesapp"))))
	check(pinned("", "bin/levada", "generate", "--config", s.dir+"/levada.json", "--upstream", pgURL(0), "--out", s.dir+"/schema.ts").Run())
	check(pinned("", "node_modules/.bin/esbuild", s.dir+"/schema.ts", "--outfile="+s.dir+"/schema.mjs").Run())
}

//go:embed writesapp
var writesApp embed.FS

func (s *stack) backend(url string, offset int) *process {
	p := s.start("backend", *levadaCPUs, "node", s.dir+"/backend.mjs", url, "m"+secret, strconv.Itoa(*basePort+offset), *isolation,
		strconv.FormatBool(*drizzle), strconv.FormatBool(*safe))
	until(func() bool {
		conn, err := net.Dial("tcp", addr(offset))
		return err == nil && conn.Close() == nil
	})
	return p
}

// writeFromTypeScript has one more user drag, and then send a queue.
func (s *stack) writeFromTypeScript(node *process, k *writeKind) {
	user, drags := *writers+1, 60**seconds
	plan := must(json.Marshal(object{
		"url": addr(node.port), "user": user, "token": tokenOf(user), "table": k.table, "id": k.rowOf(user),
		"mutates": *mutators, "drags": drags, "queued": *queued,
	}))
	script := exec.Command("node", s.dir+"/client.mjs", string(plan))
	script.Stdout, script.Stderr = os.Stdout, os.Stderr
	check(script.Run())
	k.made[user] = drags + *queued
}

func (s *stack) pgbench(url string, k *writeKind, connections int) float64 {
	script := fmt.Sprintf("\\set id random(1, %d)\n\\set n random(-1000000000, 0)\n%s;\n", *writers, k.floor)
	check(os.WriteFile(s.dir+"/write.sql", []byte(script), 0o644))
	report := must(pinned(*levadaCPUs, "pgbench", "-n", "-M", "prepared", "-T", "3", "-c", strconv.Itoa(connections), "-f", s.dir+"/write.sql", url).Output())
	return numberAfter(report, "tps")
}

func (s *stack) backendsCPU() (seconds float64) {
	for _, pid := range scalar[[]int](s, "select array_agg(pid) from pg_stat_activity") {
		seconds += cpuOf(pid)
	}
	return seconds
}

// trackCosts returns a function that lists the costliest statements since the call, if -costs is set.
func (s *stack) trackCosts() (list func()) {
	if !*costs {
		return func() {}
	}
	s.sql("create extension if not exists pg_stat_statements; select pg_stat_statements_reset()")
	return func() {
		fmt.Println(scalar[string](s, `select string_agg(format('    %s calls of %s µs: %s', calls, round(mean_exec_time * 1000),
			left(regexp_replace(query, '\s+', ' ', 'g'), 200)), E'\n')
			from (select * from pg_stat_statements order by total_exec_time desc limit 8) s`))
	}
}
