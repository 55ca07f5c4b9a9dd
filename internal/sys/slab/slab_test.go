package slab

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/sys/invariants"
)

func TestBlocksComeZeroedAndNeverOverlap(t *testing.T) {
	h := New(nil)
	defer h.Close()
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random, live := rand.New(rand.NewPCG(seed, 0)), make([]Block, 3000)
			free := func(i int) {
				if memory := live[i].Bytes(); bytes.Count(memory, []byte{byte(i % 200)}) != len(memory) {
					t.Errorf("a block of %d bytes was overwritten", len(memory))
				}
				h.Free(live[i])
			}
			for range 20_000 {
				i, size := random.IntN(len(live)), random.IntN(4*slabSize>>random.IntN(16))
				free(i)
				live[i] = h.Alloc(size)
				memory := live[i].Bytes()
				if len(memory) < size || bytes.Count(memory, []byte{0}) != len(memory) || size%8 == 0 && size > 8 && startOf(memory)%8 != 0 {
					t.Errorf("a block for %d bytes has %d, or is not zero, or not aligned", size, len(memory))
				}
				copy(memory, bytes.Repeat([]byte{byte(i % 200)}, len(memory)))
			}
			for i := range live {
				free(i)
			}
		})
	}
	if workers.Wait(); h.Usage().Blocks != 0 || h.Usage().Bytes != 0 {
		t.Errorf("%+v is left", h.Usage())
	}
}

func TestASmallBlockWastesLittle(t *testing.T) {
	for size := smallest; size <= slabSize/8; size++ {
		if got := sizes[classOf(size)]; got < size || got-size > max(unit-1, size/8) {
			t.Fatalf("%d bytes take %d", size, got)
		}
	}
}

func TestEmptySlabsServeAnySizeAndCloseFreesTheRest(t *testing.T) {
	total := 8 * mostResting.Value()
	h, before := New("owner"), Taken()
	for _, size := range []int{64, 1024, 3 * slabSize, 2 * mostKept} {
		blocks := make([]Block, total/size)
		for i := range blocks {
			blocks[i] = h.Alloc(size)
		}
		if u := h.Usage(); u.Blocks != len(blocks) || u.Bytes != size*len(blocks) || Taken()-before > int64(total+mostResting.Value()+2*slabSize) {
			t.Errorf("blocks of %d bytes: %+v in %d bytes", size, u, Taken()-before)
		}
		for _, b := range blocks[1:] {
			h.Free(b)
		}
		if blocks[0].Owner() != "owner" {
			t.Errorf("the owner is %v", blocks[0].Owner())
		}
		h.Free(blocks[0])
	}
	h.Alloc(20)
	h.Alloc(2 * slabSize)
	if h.Close(); Taken() != before {
		t.Errorf("%d bytes are left", Taken()-before)
	}
}

func TestFreedLargeBlocksLeaveNoHolesAndAreUsedAgain(t *testing.T) {
	h := New(nil)
	defer h.Close()
	starts := map[uintptr]bool{}
	for i := range 100 {
		b := h.Alloc(5*slabSize - 8*i)
		starts[startOf(b.Bytes())] = true
		h.Free(b)
		b.memory()[0] = 1 // which would fault in a hole
	}
	if len(starts) != 1 {
		t.Errorf("%d mappings were made", len(starts))
	}
}

func TestValuesLieInTheirBlock(t *testing.T) {
	type header struct{ _, b uint32 }
	h := New(nil)
	defer h.Close()
	b := h.Alloc(SizeOf[header](1) + SizeOf[uint64](3))
	At[header](b).b, From[uint64](b, 8)[2] = 7, 9
	if words := Slice[uint32](b); len(words) != 8 || words[1] != 7 || words[6]+words[7] != 9 || len(Slice[uint32](0)) != 0 {
		t.Errorf("the block has %v", words)
	}
}

func TestMistakesPanicUnderInvariants(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only builds with the tag invariants check")
	}
	for want, mistake := range map[string]func(h *Heap, b Block){
		"used after":    func(h *Heap, b Block) { h.Free(b); h.Alloc(16); b.Bytes() },
		"it was freed":  func(h *Heap, b Block) { h.Free(b); h.Free(b) },
		"another heap":  func(_ *Heap, b Block) { New(nil).Free(b) },
		"has a pointer": func(_ *Heap, b Block) { At[struct{ text [1]string }](b) },
		"too small":     func(_ *Heap, b Block) { At[[5]uint32](b) },
		"written to": func(h *Heap, b Block) {
			kept := b.Bytes()
			h.Free(b)
			for kept[15] = 1; ; {
				h.Free(h.Alloc(slabSize))
			}
		},
	} {
		t.Run(want, func(t *testing.T) {
			h := New(nil)
			defer h.Close()
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("the panic is %q", got)
				}
			}()
			mistake(h, h.Alloc(16))
		})
	}
}

func BenchmarkAllocAndFree(b *testing.B) {
	h := New(nil)
	defer h.Close()
	b.RunParallel(func(pb *testing.PB) {
		var live [4096]Block
		for i := 0; pb.Next(); i++ {
			h.Free(live[i%len(live)])
			live[i%len(live)] = h.Alloc(40 + i*7%40)
		}
	})
}

func TestASecondFreePanicsInAnyBuild(t *testing.T) {
	for _, size := range []int{smallest, slabSize, 2 * slabSize, 2 * mostKept} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			h := New(nil)
			defer h.Close()
			b := h.Alloc(size)
			h.Alloc(size)
			if size > slabSize {
				h.Free(b)
			} else {
				h.reuse(b) // as Free does without the tag
			}
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, "after it was freed") {
					t.Errorf("the panic is %q", got)
				}
			}()
			h.Free(b)
		})
	}
}
