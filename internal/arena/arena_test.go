package arena

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCountsAgreeWithAMapAsTheyGrowAndShrink(t *testing.T) {
	var a Arena
	defer a.Close()
	random, counts, model := rand.New(rand.NewPCG(1, 2)), Counts[uint32]{}, map[uint32]uint32{}
	for step := range 400_000 {
		key, count := 1+random.Uint32N(3000), 1+random.Uint32N(300)
		model[key] = count
		if random.IntN(20) < 1+18*(step/20_000%2) {
			count = 0
			delete(model, key)
		}
		_, at := counts.Find(key)
		counts.Set(&a, at, key, count)
		other := 1 + random.Uint32N(3000)
		if got, _ := counts.Find(other); got != model[other] || counts.Len() != len(model) {
			t.Fatalf("step %d: key %d has %d, not %d", step, other, got, model[other])
		}
	}
	if !maps.Equal(maps.Collect(counts.All()), model) {
		t.Error("the contents differ")
	}
	counts.Clear(&a)
	if a.Used() != 0 {
		t.Errorf("%d bytes are left", a.Used())
	}
}

func TestAnIndexKeepsEveryValueOfAHash(t *testing.T) {
	var a Arena
	defer a.Close()
	random, index, model := rand.New(rand.NewPCG(5, 6)), new(Index[uint32]), map[uint32][]uint32{}
	anyHash := func() uint32 { return random.Uint32N(1000) * uint32(len(index.parts)) } // all of one part
	for step := range 200_000 {
		hash, old, value := anyHash(), uint32(0), uint32(step+1)
		if values := model[hash]; len(values) > 0 && random.IntN(20) < 6+13*(step/20_000%2) {
			old, model[hash] = values[0], values[1:]
			value *= uint32(random.IntN(4) / 3)
		}
		index.Replace(&a, hash, old, value)
		if value != 0 {
			model[hash] = append(model[hash], value)
		}
		if other := anyHash(); !slices.Equal(slices.Sorted(index.All(other)), model[other]) {
			t.Fatalf("step %d: hash %d has %v, not %v", step, other, slices.Sorted(index.All(other)), model[other])
		}
	}
}

func TestBlocksNeverOverlapAndAreAllGivenBack(t *testing.T) {
	var a Arena
	defer a.Close()
	type odd [20]byte
	random, held := rand.New(rand.NewPCG(3, 4)), make([][]odd, 100)
	for range 5000 {
		i := random.IntN(len(held))
		mark := odd(bytes.Repeat([]byte{byte(i + 1)}, len(odd{})))
		for _, v := range held[i] {
			if v != mark {
				t.Fatal("a block was overwritten")
			}
		}
		Release(&a, held[i])
		for held[i] = Make[odd](&a, 1+random.IntN(1<<random.IntN(17))); len(held[i]) < cap(held[i]); {
			held[i] = append(held[i], mark)
		}
	}
	for _, s := range held {
		Release(&a, s)
	}
	if a.Used() != 0 {
		t.Errorf("%d bytes are left", a.Used())
	}
}

func TestOneSizeAfterAnotherDoesNotMakeTheArenaGrow(t *testing.T) {
	const held = 4 << 20
	var a Arena
	defer a.Close()
	for size := 16; size < held; size += size/16 + Unit {
		var blocks []Block
		for range held / size {
			blocks = append(blocks, a.Allocate(size))
		}
		a.Allocate(24) // somebody else's, which stays
		for _, b := range blocks {
			a.Free(b, size)
		}
	}
	if reached := len(a.taken) * chunkBytes; reached > 5*held {
		t.Errorf("holding %d bytes at a time took %d", held, reached)
	}
}
