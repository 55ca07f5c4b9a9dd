package pager

import (
	"flag"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

var diskFolder = flag.String("disk", "/var/tmp", "a folder on a real disk, for the benchmark")

// ownCache is the design that lost (journal/1130-a-copy-on-disk.md), at its cheapest: one lock, no pins, and first in, first out.
type ownCache struct {
	mu     sync.Mutex
	file   *os.File
	memory []byte
	slots  map[uint64]uint64
	pages  []uint64
	hand   uint64
}

func (c *ownCache) read(b *testing.B, page uint64) byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot, ok := c.slots[page]
	if !ok {
		slot, c.hand = c.hand, (c.hand+1)%uint64(len(c.pages))
		delete(c.slots, c.pages[slot])
		c.slots[page], c.pages[slot] = slot, page
		if _, err := c.file.ReadAt(c.memory[slot*pageSize:][:pageSize], int64(page*pageSize)); err != nil {
			b.Fatal(err)
		}
	}
	return c.memory[slot*pageSize]
}

func processorTime() float64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPage reads one byte of a random page, with memory for an eighth of the file.
func BenchmarkPage(b *testing.B) {
	const size, budget = 512 << 20, 64 << 20
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	file, err := os.CreateTemp(*diskFolder, "pager")
	must(err)
	defer os.Remove(file.Name())
	_, err = file.Write(make([]byte, size))
	must(err)
	must(file.Sync())
	mapped.Uncache(file, 0, size)

	var f File
	data, err := f.Map(New(budget), file, size)
	must(err)
	defer f.Close()
	own := ownCache{slots: map[uint64]uint64{}, pages: make([]uint64, budget/pageSize)}
	own.memory, err = mapped.Zeroes(budget)
	must(err)
	own.file, err = os.OpenFile(file.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	must(err)

	for design, read := range map[string]func(page uint64) byte{
		"mapped": func(page uint64) byte { f.Need(nil, page*pageSize, page*pageSize+1); return data[page*pageSize] },
		"own":    func(page uint64) byte { return own.read(b, page) },
	} {
		for name, span := range map[string]uint64{"hits": budget / 4, "misses": size} {
			for range 3 * budget / pageSize {
				read(rand.N(span / pageSize))
			}
			b.Run(design+"/"+name, func(b *testing.B) {
				before := processorTime()
				for b.Loop() {
					read(rand.N(span / pageSize))
				}
				b.ReportMetric((processorTime()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
