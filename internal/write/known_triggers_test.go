//go:build knownbugs

package write

import "testing"

func TestATriggerMayMakeTheKeyBesideARuleInsteadOfInserts(t *testing.T) {
	f := newFixture(t, withoutReturning["rules"], "CREATE SEQUENCE ids START 10", teamBy("NEW.id := nextval('ids');"))
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"team": 1, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestAValueThatDiffersInEachRunIsJudgedThoughATriggerTruncates(t *testing.T) {
	f := newFixture(t, withoutReturning["a truncate"], "CREATE SEQUENCE teams START 10", teamBy("NEW.team := nextval('teams');"),
		"INSERT INTO member SELECT generate_series(10, 99), 1")
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}
