//go:build knownbugs

package e2e

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/devcluster/clustertest"
)

// Each profile has the short rule "write: it is mine". Only the app's own backend looks at credits.
var profilesWithCredits = app{
	ddl: `
CREATE TABLE profile (id int PRIMARY KEY, name text, credits int NOT NULL DEFAULT 0);
INSERT INTO profile VALUES (1, 'mallory');`,
	config: `{
"tables": {"profile": {}},
"rules": {"profile": {"read": ["id", "=", {"auth": "sub"}], "write": ["id", "=", {"auth": "sub"}]}}}`,
}

// startIfRulesAreTaken returns nil if a node will not start with these rules, and names them. That is a good answer too.
func startIfRulesAreTaken(t *testing.T) *world {
	trial, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: clustertest.Binary(t), Config: profilesWithCredits.configText(),
		Prepare: func(ctx context.Context, url string) error {
			conn, err := pgx.Connect(ctx, url)
			if err == nil {
				defer conn.Close(ctx)
				_, err = conn.Exec(ctx, profilesWithCredits.ddl)
			}
			return err
		},
	})
	if err == nil {
		_ = trial.Stop()
	} else if strings.Contains(err.Error(), "rules.profile") {
		t.Log(err)
		return nil
	}
	return start(t, profilesWithCredits, devcluster.Options{})
}

// The defaults are safe, and what a user may do is what the app declared.
func TestAClientSetsOnlyColumnsThatARuleNames(t *testing.T) {
	w := startIfRulesAreTaken(t)
	if w == nil {
		return
	}
	u := w.connect(1, client.Options{})
	_ = u.write(client.Update("profile", client.Values{"id": 1, "credits": 1_000_000})).Wait(w.ctx())
	u.untilVisible()
	if w.value("SELECT credits FROM profile") != "0" {
		t.Error("the user set its own credits")
	}
}
