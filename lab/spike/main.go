// Spike tries the flat engine's riskiest choices on the census of a real node.
//
//	spike counts|intern|patches CENSUS_FILE COPIES
//	spike keys ROWS
//	spike compile WORKLOAD_FOLDER
//
// A census is replayed in several copies with different tables, so that it outgrows the processor's caches.
package main

import (
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/lab/spike/census"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	switch os.Args[1] {
	case "keys":
		keysOnly(must(strconv.Atoi(os.Args[2])))
	case "compile":
		compile(os.Args[2])
	default:
		c := new(census.Census)
		must(0, gob.NewDecoder(must(os.Open(os.Args[2]))).Decode(c))
		spikes := map[string]func(*census.Census, int){"counts": counts, "intern": intern, "patches": patches}
		spikes[os.Args[1]](c, must(strconv.Atoi(os.Args[3])))
	}
}

// counts prints what a client has, and what that would take in each layout.
func counts(c *census.Census, _ int) {
	var names []string
	sums := map[string]int{}
	add := func(name string, n int) {
		if _, ok := sums[name]; !ok {
			names = append(names, name)
		}
		sums[name] += n
	}
	add("subscriptions", c.Subscriptions)
	add("slots", c.Uses)
	add("copies of rows today", c.Copies)
	holders, shared := map[int32]int{}, map[int32]bool{}
	var sizes []int
	for _, v := range c.Views {
		add("views", 1)
		add(fmt.Sprint("views of kind ", v.Kind), 1)
		add("views with one subscriber", 1/v.Subscribers)
		add("members", len(v.Rows))
		add("unsent rows", len(v.Unsent))
		add("tuples", v.Tuples)
		add("entries", v.Entries)
		add("windows", v.Windows)
		add("evidence", v.Evidence)
		add("routes", v.Registered)
		add("B frozen today", v.Frozen)
		add("B args", classSize(8+v.Args))
		add("B bodies", classSize(48+8*v.Keys+16*v.Lists+12*v.Windows+5*v.Entries+5*v.Evidence))
		add("B bodies, as varints", classSize(8+v.Args+v.Frozen+8*len(v.Unsent)))
		if v.Frozen == 0 {
			add("B bodies that are too large to freeze", 24*v.Windows+16*v.Entries+8*v.Evidence)
		}
		add("B routes", v.Registered*8*3/2+24)
		if n := len(v.Rows) + v.Tuples; n > 0 {
			add("B sets", classSize(32+9*n))
			sizes = append(sizes, len(v.Rows))
		}
		for _, r := range slices.Concat(v.Rows, v.Unsent) {
			holders[r]++
			shared[r] = shared[r] || v.Subscribers > 1
			add("B rows, a copy in each view", 8+itemSize(c.Rows[r].Cells))
		}
	}
	const slot = 12 // 8 bytes, at a mean load of two thirds
	for r, n := range holders {
		whole, key := classSize(header+itemSize(c.Rows[r].Cells))+slot, classSize(header+4+itemSize(c.Rows[r].Key))+slot
		add("distinct rows", 1)
		add("distinct rows in one view only", 1/n)
		add("B cells", len(c.Rows[r].Cells))
		add("B rows, interned", whole)
		add("B rows, keys only", min(key, whole))
		// A tight row has 4 bytes of holds, its version as a varint, sizes in steps of 4, and a slot at a load of 0.8.
		tight := func(n int) int {
			if n += 4 + 5; n > 256 {
				return classSize(n) + 10
			}
			return (n+3)/4*4 + 10
		}
		full := tight(itemSize(c.Rows[r].Cells))
		add("B rows, tight", full)
		if !shared[r] && n == 1 {
			full = min(full, tight(8+itemSize(c.Rows[r].Key)))
		}
		add("B rows, tight, keys only if one client has the row once", full)
		if shared[r] {
			key = whole
		}
		add("B rows, keys only in unshared views", min(key, whole))
	}
	for _, g := range c.Groups {
		for _, v := range g {
			n := len(c.Views[v].Rows)
			add("rows of a group's slots", n)
			add("slots with rows", min(n, 1))
			if n <= largestCounted {
				add("... in small sets", n)
			}
		}
	}
	slices.Sort(sizes)
	fmt.Println(len(c.Groups), "clients;", c.Plans, "plans; set sizes p50, p99, most:", sizes[len(sizes)/2], sizes[len(sizes)*99/100], sizes[len(sizes)-1])
	for _, name := range names {
		fmt.Printf("%10.1f %s\n", float64(sums[name])/float64(len(c.Groups)), name)
	}
}
