package tally

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAKeySetIsExactAndStaysSmall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	set, model := new(Keys), map[string]bool{}
	// The keys are drawn from a window that moves on, and all that it leaves behind are removed, as in a queue.
	const window = 50
	for step := range 100_000 {
		first := step / 5
		for _, id := range []int{first + random.IntN(window), first - 1} {
			key := fmt.Sprintf("%06d%s", id, "xx"[:(id+3)%3])
			if set.Has([]byte(key)) != model[key] {
				t.Fatalf("at step %d, the set is wrong about %s", step, key)
			} else if model[key] {
				set.remove([]byte(key))
				delete(model, key)
			} else if id >= first {
				set.add([]byte(key))
				model[key] = true
			}
		}
		if set.count != len(model) || set.size() > 100*window {
			t.Fatalf("at step %d, %d keys count as %d, and take %d bytes", step, len(model), set.count, set.size())
		}
	}
}
