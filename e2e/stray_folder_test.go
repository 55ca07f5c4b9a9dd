package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// startUnready starts a node whose folder knows later rules than its database, and checks that it says so and serves nobody.
func (w *world) startUnready(node *devcluster.Process) {
	w.Helper()
	const refusal = "knows later tables or rules"
	before := strings.Count(node.Output(), refusal)
	w.must(node.Start())
	w.until("the node says why it waits", func() bool { return strings.Count(node.Output(), refusal) > before })
	ctx, cancel := context.WithTimeout(w.ctx(), time.Second)
	defer cancel()
	if node.WaitReady(ctx) == nil {
		w.Fatal("the node is ready under the earlier rules")
	}
}

func TestGoingBackToTheOriginalsURLDoesNotBringBackItsRules(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"apply", "resume"} {
		t.Run(command, func(t *testing.T) {
			w, original := startWithStaging(t)
			node := w.Nodes[0]
			w.must(node.Stop())
			w.writeFile(bank)
			node.Args = append(node.Args, "--upstream", original)
			w.startUnready(node)
			w.must(node.Stop()) // a restart does not make it forget
			w.startUnready(node)

			w.writeFile(tightBank)
			w.levada(command, "--upstream", original).want(0)
			w.must(node.WaitReady(w.ctx()))
			u := w.connect(1, client.Options{})
			u.agree(u.open(teamNotes, u.team()), tightNotes)
		})
	}
}
