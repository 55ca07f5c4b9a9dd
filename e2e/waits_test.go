package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The deadline is a nanosecond, so the query waits too long however fast the machine is. Which cause a wait is given
// depends on time, and is tested under a simulated clock in internal/engine/groups.
func TestAnOperatorFindsOutWhyAUserWaited(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("budget", `{"wait_s": 0.000000001}`), devcluster.Options{})
	node := w.Nodes[0]
	explain := func(args ...string) outcome {
		return w.levada(append([]string{"explain", "--admin", node.Admin}, args...)...)
	}
	explain().want(0, "No user has had to wait")

	u := w.connect(917, client.Options{NoRetry: true})
	if _, err := u.open(teamNotes, u.team()).Complete(w.ctx()); codeOf(err) != protocol.Overloaded {
		t.Fatalf("the query ended with %v", err)
	}
	explain("--user", "917").want(0, `User "917" on`, "clients 1", "ago, it waited", "refused as overloaded")
	explain("--user", "5").want(0, `User "5" is not connected`, "remembers no wait")
	u.Close()
	w.until("the user has left", func() bool { return w.stat("groups") == 0 })
	explain().want(0, `User "917" is not connected`, "refused as overloaded")

	page, _ := w.get(node.Admin, "/recent")
	outcome{T: t, text: page}.want(0, `"user":"917"`, `"refused":true`)
	_, withoutToken, _ := strings.Cut(node.Admin, "@")
	if text, status := w.get(withoutToken, "/waits?user=917"); status != http.StatusUnauthorized {
		t.Errorf("without the token, the answer is %d: %s", status, text)
	}
	metrics, _ := w.get(withoutToken, "/metrics")
	if !regexp.MustCompile(`\nlevada_long_waits_total{cause="\w+"} [1-9]`).MatchString(metrics) || strings.Contains(metrics, `"917"`) {
		t.Errorf("the metrics must count the wait, and name no user:\n%s", metrics)
	}
}

func TestAnOperatorSeesTheIndexesThatANodeHasBuilt(t *testing.T) {
	t.Parallel()
	large := bank
	large.ddl += "INSERT INTO note SELECT n, 1, 'note ' || n FROM generate_series(1000, 40000) n;"
	w := start(t, large, devcluster.Options{})
	node, u := w.Nodes[0], w.connect(1, client.Options{})
	firstByBody := func(limit int) string {
		return fmt.Sprintf(`{"from": "note", "where": ["team", "=", 1], "order": [["body", "asc"]], "limit": %d}`, limit)
	}
	for limit := range 5 {
		u.complete(firstByBody(limit+1), nil)
	}
	w.untilStatus(node, "note (team, body", " ready ").want(0, "BUILT IN", "iB")
	w.levada("explain", "--admin", node.Admin, firstByBody(1)).
		want(0, "This node has built the index note (team, body", "No index is missing")
	if other := w.levada("explain", "--admin", node.Admin, myTally); strings.Contains(other.text, "note (") {
		t.Errorf("a query of another table is shown that index:\n%s", other.text)
	}
}
