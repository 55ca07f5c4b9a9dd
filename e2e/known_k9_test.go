//go:build knownbugs

package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The rule allows each of these inserts, since the column that it reads has a default that passes.
func TestAnInsertThatLeavesOutWhatItsRuleReadsIsToldOfItsConstraint(t *testing.T) {
	w := start(t, app{
		ddl: "CREATE TABLE post (id int PRIMARY KEY, draft bool NOT NULL DEFAULT true, title text CHECK (title <> ''))",
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true, "write": ["draft", "=", true],
			"insert": {"columns": ["draft", "title"]}, "update": {"columns": ["title"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1, "title": "good"}))
	u.refuse(protocol.Constraint, "", client.Insert("post", client.Values{"id": 2, "title": "", "draft": true}))
	if err := u.write(client.Insert("post", client.Values{"id": 3, "title": ""})).Wait(w.ctx()); codeOf(err) != protocol.Constraint {
		t.Errorf("an allowed insert that breaks a constraint is told %v", err)
	}
}

// Creating an index takes a lock that lets another be created at the same time. Whether they deadlock is a matter of chance.
func TestTwoMigrationsOfOneTableAtOnceKeepTheEpoch(t *testing.T) {
	w := start(t, openTables("CREATE TABLE t (id int PRIMARY KEY, v text)", "t"), devcluster.Options{})
	holder, epoch := w.holdTable(`{"from": "t"}`), w.value(theEpoch)
	var migrations sync.WaitGroup
	for n, migration := range []string{"CREATE INDEX ON t (v)", "CREATE UNIQUE INDEX ON t (v)"} {
		migrations.Go(func() {
			_, err := w.db.Exec(t.Context(), fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK t IN SHARE MODE;
				SELECT pg_sleep(%d); %s; COMMIT`, 1+n, migration))
			t.Logf("%s: %v", migration, err)
		})
	}
	migrations.Wait()
	if holder.commitMark(30*time.Second) == nil || w.value(theEpoch) != epoch {
		t.Error("two migrations at once ended the epoch")
	}
}
