//go:build knownbugs

package write

import "testing"

const teamByTrigger = `CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.team := 1; RETURN NEW; END';
	CREATE TRIGGER place BEFORE INSERT ON doc FOR EACH ROW EXECUTE FUNCTION place();`

func TestARuleThatReadsATriggersValueIsMetBesideARuleInsteadOfInserts(t *testing.T) {
	f := newFixture(t, teamByTrigger+`CREATE RULE ignore AS ON INSERT TO doc WHERE NEW.id < 0 DO INSTEAD NOTHING`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestARuleThatReadsATriggersValueIsMetThoughATriggerTruncatesItsTable(t *testing.T) {
	f := newFixture(t, teamByTrigger+`
		CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE member; RETURN NULL; END';
		CREATE TRIGGER empty AFTER INSERT ON doc FOR EACH ROW EXECUTE FUNCTION empty()`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestAnExclusionTellsNoStrangerOfAHiddenValueIfATriggerKnowsItsTable(t *testing.T) {
	f := newFixture(t, pagesWith(`IF pg_typeof(NEW) = 'public.page'::regtype THEN NEW.owner := 'you'; END IF;`)+
		"; ALTER TABLE page DROP CONSTRAINT page_name_key, ADD EXCLUDE (name WITH =)")
	if got := f.writePage(f.node(Config{}), `{"insert": "page", "row": {"id": 3, "owner": "me", "name": "taken"}}`); got != "forbidden" {
		t.Errorf("a stranger was told %s", got)
	}
}
