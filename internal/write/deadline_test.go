package write

import (
	"fmt"
	"strings"
	"testing"
)

// The check is slow as a foreign key without an index is. Its sleeps are lower bounds, so a busy machine changes no outcome.
func TestASlowWriteDelaysNoOtherClients(t *testing.T) {
	t.Parallel()
	const insert = `{"insert": "event", "row": {"n": 1}}`
	for _, c := range []struct {
		inserts int
		seconds float64
	}{{1, 0.1}, {5, 0.03}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE FUNCTION slow(int8) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS
				'BEGIN PERFORM pg_sleep(%v); RETURN true; END'; ALTER TABLE event ADD CHECK (slow(n))`, c.seconds))
			f.inOneGroup(f.node(Config{Connections: 1, sharedFor: batchTime}), testSchema,
				`{"insert": "notice", "row": {"id": 2, "author": 1}}`, strings.Repeat(insert+",", c.inserts-1)+insert)
			f.want("SELECT count(*) FROM event", fmt.Sprint(c.inserts))
			if f.value("SELECT bool_or(notice.xmin = event.xmin) FROM notice, event WHERE notice.id = 2") != "false" {
				t.Error("a quick write was committed only after another client's slow one")
			}
		})
	}
}
