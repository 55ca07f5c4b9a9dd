package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// checkout is a developer's own project, with @levada/client installed. packages/testing/guide.test.ts has the way that goes
// well, in a browser; these tests have the others.
type checkout struct {
	*shell
	tokens string
}

func newCheckout(t *testing.T) *checkout {
	t.Parallel()
	w := &world{T: t}
	temp, err := os.MkdirTemp("", "levada-e2e-") // a private Postgres must be able to reach it
	w.must(err)
	w.must(os.Chmod(temp, 0o755))
	t.Cleanup(func() { os.RemoveAll(temp) })
	a := &checkout{tokens: porttest.Addr(t)}
	_, port, _ := strings.Cut(porttest.Addr(t), ":")
	a.shell = w.shell("LEVADA_TOKENS="+a.tokens, "LEVADA_POSTGRES_PORT="+port, "TMPDIR="+temp)
	client, err := filepath.Abs("../packages/client/src/index.ts")
	w.must(err)
	a.write("node_modules/@levada/client/index.js", fmt.Sprintf("export * from %q;", client))
	return a
}

func (a *checkout) write(name, text string) {
	path := filepath.Join(a.dir, name)
	a.must(os.MkdirAll(filepath.Dir(path), 0o755))
	a.must(os.WriteFile(path+".new", []byte(text), 0o644))
	a.must(os.Rename(path+".new", path))
}

func (a *checkout) read(name string) outcome {
	text, err := os.ReadFile(filepath.Join(a.dir, name))
	a.must(err)
	return outcome{a.T, string(text), 0}
}

func (a *checkout) edit(name, old, new string) {
	a.Helper()
	a.read(name).want(0, old)
	a.write(name, strings.Replace(a.read(name).text, old, new, 1))
}

func (a *checkout) dev(flags string) (dev *command, greeting string) {
	dev = background(a.T, a.command("levada dev "+flags))
	return dev, dev.readUntil("Ctrl-C")
}

func (a *checkout) stop(dev *command, signal syscall.Signal) {
	a.must(dev.cmd.Process.Signal(signal))
	a.must(dev.cmd.Wait())
}

// sees waits until a user's watch of a table shows some words.
func (a *checkout) sees(table, words string) {
	a.Helper()
	a.until(table+" shows "+words, func() bool {
		return strings.Contains(a.run("levada watch --once --user 7 "+table).text, words)
	})
}

const shopSQL = `
	CREATE TABLE customer (id int PRIMARY KEY, name text, "passwordHash" text);
	CREATE TABLE "Order Line" (id int PRIMARY KEY, customer_id int REFERENCES customer, item text);
	CREATE TABLE audit (at timestamptz, what text);
	CREATE TABLE _prisma_migrations (id text PRIMARY KEY);
	INSERT INTO customer VALUES (7, 'Ada', 'hunter2'), (8, 'Ben', NULL);
	INSERT INTO "Order Line" VALUES (1, 7, 'Teapot'), (2, 8, 'Kettle');`

func shopDatabase(t *testing.T) (url string) {
	url = pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}}).URL("postgres")
	pgtest.Exec(t, url, shopSQL)
	return url
}

func TestInitReplacesNothingAndAllowsNothing(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	a.run("levada init").want(1, "DATABASE_URL", "--sql")
	a.write(".env", fmt.Sprintf("DATABASE_URL=%q\n", url+"&schema=public"))
	a.write("src/schema.ts", "// the app's own")
	a.write(".gitignore", "*.local")
	a.run("levada init --tables customer,nothing").want(1, "there is no table")

	a.run("levada init").want(0, "Set up 2 tables", "Left out audit", "ADD PRIMARY KEY", "customer.passwordHash", "src/levada/rules.ts")
	wantOnlyTheEventTriggers(t, url)
	a.read("src/schema.ts").want(0, "the app's own")
	a.run("levada init").want(1, "already")

	a.dev("")
	a.run(`levada watch --once --user 7 "Order Line"`).want(0, "rows: 0 ")
	a.edit("src/levada/rules.ts", "customer: {\n    read: false", "customer: {\n    read: true")
	a.sees("customer", "Ada")
	if shown := a.run("levada watch --once customer").text; strings.Contains(shown, "hunter2") {
		t.Errorf("a password was synced:\n%s", shown)
	}
	if ignored := a.read(".gitignore").text; ignored != "*.local\n.levada/\n" {
		t.Errorf(".gitignore has %q", ignored)
	}
	a.run("levada status").want(0)
	a.run("levada explain customer").want(0)
	a.run("levada doctor").want(0, "the rules fit them")
}

func TestInitAndDevSayWhatPostgresLacks(t *testing.T) {
	a := newCheckout(t)
	url := pgtest.Server(t, localpg.Options{Settings: map[string]string{"wal_level": "replica"}}).URL("postgres")
	pgtest.Exec(t, url, `CREATE TABLE "User" (id text PRIMARY KEY); CREATE TABLE "Team" (id int PRIMARY KEY);
		CREATE TABLE "_TeamToUser" ("A" int REFERENCES "Team", "B" text REFERENCES "User", PRIMARY KEY ("A", "B"))`)
	a.env = append(a.env, "DATABASE_URL="+url)
	a.run("levada init").want(0, "Set up 3 tables", "ALTER SYSTEM SET wal_level = logical")
	a.read("levada/schema.ts").want(0, `Teams: { table: "Team"`, `Users: { table: "User"`)
	a.read("levada/rules.ts").want(0, `c.test("id", "=", claim("sub"))`)
	a.run("levada dev").want(1, "ALTER SYSTEM SET wal_level = logical")
	wantOnlyTheEventTriggers(t, url)
}

func TestDevKeepsTheLastGoodRulesAndRecoversFromMistakes(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	a.env = append(a.env, "DATABASE_URL="+url)
	a.run("levada init --tables customer").want(0)
	a.edit("levada/rules.ts", "read: false", "read: true")
	dev, _ := a.dev("")

	a.edit("levada/rules.ts", "read: true", "read: mine")
	a.edit("levada/rules.ts", "export const", `import { mine } from "./mine"; export const`)
	dev.readUntil(`Could not resolve "./mine"`)
	a.write("levada/mine.ts", `export const mine = (c) => c.test("number", "=", { auth: "sub" });`)
	dev.readUntil(`"number"`)
	a.sees("customer", "rows: 2 ")

	pgtest.Exec(t, url, "ALTER TABLE customer ADD number int; UPDATE customer SET number = id")
	dev.readUntil("Run: levada columns sync customer.number")
	a.run("levada columns sync customer.number").want(0)
	dev.readUntil("All is well again")
	a.read("levada/schema.ts").want(0, "number")
	a.sees("customer", "rows: 1 ")

	pgtest.Exec(t, url, "CREATE TABLE coupon (code text PRIMARY KEY); INSERT INTO coupon VALUES ('SPRING')")
	dev.readUntil(`add "coupon": {}`)
	a.edit("levada.json", `"tables": {`, `"tables": {"coupon": {},`)
	a.edit("levada/rules.ts", "customer: {", "coupon: { read: true }, customer: {")
	a.sees("coupon", "SPRING")
	dev.readUntil("Not declared")

	// As an ORM resets a database. A table that has only a unique index must be applied again.
	pgtest.Exec(t, url, "DROP TABLE coupon; CREATE TABLE coupon (code text NOT NULL UNIQUE); INSERT INTO coupon VALUES ('SUMMER')")
	a.sees("coupon", "SUMMER")
}

func TestDevResumesByItselfAfterAReset(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	const coupon = "CREATE TABLE coupon (code text PRIMARY KEY); INSERT INTO coupon VALUES "
	pgtest.Exec(t, url, coupon+"('SPRING')")
	a.env = append(a.env, "DATABASE_URL="+url)
	a.run("levada init --tables coupon").want(0)
	a.edit("levada/rules.ts", "read: false", "read: true")
	a.dev("")
	a.sees("coupon", "SPRING")
	pgtest.Exec(t, url, "INSERT INTO levada.written VALUES ('coupon'); DROP SCHEMA public CASCADE; CREATE SCHEMA public", coupon+"('SUMMER')")
	a.sees("coupon", "SUMMER")
	conn := pgtest.Connect(t, url)
	(&world{T: t}).until("the schema levada is dropped too", func() bool { // it may deadlock with the tailer
		_, err := conn.Exec(t.Context(), dropLevada+"DROP TABLE coupon; "+coupon+"('AUTUMN')")
		return err == nil
	})
	a.sees("coupon", "AUTUMN")
}

func TestDevNamesAJunctionThatNobodyMayRead(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	pgtest.Exec(t, url, `CREATE TABLE tag (id int PRIMARY KEY);
		CREATE TABLE customer_tag (customer_id int REFERENCES customer, tag_id int REFERENCES tag, PRIMARY KEY (customer_id, tag_id))`)
	a.env = append(a.env, "DATABASE_URL="+url)
	a.run("levada init").want(0)
	a.edit("levada/rules.ts", "  customer: {\n    read: false", "  customer: {\n    read: true")
	a.edit("levada/rules.ts", "  tag: {\n    read: false", "  tag: {\n    read: true")
	dev, greeting := a.dev("")
	if strings.Contains(greeting, "no rule lets") {
		t.Errorf("no query has a relation yet, but levada dev said:\n%s", greeting)
	}
	a.edit("levada/queries.ts", "q.customer.limit(50)", `q.customer.limit(50).related("tags")`)
	dev.readUntil("The query customer reads customer_tag, which no rule lets anyone read")
}

func TestDevProtectsADatabaseAndItsRows(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	a.env = append(a.env, "DATABASE_URL="+url)
	a.run("levada init").want(0)
	a.run("levada dev --reset").want(1, "never empties yours")
	dev, _ := a.dev("")
	second := fmt.Sprintf("levada dev --listen %s --admin %s --tokens %s", porttest.Addr(t), porttest.Addr(t), porttest.Addr(t))
	a.run(second).want(1, "another Levada")

	for _, page := range []struct {
		host, origin string
		status       int
	}{
		{a.tokens, "http://localhost:5173", http.StatusOK},
		{a.tokens, "https://localhost.example.com", http.StatusForbidden},
		{a.tokens, "null", http.StatusForbidden},
		{"rebound.example.com", "", http.StatusForbidden},
	} {
		request, _ := http.NewRequestWithContext(a.ctx(), http.MethodGet, "http://"+a.tokens+"/token?user=7", nil)
		request.Host = page.host
		request.Header.Set("Origin", page.origin)
		response, err := http.DefaultClient.Do(request)
		a.must(err)
		if response.Body.Close(); response.StatusCode != page.status {
			t.Errorf("%+v got %s", page, response.Status)
		}
	}

	slots := func() (n int) {
		a.must(pgtest.Connect(t, url).QueryRow(a.ctx(),
			"SELECT count(*) FROM pg_replication_slots WHERE database = current_database() AND NOT temporary").Scan(&n))
		return n
	}
	if a.stop(dev, syscall.SIGHUP); slots() != 0 {
		t.Error("closing the terminal left the slot")
	}
	pgtest.Exec(t, url, "UPDATE customer SET name = 'Changed meanwhile'")
	a.edit("levada/rules.ts", "customer: {\n    read: false", "customer: {\n    read: true")
	dev, _ = a.dev("--keep-slot")
	a.run("levada watch --once customer").want(0, "Changed meanwhile")
	if a.stop(dev, syscall.SIGINT); slots() != 1 {
		t.Error("--keep-slot did not keep it")
	}
}

func TestDevRunsAPrivatePostgresFromMigrations(t *testing.T) {
	a := newCheckout(t)
	a.write("migrations/01_shop/migration.sql", "\\restrict abc\n"+shopSQL+"\nCREATE TABLE oops (;")
	a.write("migrations/01_shop/down.sql", "DROP TABLE customer")
	a.run("levada init --sql migrations").want(1, "migration.sql:9", "syntax error")
	a.edit("migrations/01_shop/migration.sql", "CREATE TABLE oops (;", "")
	a.run("levada init --sql migrations --tables customer").want(0)
	a.edit("levada/rules.ts", "read: false", "read: true")

	dev, greeting := a.dev("")
	pgtest.Exec(t, find(greeting, `postgres +(\S+)`)[0], "INSERT INTO customer VALUES (9, 'Typed by hand')")
	a.write("migrations/02_city.sql", "ALTER TABLE customer ADD city text DEFAULT 'Funchal'")
	dev.readUntil("Run: levada columns sync customer.city")
	a.run("levada columns sync customer.city").want(0)
	a.sees("customer", "Funchal")
	a.stop(dev, syscall.SIGINT)

	a.run(`levada dev -- levada watch --once --addrs `+a.listen+` customer`).want(0, "Typed by hand")
	a.edit("migrations/02_city.sql", "Funchal", "Machico")
	a.run("levada dev").want(1, "--reset")
	a.run("levada generate --check").want(1, "levada/schema.ts")
	a.run("levada generate").want(0)
	a.read("levada/schema.ts").want(0, "Machico")
	a.run(`levada dev --reset -- levada watch --once --addrs `+a.listen+` customer`).want(0, "Machico", "rows: 2 ")
}

func TestANodeSaysThatAnEditAloneDoesNothing(t *testing.T) {
	a, url := newCheckout(t), shopDatabase(t)
	a.env = append(a.env, "LEVADA_UPSTREAM="+url, "LEVADA_JWT_SECRET="+secret)
	a.run("levada init").want(0)
	node := background(t, a.command("levada serve"))
	a.until("the node is ready", func() bool { _, status := a.get(a.listen, "/ready"); return status == http.StatusOK })
	a.run("levada declare").want(0)
	node.readUntil("levada apply puts")
}

// wantOnlyTheEventTriggers fails unless the database has what levada init installs, and no more. It drops the triggers.
func wantOnlyTheEventTriggers(t *testing.T, url string) {
	t.Helper()
	pgtest.Exec(t, url, "DROP EVENT TRIGGER levada_start, levada_rewrite, levada_ddl, levada_drop")
	wantNothingOfLevada(t, url)
}
