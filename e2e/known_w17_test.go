//go:build knownbugs

package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Owners manage the members, as in docs/permissions.md. A post takes a second to commit.
const ownsTheTeam = `{"exists": {"from": "membership", "on": {"team": "team"},
	"where": {"and": [["person", "=", {"auth": "sub"}], ["role", "=", "owner"]]}}}`

var ownedTeams = app{
	ddl: `
CREATE TABLE membership (team int, person int, role text NOT NULL, PRIMARY KEY (team, person));
INSERT INTO membership SELECT team, person, 'owner' FROM generate_series(0, 199) team, generate_series(1, 2) person;
CREATE TABLE post (id int PRIMARY KEY, team int NOT NULL);
CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(1); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle();`,
	config: `{"tables": {"membership": {}, "post": {}}, "rules": {
		"membership": {"read": true, "write": ` + ownsTheTeam + `, "insert": {"columns": ["role"]}, "update": {"columns": ["role"]}},
		"post": {"read": true, "write": ` + ownsTheTeam + `}}}`,
}

// Whichever of the two commits second was made by somebody who is no longer an owner.
func TestOwnersWhoRemoveEachOtherLeaveOne(t *testing.T) {
	w := start(t, ownedTeams, devcluster.Options{})
	users := []*user{w.connect(1, client.Options{}), w.connect(2, client.Options{})}
	both := 0
	for team := range 200 {
		var writes []*client.Write
		for _, u := range users {
			writes = append(writes, u.write(client.Delete("membership", client.Values{"team": team, "person": 3 - u.person})))
		}
		if a, b := writes[0].Wait(w.ctx()), writes[1].Wait(w.ctx()); a == nil && b == nil {
			both++
		}
	}
	if both > 0 {
		t.Fatalf("in %d of 200 teams both writes were saved, and no owner is left", both)
	}
}

// The revocation may wait for the write, or the write may be rejected.
func TestARevocationStopsAWriteUnderWay(t *testing.T) {
	w := start(t, ownedTeams, devcluster.Options{})
	u := w.connect(1, client.Options{})
	write := u.write(client.Insert("post", client.Values{"id": 1, "team": 1}))
	w.until("the write is under way", func() bool {
		return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
	})
	w.exec("DELETE FROM membership WHERE person = 1")
	posts, revoked := w.value("SELECT count(*) FROM post"), time.Now()
	if write.Wait(w.ctx()) == nil && posts == "0" {
		t.Fatalf("the post was saved %v after its author's membership was gone", time.Since(revoked).Round(time.Millisecond))
	}
}
