//go:build linux

// Command ceilings measures where Levada stops scaling, beside what Postgres alone does with the same work.
// See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

const secret = "5f1c9be07a4d43e2a86b10c7d9e3f5247b8a6c0d1e2f39485a6b7c8d9e0f1a2b" // for loopback only

var (
	basePort   = flag.Int("port", 25000, "the first of 50 loopback ports")
	pgCPUs     = flag.String("pg-cpus", "", "CPUs for Postgres, as for taskset")
	levadaCPUs = flag.String("levada-cpus", "", "CPUs for Levada's processes")
	profiles   = flag.String("profiles", "", "a folder for CPU profiles and logs")
	rowCount   = flag.Int("rows", 2_000_000, "rows in the table")
	shapeName  = flag.String("shape", "narrow", "narrow, roomy, wide or uuid")
	seconds    = flag.Int("seconds", 10, "the length of one step")
	ctx        = context.Background()
)

var measures = map[string]func(*stack){
	"bulk": bulk, "cold": cold, "paged": paged, "rate": changeRate, "setbacks": setbacks, "tables": manyTables, "writes": writes,
	"http": overHTTP,
}

type object = map[string]any

func main() {
	if len(os.Args) < 2 || measures[os.Args[1]] == nil {
		fmt.Println("name a measure:", slices.Sorted(maps.Keys(measures)))
		os.Exit(2)
	}
	check(flag.CommandLine.Parse(os.Args[2:]))
	s := &stack{dir: must(os.MkdirTemp("", "ceilings"))}
	s.config = object{"auth": object{"secret": secret}, "tables": object{}, "rules": object{}, "queries": object{}}
	defer s.close()
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, syscall.SIGINT, syscall.SIGTERM)
	go func() { <-interrupted; s.close(); os.Exit(1) }()
	check(os.Chmod(s.dir, 0o755))
	s.start("postgres", *pgCPUs, "bin/levada-lab", "postgres", "--dir", s.dir+"/pg", "--port", strconv.Itoa(*basePort),
		"--set", "shared_buffers=4GB", "--set", "wal_level=logical", "--set", "max_wal_size=3GB",
		"--set", "shared_preload_libraries=pg_stat_statements")
	until(func() bool { return strings.Contains(string(must(os.ReadFile(s.dir+"/postgres.log"))), "ready") })
	s.db = connect()
	measures[os.Args[1]](s)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T { check(err); return value }
