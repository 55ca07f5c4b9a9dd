// Command storebench measures a node's copy by itself, on rows and writes shaped like Tallyboard's.
//
//	storebench -dir DIR [-scale 1] STEP...
//
// The steps run in order, and each prints one line:
//
//	load        make the copy
//	read        time cold reads, and the boards of busy projects
//	uncached    time cold reads, each with none of the copy in the page cache (Linux only)
//	write       apply changes at -rate for -seconds
//	age         apply -changes as fast as the copy takes them
//	checkpoint  write a checkpoint, and restore it in a second folder
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/store"
)

var (
	dir     = flag.String("dir", "", "the copy's folder")
	scale   = flag.Float64("scale", 1, "1 is 50 million rows")
	seconds = flag.Float64("seconds", 10, "length of a read or write step")
	rate    = flag.Float64("rate", 5000, "row changes a second in a write step")
	changes = flag.Int("changes", 18_000_000, "row changes in an age step")
	profile = flag.String("profile", "", "write a CPU profile of the steps to this file")
)

func main() {
	flag.Parse()
	began := start()
	s, err := store.Open(*dir)
	check(err)
	fmt.Printf("open: %v, %v\n", s.State(), began)
	if *profile != "" {
		f, err := os.Create(*profile)
		check(err)
		check(pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	steps := map[string]func(*store.Store) string{
		"load": load, "read": read, "uncached": uncached, "checkpoint": checkpoint,
		"write": func(s *store.Store) string { return write(s, int(*rate**seconds), *rate) },
		"age":   func(s *store.Store) string { return write(s, *changes, 0) },
	}
	for _, name := range flag.Args() {
		if steps[name] == nil {
			log.Fatalf("there is no step %q", name)
		}
		fmt.Printf("%s: %s; %s\n", name, steps[name](s), footprint())
	}
	check(s.Close())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func checkpoint(s *store.Store) string {
	other, err := store.Open(*dir + ".restored")
	check(err)
	defer os.RemoveAll(*dir + ".restored")
	began := start()
	r, w := io.Pipe()
	go func() { w.CloseWithError(s.Checkpoint(context.Background(), w)) }()
	check(other.Restore(r, func(store.Origin, uint64) error { return nil }))
	defer other.Close()
	return began.String()
}

// stopwatch counts the whole process's CPU time, so background work and the collector are in it.
type stopwatch struct {
	wall time.Time
	cpu  time.Duration
}

func start() stopwatch { return stopwatch{time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)} }

func (w stopwatch) spent() time.Duration { return start().cpu - w.cpu }

func (w stopwatch) String() string {
	return fmt.Sprintf("%.1f s, CPU %.1f s", time.Since(w.wall).Seconds(), w.spent().Seconds())
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(clock, &t))
	return time.Duration(t.Nano())
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

func tail(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) float64 { return micros(times[(len(times)-1)*percent/100]) }
	return fmt.Sprintf("p50 %.0f p99 %.0f max %.0f µs", at(50), at(99), at(100))
}

func footprint() string {
	var size int64
	check(filepath.WalkDir(*dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil { // merging may have removed it
			size += info.Size()
		}
		return nil
	}))
	status, _ := os.ReadFile("/proc/self/status") // only Linux has it
	memory := regexp.MustCompile(`\d+`).Find(regexp.MustCompile(`RssAnon:.*`).Find(status))
	return fmt.Sprintf("disk %.2f GB, memory outside the page cache %s kB", float64(size)/1e9, memory)
}
