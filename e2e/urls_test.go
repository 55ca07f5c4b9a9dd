package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestANodeThatCanNeverConnectExitsAndNamesTheOption(t *testing.T) {
	t.Parallel()
	url, _, _ := strings.Cut(pgtest.Server(t, localpg.Options{}).URL("postgres"), "?")
	config := app{config: `{"tables": {"t": {}}}`}.configText()
	for _, option := range []string{
		"made_up=1", "made-up.x=1", "work_mem=lots", "max_connections=5", "ssl=true", "sslmode=no-verify", "sslmode=perhaps",
		"channel_binding=require", "require_auth=md5",
	} {
		name, _, _ := strings.Cut(option, "=")
		refuses(t, config, []string{"--upstream", url + "?" + option}, name)
		refuses(t, config, []string{"--upstream", url, "--records", url + "?" + option}, name, "record")
	}
}

func TestANodeReadsAndWritesThroughTheURLOfAnotherTool(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	node := w.Nodes[0]
	url := strings.Replace(w.Upstream, "postgres://", "postgresql+psycopg://", 1) + "&schema=public&connection_limit=5&pgbouncer=true"
	node.Args = append(node.Args, "--upstream", ` "`+url+`" `)
	if err := node.Restart(w.ctx()); err != nil {
		t.Fatal(err)
	}
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Update("note", client.Values{"id": 1, "body": "kept"}))
	u.agree(notes, teamNotesSQL, 1)
}
