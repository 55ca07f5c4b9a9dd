package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestDoctorFindsWhatKeepsTheBackendFromSaving(t *testing.T) {
	t.Parallel()
	const secret = "0f1e2d3c4b5a69788796a5b4c3d2e1f00f1e2d3c"
	conns := make(chan *pgx.Conn, 1)
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var call struct{ Ticket string }
		if json.NewDecoder(r.Body).Decode(&call) != nil || r.Header.Get("Authorization") != "Bearer "+secret || len(conns) == 0 {
			out.WriteHeader(http.StatusUnauthorized)
			return
		}
		conn, claimed := <-conns, false
		defer func() { conns <- conn }()
		if conn.QueryRow(r.Context(), "SELECT levada.claim($1::text)", call.Ticket).Scan(&claimed) != nil {
			out.WriteHeader(http.StatusServiceUnavailable)
		} else if claimed {
			t.Error("the doctor's write could be claimed")
		}
		fmt.Fprint(out, `{"outcome": "done"}`)
	}))
	defer backend.Close()
	w := start(t, openTables("CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE shop LOGIN PASSWORD 'shop'; GRANT ALL ON t TO shop", "t").
		but(`"tables"`, fmt.Sprintf(`"mutators": {"url": %q, "secret": %q}, "tables"`, backend.URL, secret)), devcluster.Options{})
	doctor := func(code int, want ...string) string {
		t.Helper()
		said := w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir(), "--any-query")
		said.want(code, want...)
		return said.text
	}
	doctor(1, "401", "the same secret")

	config, err := pgx.ParseConfig(w.Upstream)
	w.must(err)
	config.User, config.Password = "shop", "shop"
	conn, err := pgx.ConnectConfig(w.ctx(), config)
	w.must(err)
	defer conn.Close(w.ctx())
	conns <- conn
	w.exec(strings.Join(find(doctor(1, "503", "TO shop;"), `(GRANT USAGE .* TO shop)`), ""))
	doctor(0, "may record its writes")
	w.exec("REVOKE EXECUTE ON FUNCTION levada.report FROM shop")
	doctor(0, "lacks its grants", "TO shop;")
}

func TestInitAndDoctorNoticeFractionalKeys(t *testing.T) {
	a := newCheckout(t)
	url := pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, url, `CREATE DOMAIN words AS text COLLATE "und-x-icu";
		CREATE TABLE card (id int PRIMARY KEY, "the place" words, title words, bytes text COLLATE "C", position words);
		INSERT INTO card VALUES (1, 'a0', 'apple', 'a0', 'Manager'), (2, 'Zz', 'berry', 'a1', NULL), (3, NULL, 'cherry', 'a1V', NULL);
		CREATE TABLE lane (id int PRIMARY KEY, name words, sort_key words)`)
	a.write(".env", fmt.Sprintf("DATABASE_URL=%q\n", url))
	wantNamed := func(command, want string) {
		t.Helper()
		said := a.run(command)
		if said.want(0); strings.Join(find(said.text, `"byte_order": \["(.*)"\] to`), ",") != want {
			t.Errorf("%s does not name just %s:\n%s", command, want, said.text)
		}
	}
	wantNamed("levada init", "the place,sort_key")
	wantNamed("levada doctor", "the place,sort_key")
	a.edit("levada.json", `"card": {`, `"card": {"byte_order": ["the place"],`)
	wantNamed("levada doctor", "sort_key")
}
