//go:build knownbugs

package write

import "testing"

func TestARuleThatReadsADefaultIsMetBesideARuleInsteadOfInserts(t *testing.T) {
	f := newFixture(t, `ALTER TABLE notice ALTER author SET DEFAULT 1;
		CREATE RULE ignore AS ON INSERT TO notice WHERE NEW.id < 0 DO INSTEAD NOTHING`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "notice", "row": {"id": 3}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestARuleThatReadsADefaultIsMetThoughATriggerTruncatesItsTable(t *testing.T) {
	f := newFixture(t, `ALTER TABLE doc ALTER team SET DEFAULT 1;
		CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE member; RETURN NULL; END';
		CREATE TRIGGER empty AFTER INSERT ON doc FOR EACH ROW EXECUTE FUNCTION empty()`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}
