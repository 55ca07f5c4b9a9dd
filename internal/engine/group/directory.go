package group

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Counts is an open-addressing table, in which a key stands once for each of a replica's small sets that has it.
type Counts struct {
	keys  []rows.Key
	used  int32
	large bool // some set is not counted
}

// Directory is what the hub calls it.
type Directory = Counts

const largestListed, columns = 512, 64

func isLarge(set rows.Set) bool { return set.Len() > largestListed }

func (d *Counts) home(key rows.Key) int { return int(uint64(key) * uint64(len(d.keys)) >> 32) }

func (d *Counts) next(i int) int {
	if i++; i == len(d.keys) {
		return 0
	}
	return i
}

func (d *Counts) prefetch(key rows.Key) {
	if len(d.keys) > 0 {
		mapped.Prefetch(&d.keys[d.home(key)], 1)
	}
}

func (d *Counts) find(key rows.Key) int {
	i := d.home(key)
	for d.keys[i] != 0 && d.keys[i] != key {
		i = d.next(i)
	}
	return i
}

func (d *Counts) has(key rows.Key) bool { return len(d.keys) > 0 && d.keys[d.find(key)] == key }

func (d *Counts) add(key rows.Key) {
	i := d.home(key)
	for d.keys[i] != 0 {
		i = d.next(i)
	}
	d.keys[i], d.used = key, d.used+1
}

func (d *Counts) remove(key rows.Key) {
	hole, n := d.find(key), len(d.keys)
	for i := d.next(hole); d.keys[i] != 0; i = d.next(i) {
		if (i-d.home(d.keys[i])+n)%n >= (i-hole+n)%n {
			d.keys[hole], hole = d.keys[i], i
		}
	}
	d.keys[hole], d.used = 0, d.used-1
}

func (d *Counts) fits(more int) bool {
	return 8*(int(d.used)+more) < 7*len(d.keys) && 3*int(d.used)+16 >= len(d.keys)
}

// List counts the rows of some sets.
func (m *Maker) List(d *Counts, sets []rows.Set) {
	*d = Counts{}
	count := 0
	for _, set := range sets {
		if d.large = d.large || isLarge(set); !isLarge(set) {
			count += set.Len()
		}
	}
	d.keys = make([]rows.Key, 8+count*4/3)
	for _, set := range sets {
		if !isLarge(set) {
			for member := range set.All() {
				d.add(member.Key)
			}
		}
	}
	m.count(count/8, 0)
}
