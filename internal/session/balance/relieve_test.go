package balance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// relieve has other nodes take so many of 8,000 clients in each step, from a line that each joins after a dial of 100 ms.
// It returns how many were asked within some time, and the longest line.
func relieve(t *testing.T, perStep int, within time.Duration) (asked, longest int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		var gone, wasAsked [8000]bool
		var line []int
		var joins []time.Time
		list := func(into []int) []int {
			for i := 0; i < perStep && len(line) > 0 && time.Since(joins[0]) >= 0; i++ {
				gone[line[0]], line, joins = true, line[1:], joins[1:]
			}
			for client := range gone {
				if !gone[client] {
					into = append(into, client)
				}
			}
			return into
		}
		Relieve(ctx, list, func(client int) {
			if !wasAsked[client] {
				wasAsked[client], line, joins = true, append(line, client), append(joins, time.Now().Add(100*time.Millisecond))
				asked, longest = asked+1, max(longest, len(line))
			}
		})
	})
	return asked, longest
}

func TestABusyNodeAsksItsClientsOnlyAsFastAsOthersTakeThem(t *testing.T) {
	if asked, _ := relieve(t, 8000, 5*time.Second-briefPatience); asked != 8000 {
		t.Errorf("beside nodes with time to spare, it had asked %d in time", asked)
	}
	if _, longest := relieve(t, 1, 2*time.Second); longest > 150 {
		t.Errorf("at nodes that take 50 a second, %d were in line", longest)
	}
	if asked, _ := relieve(t, 0, time.Minute); asked != firstMoves {
		t.Errorf("it asked %d, though none could leave", asked)
	}
}
