package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// Version 26 sorted text of ICU's en-US with no text_order.
func TestAnUpgradeKeepsTextSorted(t *testing.T) {
	t.Parallel()
	w := start(t, bands.inPostgresOrder(), devcluster.Options{})
	w.Nodes[0].Interrupt()
	w.exec("UPDATE levada.meta SET version = 26")
	w.exec(`UPDATE levada.revision SET state = replace(state, '"Provider":"i"', '"Provider":"i","QuotesApart":true')`)
	epoch := w.value("SELECT id FROM levada.epoch")
	w.must(w.Nodes[0].Start())
	w.must(w.Nodes[0].WaitReady(w.ctx()))
	w.settled()
	u := w.connect(1, client.Options{})
	u.agree(u.open(`{"from": "band", "order": [["english", "asc"]]}`, nil), "SELECT * FROM band ORDER BY english")
	if w.value("SELECT id FROM levada.epoch") == epoch {
		t.Error("the epoch whose curly quotes had another place goes on")
	}
}

func TestAFileThatChoosesNoOrderKeepsTheOneOfTheUpgrade(t *testing.T) {
	t.Parallel()
	w := start(t, bands.inPostgresOrder(), devcluster.Options{})
	w.exec("UPDATE levada.meta SET version = 26")
	s := w.shell("LEVADA_UPSTREAM=" + w.Upstream)
	var config map[string]any
	w.must(json.Unmarshal(bands.configText(), &config))
	apply := func() {
		text, _ := json.Marshal(config)
		w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), text, 0o600))
		s.run("levada apply --withdraw-all").want(0)
		w.settled()
	}
	const sorted = `{"from": "band", "order": [["english", "asc"]]}`
	delete(config, "text_order")
	config["queries"] = map[string]json.RawMessage{"sorted": []byte(sorted)}
	apply() // which upgrades
	delete(config, "queries")
	apply()
	u := w.connect(1, client.Options{})
	u.agree(u.open(sorted, nil), "SELECT * FROM band ORDER BY english")

	config["text_order"] = "postgres"
	apply()
	u = w.connect(2, client.Options{})
	u.refused(u.open(sorted, nil), protocol.BadQuery, "text_order")
}
