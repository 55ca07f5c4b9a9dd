package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Until version 6, Prisma gave a many-to-many table only a unique index. Its next migration swaps that for a primary key.
func TestAJunctionThatGainsAKeyStillTakesDeletes(t *testing.T) {
	for _, c := range []struct {
		name           string
		dev, uninstall bool
	}{{"control, without Levada", false, false}, {"after levada dev", true, false}, {"after levada uninstall", true, true}} {
		t.Run(c.name, func(t *testing.T) {
			a := newCheckout(t)
			server := pgtest.Server(t, localpg.Options{})
			pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE app LOGIN REPLICATION", "CREATE DATABASE app OWNER app")
			url := strings.Replace(server.URL("app"), "postgres@", "app@", 1)
			pgtest.Exec(t, url, `CREATE TABLE "Post" (id int PRIMARY KEY); CREATE TABLE "Tag" (id int PRIMARY KEY);
				CREATE TABLE "_PostToTag" ("A" int NOT NULL REFERENCES "Post" ON DELETE CASCADE, "B" int NOT NULL REFERENCES "Tag");
				CREATE UNIQUE INDEX "_PostToTag_AB_unique" ON "_PostToTag" ("A", "B"); INSERT INTO "Post" VALUES (1)`)
			a.env = append(a.env, "DATABASE_URL="+url)
			if c.dev {
				a.run("levada init").want(0)
				dev, _ := a.dev("")
				a.stop(dev, syscall.SIGINT)
			}
			if c.uninstall {
				a.run(`levada uninstall --upstream "$DATABASE_URL"`).want(0)
			}
			if !c.dev || c.uninstall { // the app's own publication, as for a data warehouse
				pgtest.Exec(t, server.URL("app"), "CREATE PUBLICATION warehouse FOR ALL TABLES")
			}
			pgtest.Exec(t, url, `ALTER TABLE "_PostToTag" ADD CONSTRAINT "_PostToTag_AB_pkey" PRIMARY KEY ("A", "B");
				DROP INDEX "_PostToTag_AB_unique"`)
			if c.dev && !c.uninstall {
				t.Logf("started again, levada dev says: %s", a.run("levada dev -- sleep 3").text)
			}
			if _, err := pgtest.Connect(t, url).Exec(a.ctx(), `DELETE FROM "Post"`); err != nil {
				t.Errorf("the app cannot delete a post: %v", err)
			}
		})
	}
}
