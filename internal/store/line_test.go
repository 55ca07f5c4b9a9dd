package store

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestACopyKeepsTheLineOfItsLastWholeCommit(t *testing.T) {
	s, dir := openLoaded(t, newWorld(1), testTuning(), 10)
	want := func(s *Store, when, line string) {
		t.Helper()
		if s.Line() != line {
			t.Errorf("%s the line is %q, and not %q", when, s.Line(), line)
		}
	}
	want(s, "after a load", "")
	applyAll(t, s, []row.Transaction{{Version: s.Version() + 1, Line: "g.1.a"}, {Version: s.Version() + 2, Line: "g.1.b"}}, func(Tick) {})
	must(t, s.Sync())
	applyAll(t, s, []row.Transaction{{Version: s.Version() + 1, Line: "g.1.c", More: true}}, func(Tick) {})
	want(s, "inside a transaction", "g.1.b")
	must(t, s.Rollback())
	want(s, "after a rollback", "g.1.b")

	joiner := reopened(t, t.TempDir())
	must(t, joiner.Fetch(connectTo(t, s, func([]byte) {}), nil, acceptAny))
	want(joiner, "after a fetch", "g.1.b")
	must(t, joiner.Fork(joiner.Origin(), 1))
	want(joiner, "in a draft", "")

	must(t, s.Close())
	want(reopened(t, dir), "after a restart", "g.1.b")
}
