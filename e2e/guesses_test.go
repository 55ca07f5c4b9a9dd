package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"reflect"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestTheSameColumnsOfAGuessedRowMustAgreeAsInTypeScript(t *testing.T) {
	t.Parallel()
	var shared struct {
		SQL   string
		Cases []struct {
			Name  string
			Row   client.Values
			Args  any
			Reads bool
			Firm  []string
			InGo  []string // if it differs
		}
	}
	if text, err := os.ReadFile("../testdata/guesses.json"); err != nil || json.Unmarshal(text, &shared) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	w := start(t, openTables(shared.SQL, `"slot": {}`, `"booking": {}`), devcluster.Options{})
	for _, c := range shared.Cases {
		if c.InGo != nil {
			c.Firm = c.InGo
		}
		book := func(tx client.Tx, _ json.RawMessage) (err error) {
			if c.Reads {
				_, _ = tx.Query(`{"from": "slot"}`, nil)
			}
			_, err = tx.InsertNew("booking", "id", c.Row)
			return err
		}
		storage := client.File(t.TempDir() + "/state")
		u := w.connect(1, client.Options{Storage: storage})
		u.complete(`{"from": "slot"}`, nil)
		u.Close()
		u = w.connect(1, client.Options{Storage: storage, Mutators: map[string]client.Mutator{"book": book}, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
		_, err := u.Mutate("book", c.Args)
		w.must(err)
		var state struct {
			Pending []struct{ Guessed []protocol.GuessedRow }
		}
		text, err := storage.Load()
		w.must(errors.Join(err, json.Unmarshal(text, &state)))
		if got := state.Pending[0].Guessed[0].Firm; !reflect.DeepEqual(got, c.Firm) {
			t.Errorf("%s: %q must agree, want %q", c.Name, got, c.Firm)
		}
	}
}
