//go:build knownbugs

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Person 1 has 40 costly searches open. Person 5 has only the notes of the team. One write of
// person 1 sets all the searches to work, and also changes the team's notes.
func TestASharedViewIsNotStalledByItsCostliestUser(t *testing.T) {
	for name, shares := range map[string]bool{"control: person 1 does not share the list": false, "person 1 shares the list": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, bank, devcluster.Options{})
			costly, writer := w.connect(1, client.Options{}), w.connect(1, client.Options{})
			if shares {
				costly.complete(teamNotes, costly.team())
			}
			for search := range 40 {
				var tests []string
				for i := range 20 {
					tests = append(tests, fmt.Sprintf(`["body", "ilike", "%%%s_b%d%%"]`, strings.Repeat("a_", 120), 100*search+i))
				}
				costly.complete(`{"from": "note", "where": {"and": [["id", "=", 1], {"or": [`+strings.Join(tests, ", ")+`]}]}}`, nil)
			}
			time.Sleep(13 * time.Second) // until person 1 has no debt
			honest := w.connect(5, client.Options{})
			notes := honest.complete(teamNotes, honest.team())
			time.Sleep(2 * time.Second)

			writer.write(client.Update("note", client.Values{"id": 1, "body": strings.Repeat("a", 900_000)}),
				client.Update("note", client.Values{"id": 5, "body": "changed"}))
			w.until("it has committed", func() bool { return w.value("SELECT body FROM note WHERE id = 5") == "changed" })
			began := time.Now()
			honest.await("it has the change, or has lost its query", func(s *client.Snapshot) bool {
				r := s.Results[notes.ID()]
				return r.State != client.Complete || strings.Contains(show(r), "changed")
			})
			took := time.Since(began)
			t.Logf("person 5 waited for %v, and its query is %v", took.Round(time.Millisecond), notes.Result().State)
			if took > 5*time.Second {
				t.Error("a user with one cheap query was held up by another user's costly ones")
			}
		})
	}
}
