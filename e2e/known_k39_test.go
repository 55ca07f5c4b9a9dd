//go:build knownbugs

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/pg"
)

func TestARoleWithoutRightsCannotHoldUpARelease(t *testing.T) {
	a := openTables("CREATE TABLE todo (id int PRIMARY KEY)", "todo")
	w := start(t, a, devcluster.Options{})
	const held = 30 * time.Second
	w.exec(fmt.Sprintf("CREATE ROLE bystander; SET ROLE bystander; SELECT pg_advisory_lock(%d); RESET ROLE", pg.InstallLock))
	lifted := make(chan struct{})
	lift := time.AfterFunc(held, func() {
		defer close(lifted)
		w.exec("SELECT pg_advisory_unlock_all()")
	})
	if outcome := w.release(a.with("queries", `{"todos": {"from": "todo"}}`), "--withdraw-all"); !lift.Stop() {
		<-lifted
		t.Error("the release waited for a stranger's advisory lock")
	} else if outcome.status != 0 {
		t.Errorf("the release waited for a stranger's advisory lock, and gave up: %+v", outcome)
	}
}
