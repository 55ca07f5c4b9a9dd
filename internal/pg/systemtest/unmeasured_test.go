package systemtest

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestASilentStandbyThatTheRoleCannotMeasureLeavesThePrimaryInDoubt(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)", "insert into t values (1)")
	f := harness.Follow(t, url, harness.Tables("t"))
	defer harness.SilenceOneOfAQuorum(t, f, primary, localpg.Options{Settings: map[string]string{"primary_slot_name": ""}})()
	ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
	defer cancel()
	if _, err := epochs.ConfirmPrimary(ctx, f.DB, f.Tail.Epoch().ID); !errors.Is(err, epochs.ErrStandbyAway) || !strings.Contains(err.Error(), "GRANT") {
		t.Fatalf("the primary is believed on the word of one standby: %v", err)
	}
}
