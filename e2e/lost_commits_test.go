package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// insertLine has a user insert a line under an id of Postgres's.
func (u *user) insertLine() *client.Write {
	insert, _ := client.InsertNew("line", "id", client.Values{"n": 1})
	return u.write(insert)
}

func TestAnInsertBetweenARestoreOfFilesAndResumeTakesNoLostID(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{})
	restore := w.snapshotDisks()
	w.exec("INSERT INTO line DEFAULT VALUES")
	lost := w.value("SELECT id FROM line")
	u := w.connect(1, client.Options{})
	lines := u.complete(`{"from": "line"}`, nil)
	u.agree(lines, "TABLE line")

	restore()
	u.agree(lines, "TABLE line")
	write := u.insertLine()
	w.untilTried(write)
	w.levada("status", "--admin", w.Nodes[0].Admin).want(1, "may have lost commits", "levada resume")
	w.until("the log names the command", func() bool { return strings.Contains(w.Nodes[0].Output(), "so new rows could get the ids") })
	w.levada("resume", "--migrated", "--upstream", w.Upstream).want(1, "leave out --migrated")
	w.resume()
	w.must(write.Wait(w.ctx()))
	if u.untilVisible(); w.value("SELECT id FROM line") == lost {
		t.Errorf("a client's insert has taken the lost id %s", lost)
	}
}

// The operator restores backups of any age, and runs levada resume early or late. The node is up or down meanwhile, and may have
// lost its log or its copy. Whenever writes run, each gets an id that no row has ever had, and a crash stops none.
func TestNoIDIsGivenTwiceThroughRandomRestoresAndCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := start(t, serialLines, devcluster.Options{})
			given := map[string]bool{}
			insert := func(needsResume bool) {
				u := w.connect(1, client.Options{})
				defer u.Close()
				u.agree(u.complete(`{"from": "line"}`, nil), "SELECT * FROM line ORDER BY id")
				write := u.insertLine()
				if needsResume {
					w.savedUnlessWritesStop(write)
					w.resume()
				}
				w.must(write.Wait(w.ctx()))
				u.untilVisible()
				id := w.value("SELECT max(id) FROM line")
				if given[id] {
					t.Fatalf("the id %s is given again", id)
				}
				given[id] = true
			}
			backups := []func(){w.snapshotDisks()}
			for range 6 {
				insert(false)
				switch random.IntN(5) {
				case 0:
					backups = append(backups, w.snapshotDisks())
				case 1:
					w.Postgres.Kill()
					w.startPostgres()
				default:
					insert(w.restoreSomehow(random, backups[random.IntN(len(backups))]))
				}
			}
		})
	}
}

const lostSQL = "SELECT CASE WHEN lost THEN 't' END FROM levada.seal"

// savedUnlessWritesStop waits until the write is saved, or all writes wait for levada resume, and reports the first.
func (w *world) savedUnlessWritesStop(write *client.Write) (saved bool) {
	w.Helper()
	w.until("it is saved or waits", func() bool {
		select {
		case <-write.Done():
			w.must(write.Wait(w.ctx()))
			saved = true
		default:
		}
		return saved || w.value(lostSQL) == "t"
	})
	return saved
}

// restoreSomehow returns once the node runs, and reports whether it has left levada resume to its caller.
func (w *world) restoreSomehow(random *rand.Rand, restore func()) (needsResume bool) {
	node, stopped, early := w.Nodes[0], random.IntN(2) == 0, random.IntN(2) == 0
	if stopped {
		w.must(node.Stop())
		w.must(os.RemoveAll(node.Data + []string{"/log", "/copy", "/nothing"}[random.IntN(3)]))
	}
	if restore(); early && !stopped {
		w.resume()
	} else if stopped {
		w.restart(node)
	}
	return stopped || !early
}

func TestWritesWaitAfterABaseBackupThatNoNodeHasOutlived(t *testing.T) {
	t.Parallel()
	for name, toAPoint := range map[string]bool{"as it is": false, "to a point in time": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, serialLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			w.untilMarked()
			restore := w.backUpWhileRunning(bin, func(backup string) {
				if toAPoint {
					const settings = "restore_command = 'false'\nrecovery_target = immediate\nrecovery_target_action = promote\n"
					w.must(os.WriteFile(backup+"/postgresql.auto.conf", []byte(settings), 0o600))
					w.must(os.WriteFile(backup+"/recovery.signal", nil, 0o600))
				}
			})
			w.wipeLevada()
			restore()
			w.startLevada()
			u := w.connect(1, client.Options{})
			u.complete(`{"from": "line"}`, nil)
			write := u.insertLine()
			w.untilTried(write)
			w.resume()
			w.must(write.Wait(w.ctx()))
		})
	}
}

// Postgres has all of such a copy, which says nothing of what came later.
func TestACopyFromBeforeABaseBackupLetsNoWriteIn(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, serialLines, devcluster.Options{LogServers: 1, Nodes: 2, Postgres: localpg.Options{Bin: bin}})
	early := w.Nodes[0]
	w.untilMarked()
	w.must(early.Stop())
	restore := w.backUpWhileRunning(bin, func(string) {})
	w.exec("INSERT INTO line DEFAULT VALUES")
	w.settled(w.Nodes[1])
	for _, p := range w.Processes() {
		if p.Kill(); p != early {
			w.must(p.Wipe())
		}
	}
	restore()
	w.startLevada()
	w.settled()

	u := w.connect(1, client.Options{Addrs: []string{early.Addr}})
	u.complete(`{"from": "line"}`, nil)
	write := u.insertLine()
	if w.savedUnlessWritesStop(write) {
		t.Fatal("a write was saved before levada resume")
	}
	w.resume()
	w.must(write.Wait(w.ctx()))
}

var numberedLines = openTables(`CREATE SEQUENCE s;
	CREATE TABLE line (id text PRIMARY KEY DEFAULT lpad(nextval('s')::text, 4, '0'), n int)`, "line")

func TestANamedSequenceGivesNoKeyTwiceIfOnlyItsTableIsRestored(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, numberedLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	run(dumpWith + "-t line -t s")
	restoreAndInsert := func() string {
		w.pause()
		run(inPlace)
		w.resume("--rows-only", "--skip-ids=s=500")
		w.exec("INSERT INTO line DEFAULT VALUES")
		return w.value("SELECT id FROM line")
	}
	if first, second := restoreAndInsert(), restoreAndInsert(); first == second {
		t.Errorf("the key %s is given again", first)
	}
}
