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

const isMyAccount = `["id", "=", {"auth": "sub"}]`

// Each account has the short rule "write: it is mine". Suspended accounts may not read the reports. Only the app's own
// backend looks at is_admin.
var suspendableAccounts = app{
	ddl: `
CREATE TABLE account (id int PRIMARY KEY, name text, is_admin bool NOT NULL DEFAULT false, suspended bool NOT NULL DEFAULT false);
CREATE TABLE report (id int PRIMARY KEY, body text);
INSERT INTO account VALUES (1, 'mallory', false, true);
INSERT INTO report VALUES (1, 'for accounts in good standing');`,
	config: `{
"tables": {"account": {}, "report": {}},
"rules": {
  "account": {"read": ` + isMyAccount + `, "write": ` + isMyAccount + `},
  "report": {"read": {"exists": {"from": "account", "where": {"and": [` + isMyAccount + `, ["suspended", "=", false]]}}}}},
"queries": {"reports": {"from": "report"}}}`,
}

// startIfRulesAreTaken returns nil if a node will not start with these rules, and names them. That is a good answer too.
func startIfRulesAreTaken(t *testing.T) *world {
	trial, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: clustertest.Binary(t), Config: suspendableAccounts.configText(),
		Prepare: func(ctx context.Context, url string) error {
			conn, err := pgx.Connect(ctx, url)
			if err == nil {
				defer conn.Close(ctx)
				_, err = conn.Exec(ctx, suspendableAccounts.ddl)
			}
			return err
		},
	})
	if err == nil {
		_ = trial.Stop()
	} else if strings.Contains(err.Error(), "rules.account") {
		t.Log(err)
		return nil
	}
	return start(t, suspendableAccounts, devcluster.Options{})
}

// Promise 72: a client changes no column that a rule depends on, unless the configuration lists it.
func TestTheShortWriteRuleLiftsNoSuspension(t *testing.T) {
	w := startIfRulesAreTaken(t)
	if w == nil {
		return
	}
	u := w.connect(1, client.Options{})
	reports := u.complete(`{"from": "report"}`, nil)
	if err := u.write(client.Update("account", client.Values{"id": 1, "suspended": false})).Wait(w.ctx()); err == nil || len(reports.Result().Rows) > 0 {
		t.Fatal("the control failed: a plain update lifted the suspension")
	}
	err := u.write(client.Delete("account", client.Values{"id": 1}), client.Insert("account", client.Values{"id": 1, "name": "mallory"})).Wait(w.ctx())
	u.untilVisible()
	if w.value("SELECT suspended FROM account WHERE id = 1") == "false" {
		t.Errorf("one write (outcome: %v) set the user's own suspended to false, and it now reads %s", err, show(reports.Result()))
	}
}

// Invariant 10: the defaults are safe, and what a user may do is what the app declared.
func TestTheShortWriteRuleMakesNoAdmin(t *testing.T) {
	w := startIfRulesAreTaken(t)
	if w == nil {
		return
	}
	u := w.connect(1, client.Options{})
	_ = u.write(client.Update("account", client.Values{"id": 1, "is_admin": true})).Wait(w.ctx())
	u.untilVisible()
	if w.value("SELECT is_admin FROM account WHERE id = 1") == "true" {
		t.Error("the user set its own is_admin")
	}
}
