package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// blog has a public table, and one that every signed-in user may read and write.
var blog = app{
	ddl: `
CREATE TABLE author (id int8 PRIMARY KEY, email text NOT NULL);
CREATE TABLE post (id int8 PRIMARY KEY, author int8 NOT NULL, published bool NOT NULL);
INSERT INTO author VALUES (1, 'ann@example.com');
INSERT INTO post SELECT n, 1, n % 2 = 0 FROM generate_series(1, 400) n;`,
	config: `{"tables": {"author": {}, "post": {}},
"rules": {"author": {"read": true, ` + allColumns + `, "write": true},
  "post": {"public": true, "read": {"or": [["published", "=", true], ["author", "=", {"auth": "sub"}]]}, ` + allColumns + `, "write": true}},
"queries": {"posts": ` + allPosts + `, "authors": ` + allAuthors + `, "by_email": ` + postsByEmail + `}}`,
}

const (
	allPosts     = `{"from": "post"}`
	allAuthors   = `{"from": "author"}`
	postsByEmail = `{"from": "post",
		"where": {"exists": {"from": "author", "on": {"id": "author"}, "where": ["email", "like", "ann%"]}}}`
)

// visit says hello as a signed-out client that a proxy saw at an address, and returns the node's first answer.
func (w *world) visit(address string) (*websocket.Conn, string) {
	w.Helper()
	conn, _, err := websocket.Dial(w.ctx(), "ws://"+w.Nodes[0].Addr+"/sync",
		&websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": {address}}})
	w.must(err)
	w.Cleanup(func() { _ = conn.CloseNow() })
	hello := fmt.Sprintf(`{"type": "hello", "protocol": %d, "token": %q, "queries": []}`, protocol.Version, protocol.SignedOut)
	w.must(conn.Write(w.ctx(), websocket.MessageText, []byte(hello)))
	_, answer, err := conn.Read(w.ctx())
	w.must(err)
	return conn, string(answer)
}

func TestASignedOutClientReadsOnlyWhatIsPublicAndLeavesNothingInPostgres(t *testing.T) {
	t.Parallel()
	w := start(t, blog, devcluster.Options{})
	member := w.connect(1, client.Options{})
	member.agree(member.open(allAuthors, nil), "SELECT * FROM author") // so that its views are there to be shared
	member.agree(member.open(postsByEmail, nil), "SELECT * FROM post ORDER BY id")

	visitor := w.connect(0, client.Options{Token: client.SignedOut})
	posts := visitor.open(allPosts, nil)
	const published, nothing = "SELECT * FROM post WHERE published ORDER BY id", "SELECT WHERE false"
	visitor.agree(posts, published)
	visitor.agree(visitor.open(allAuthors, nil), nothing)
	visitor.agree(visitor.open(postsByEmail, nil), nothing)
	visitor.refused(visitor.open(`{"from": "post", "where": ["id", "=", 1]}`, nil), protocol.Undeclared, "")
	if _, err := visitor.Write(client.Delete("post", client.Values{"id": 2})); codeOf(err) != protocol.Forbidden {
		t.Errorf("its write ended with %v", err)
	}
	conn, _ := w.visit("")
	write := `{"type": "write", "id": 1, "settled": 0, "ops": [{"delete": "post", "row": {"id": 2}}]}`
	w.must(conn.Write(w.ctx(), websocket.MessageText, []byte(write)))
	for heard := []byte{}; !strings.Contains(string(heard), "a signed-out client cannot write"); {
		var err error
		_, heard, err = conn.Read(w.ctx())
		w.must(err)
	}

	visitor.received()
	w.until("the member has a record", func() bool {
		return w.value("to_regclass('levada.record')") != "" && w.value("SELECT count(*) FROM levada.record") != "0"
	})
	w.must(w.Nodes[0].Stop())
	w.exec("UPDATE post SET published = true WHERE id = 1")
	w.restart(w.Nodes[0])
	visitor.agree(posts, published)
	if puts, _ := visitor.received(); puts > 10 {
		t.Errorf("it was sent %d rows again", puts)
	}
	if left := w.value(`SELECT (SELECT count(*) FROM levada.ledger) || ' ' || count(*) FROM levada.record WHERE client = $1`,
		visitor.Snapshot().Client); left != "0 0" {
		t.Errorf("ledger rows and records: %s", left)
	}

	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0, "set limits.proxies")
	w.apply(blog.but(`"public": true, `, ""))
	visitor.agree(posts, nothing)
	if _, answer := w.visit(""); !strings.Contains(answer, "no table is public") {
		t.Errorf("with nothing public, a signed-out hello got %s", answer)
	}
}

func TestOneSignedOutClientCannotTakeTheOthersSockets(t *testing.T) {
	t.Parallel()
	limits := `{"proxies": 1, "sockets_per_user": 4, "signed_out_sockets": 6}`
	w := start(t, blog.with("limits", limits), devcluster.Options{})
	welcomed := func(address string, tries int) (n int) {
		for i := range tries {
			if _, answer := w.visit(fmt.Sprintf("9.9.9.%d, %s", i, address)); strings.Contains(answer, `"welcome"`) {
				n++
			}
		}
		return n
	}
	if greedy, next, last := welcomed("1.1.1.1", 10), welcomed("2.2.2.2", 1), welcomed("3.3.3.3", 4); greedy != 4 ||
		next != 1 || last != 1 {
		t.Errorf("three addresses got %d, %d and %d sockets", greedy, next, last)
	}
	w.connect(1, client.Options{}).complete(allPosts, nil)
}
