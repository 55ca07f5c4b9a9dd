//go:build knownbugs

package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAMutatorCannotLeaveATeamThatHasBeenBannedMeanwhile(t *testing.T) {
	const banOfTeam = `{"exists": {"from": "member", "on": {"team": "author"}, "where": ["person", "=", {"auth": "sub"}]}}`
	f := newFixture(t)
	backend := pgtest.Connect(t, f.url)
	if _, err := backend.Exec(t.Context(), claimUnless(t, f, banOfTeam, "REPEATABLE READ", "a")); err != nil {
		t.Fatal(err)
	}
	f.exec("INSERT INTO notice (id, author) SELECT team, team FROM member WHERE person = 1")
	if _, err := backend.Exec(t.Context(), "DELETE FROM member WHERE person = 1; COMMIT"); err == nil {
		t.Error("a mutator has committed after the ban")
	}
}
