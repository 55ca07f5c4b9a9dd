//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Both triggers are usual ones. The first turns a second insert of an item into more of it, and the second keeps a closed
// invoice as it is.
var droppingTriggers = app{
	ddl: `
CREATE TABLE item (id int PRIMARY KEY, owner int NOT NULL, quantity int NOT NULL);
INSERT INTO item VALUES (1, 2, 1);
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE item SET quantity = quantity + NEW.quantity WHERE id = NEW.id;
  RETURN CASE WHEN NOT FOUND THEN NEW END; END $$;
CREATE TRIGGER add_up BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION add_up();

CREATE TABLE invoice (id int PRIMARY KEY, closed bool NOT NULL, total int NOT NULL);
INSERT INTO invoice VALUES (1, true, 10);
CREATE FUNCTION keep_closed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN NOT OLD.closed THEN NEW END; END $$;
CREATE TRIGGER keep_closed BEFORE UPDATE ON invoice FOR EACH ROW EXECUTE FUNCTION keep_closed();`,
	config: `{"tables": {"item": {}, "invoice": {}}, "rules": {
		"item": {"read": ["owner", "=", {"auth": "sub"}], "write": ["owner", "=", {"auth": "sub"}]},
		"invoice": {"read": true, "write": true}}}`,
}

func TestARuleJudgesAnInsertThatATriggerDrops(t *testing.T) {
	w := start(t, droppingTriggers, devcluster.Options{})
	stranger := w.connect(1, client.Options{})
	if stranger.write(client.Insert("item", client.Values{"id": 1, "owner": 2, "quantity": 100})).Wait(w.ctx()) == nil {
		t.Fatal("the control: an insert that names another owner was saved")
	}
	err := stranger.write(client.Insert("item", client.Values{"id": 1, "quantity": 100})).Wait(w.ctx())
	stranger.untilVisible()
	if quantity := w.value("SELECT quantity FROM item"); err == nil || quantity != "1" {
		t.Fatalf("a stranger's insert without an owner gave %v, and the owner's quantity went from 1 to %s", err, quantity)
	}
}

func TestAnUpdateDroppedByATriggerIsRejected(t *testing.T) {
	w := start(t, droppingTriggers, devcluster.Options{})
	u := w.connect(1, client.Options{})
	if u.write(client.Update("invoice", client.Values{"id": 1, "total": 99})).Wait(w.ctx()) == nil {
		t.Fatalf("an update to 99 was reported saved, and Postgres has %s", w.value("SELECT total FROM invoice"))
	}
}
