package unsaved

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAFloodIsBoundedAndHidesNoOtherUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log := New(slog.New(slog.NewTextHandler(&out, nil)))
		fail := func(user, mutator string) { log.Add(user, &protocol.Write{Mutator: mutator}, nil, protocol.Forbidden) }
		lines := func() int { return strings.Count(out.String(), "\n") }
		fail("maria", "report")
		for i := range 5000 {
			fail("flood", fmt.Sprint(i, strings.Repeat("\n", 5000)))
		}
		fail("maria", "report")
		latest := log.Latest()
		if last := latest[len(latest)-1]; len(latest) != keptOfUser+1 || last.User != "maria" || last.Count != 2 {
			t.Errorf("it remembers %v", latest)
		}
		counted := 0
		for _, f := range latest {
			counted += f.Count + f.Omitted
		}
		if counted != 5002 {
			t.Errorf("it accounts for %d failures", counted)
		}
		if lines() != ofAUser+2 || out.Len() > 400*lines() || !strings.HasSuffix(out.String(), fmt.Sprintf("unlogged_before=%d\n", 5000-ofAUser)) {
			t.Errorf("it logged:\n%s", &out)
		}
		for i := range 5000 {
			fail(fmt.Sprint(i), "report")
		}
		if lines() != linesPerMinute || len(log.Latest()) != Kept {
			t.Errorf("many users gave %d lines and %d entries", lines(), len(log.Latest()))
		}
		time.Sleep(time.Minute)
		if fail("flood", "report"); lines() != linesPerMinute+1 {
			t.Error("the next minute has no line")
		}
	})
}
