package write

import (
	"testing"
	"time"
)

func TestARowThatFailsADomainsLaterCheckIsUpdated(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN d AS int8; ALTER TABLE doc ALTER team TYPE d; ALTER DOMAIN d ADD CHECK (VALUE > 1) NOT VALID;
		UPDATE doc SET title = 'by the app' WHERE id = 1`)
	f.settle(f.node(Config{}), "a", time.Now(), ops(1, `{"update": "doc", "row": {"id": 1, "title": "new"}}`))
	f.settle(f.node(Config{}), "a", time.Now(), ops(2, `{"delete": "doc", "row": {"id": 1}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
