package arena

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
)

func TestATableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	var a Arena
	defer a.Close()
	random, table, model := rand.New(rand.NewPCG(1, 2)), Table[uint32, uint32]{}, map[uint32]uint32{}
	for step := range 400_000 {
		key, value := random.Uint32N(3000), 1+random.Uint32N(9)
		if model[key] = value; random.IntN(20) < 1+18*(step/20_000%2) {
			value = 0
			delete(model, key)
		}
		table.Set(&a, key, value)
		if other := random.Uint32N(3000); table.Get(other) != model[other] || table.Len() != len(model) {
			t.Fatalf("step %d: key %d has %d, not %d", step, other, table.Get(other), model[other])
		}
	}
	if !maps.Equal(maps.Collect(table.All()), model) {
		t.Error("the contents differ")
	}
	if table.Clear(&a); a.Used() != 0 {
		t.Errorf("%d bytes are left", a.Used())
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
