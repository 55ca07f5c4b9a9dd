package group

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Counts says how many of a replica's small sets have each key, in one read of memory. Searching them takes a read or
// two for each set. Large sets are left out, so that a client's memory does not grow with a long list that it shares.
//
// It is an open-addressing hash table. The zero Counts is that of an empty replica.
type Counts struct {
	tallies []tally
	used    int
}

// tally has its key in bytes, so as to need no padding. It is free if its count is 0.
type tally struct {
	keyBytes [4]byte
	count    uint8
}

func (t *tally) key() rows.Key { return rows.Key(binary.LittleEndian.Uint32(t.keyBytes[:])) }

const largestCounted = 512

// isCounted leaves out the places beyond what a tally can count.
func isCounted(place int, set rows.Set) bool {
	return set.Len() <= largestCounted && place < math.MaxUint8
}

// home scrambles the key, since a set yields its keys in order and would otherwise fill one stretch after another.
func (c *Counts) home(key rows.Key) int {
	return int(uint64(key*0x9e3779b1) * uint64(len(c.tallies)) >> 32)
}

func (c *Counts) next(i int) int {
	if i++; i == len(c.tallies) {
		return 0
	}
	return i
}

// find returns the place of a key's tally, or else the free place for it.
func (c *Counts) find(key rows.Key) int {
	i := c.home(key)
	for c.tallies[i].count != 0 && c.tallies[i].key() != key {
		i = c.next(i)
	}
	return i
}

func (c *Counts) prefetch(key rows.Key) {
	if c.used > 0 {
		mapped.Prefetch(&c.tallies[c.home(key)], 2)
	}
}

// of returns how many of the small sets have a key.
func (c *Counts) of(key rows.Key) int {
	if c.used == 0 {
		return 0
	}
	return int(c.tallies[c.find(key)].count)
}

// A table is made with usualLoad of every hundred places in use, and made again when that is outside the other two.
const leastLoad, usualLoad, mostLoad, fewestTallies = 60, 78, 88, 16

// add counts each of some keys once more.
func (c *Counts) add(keys []rows.Key) {
	for i, key := range keys {
		if 100*(c.used+1) > mostLoad*len(c.tallies) {
			c.resize(c.used + len(keys) - i)
		}
		t := &c.tallies[c.find(key)]
		if t.count == 0 {
			c.used++
		}
		binary.LittleEndian.PutUint32(t.keyBytes[:], uint32(key))
		t.count++
	}
}

// trim gives up room that is no longer needed.
func (c *Counts) trim() {
	if len(c.tallies) > 2*fewestTallies && 100*c.used < leastLoad*len(c.tallies) {
		c.resize(c.used)
	}
}

func (c *Counts) remove(key rows.Key) {
	hole := c.find(key)
	if c.tallies[hole].count--; c.tallies[hole].count > 0 {
		return
	}
	c.used--
	for i := c.next(hole); c.tallies[i].count != 0; i = c.next(i) {
		if uint(i-c.home(c.tallies[i].key())) >= uint(i-hole) { // the distances wrap around together
			c.tallies[hole], c.tallies[i], hole = c.tallies[i], tally{}, i
		}
	}
}

func (c *Counts) resize(keys int) {
	old := c.tallies
	size := max(100*keys/usualLoad, fewestTallies)
	c.tallies = slices.Grow([]tally(nil), size)
	c.tallies = c.tallies[:min(cap(c.tallies), size+size/8)] // Go rounds the size up anyway
	for _, t := range old {
		if t.count != 0 {
			c.tallies[c.find(t.key())] = t
		}
	}
}

// AreOf reports whether these are the counts of a replica. It is slow, and meant for checks.
func (c *Counts) AreOf(sets []rows.Set) bool {
	want := map[rows.Key]int{}
	for place, set := range sets {
		if isCounted(place, set) {
			for member := range set.All() {
				want[member.Key]++
			}
		}
	}
	for key, count := range want {
		if c.of(key) != count {
			return false
		}
	}
	return c.used == len(want)
}
