//go:build knownbugs

package write

import "testing"

func TestASlowWriteDelaysNoOtherClients(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION slow(int8) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.1); RETURN true; END';
		ALTER TABLE event ADD CHECK (slow(n))`) // as a foreign key without an index is
	f.inOneGroup(f.node(Config{Connections: 1}), testSchema,
		`{"insert": "notice", "row": {"id": 2, "author": 1}}`, `{"insert": "event", "row": {"n": 1}}`)
	if f.value("SELECT notice.xmin = event.xmin FROM notice, event WHERE notice.id = 2") == "true" {
		t.Error("a quick write was committed only after another client's slow one")
	}
}
