package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

const notesSQL = `
CREATE TABLE "Team Member" (team int, who text, PRIMARY KEY (who, team));
CREATE TABLE "Note" (id int8 PRIMARY KEY, team int NOT NULL, "order" int, title text, edited timestamptz);
INSERT INTO "Team Member" VALUES (1, 'ann'), (2, 'bob');
INSERT INTO "Note" VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 1, 30, 'c'), (4, 1, 40, 'd'), (5, 1, 50, 'e'),
	(9, 2, 0, 'secret')`

const notesRules = `{"Team Member": {"read": true, "write": true}, "Note": {"write": ["team", "=", 1], "read":
	{"exists": {"from": "Team Member", "on": {"team": "team"}, "where": ["who", "=", {"auth": "sub"}]}}}}`

var (
	topNotes = protocol.Query{ID: 1, Query: []byte(`{"from": "Note", "order": [["order", "asc"]], "limit": 2}`)}
	oneNote  = protocol.Query{ID: 2, Query: []byte(`{"from": "Note", "where": ["id", "=", {"param": "id"}]}`),
		Params: map[string]json.RawMessage{"id": []byte("5")}}
)

// story is one client's life, in which the node or the client makes the named mistake.
type story struct {
	*forger
	flaw string
}

// notes returns some notes, or others if the story has this flaw.
func (s story) notes(ids string, flawed map[string]string) map[string]*replica.Row {
	if other, ok := flawed[s.flaw]; ok {
		ids = other
	}
	return s.rows("Note: id IN (" + ids + ")")
}

func (s story) show(rows ...string) {
	var shown []history.Row
	for _, row := range rows {
		shown = append(shown, history.Row{})
		if err := json.Unmarshal([]byte(row), &shown[len(shown)-1].Values); err != nil {
			s.t.Fatal(err)
		}
	}
	s.recorder.Showed(1, s.position.Step, s.last, true, shown)
}

func (s story) read() {
	s.connect(`{"sub": "ann"}`, topNotes, oneNote)
	s.recorder.Watched(1, topNotes.Query, nil)
	first := s.commit(`UPDATE "Note" SET title = 'A' WHERE id = 1`)
	s.patch(states(protocol.Complete, 1, 2),
		s.notes("1, 2, 5", map[string]string{"leaked row": "1, 2, 5, 9", "unneeded row": "1, 2, 3, 5"}))

	before := s.held
	s.commit(`DELETE FROM "Note" WHERE id = 1`)
	rows := s.notes("2, 3, 5", map[string]string{"window not refilled": "2, 5"})
	if s.flaw == "dropped delete" {
		maps.Copy(rows, before)
	}
	s.patch(protocol.Patch{}, rows)
	if s.flaw == "version goes back" {
		s.patch(protocol.Patch{Version: first.End}, before)
	}

	old := s.rows("Note: id = 3")
	s.commit(`UPDATE "Note" SET title = upper(title) WHERE id IN (2, 3)`)
	rows, patch := s.notes("2, 3, 5", nil), protocol.Patch{}
	switch s.flaw {
	case "torn transaction":
		maps.Copy(rows, old)
	case "version is no commit":
		patch.Version = s.version + 1
	}
	s.patch(patch, rows)
}

func (s story) beat(count int, receivedEvery time.Duration) {
	for range count {
		s.now = s.now.Add(receivedEvery)
		s.recorder.Received(1, false, must(protocol.Marshal(&protocol.Beat{})))
	}
}

// closeOne makes the client a slow reader, which must not be blamed on the node.
func (s story) closeOne() {
	s.recorder.Throttled()
	switch frame := must(protocol.Marshal(&protocol.Close{IDs: []uint32{2}})); s.flaw {
	case "open query dropped":
	case "close never leaves":
		s.recorder.Queued(1, frame)
	default:
		s.recorder.Queued(1, frame)
		s.recorder.Left(frame)
	}
	switch s.flaw {
	case "grace cut short":
	case "late drop":
		s.beat(14, 3*time.Second)
	default:
		s.beat(10, 10*time.Second)
	}
	if s.flaw == "complete query left loading" {
		s.patch(states(protocol.Loading, 2), s.notes("2, 3", nil))
	}
	if s.flaw != "endless grace" && s.flaw != "close never leaves" {
		s.patch(states(protocol.Dropped, 2), s.notes("2, 3", nil))
	}
}

const (
	note2 = `{"id": 2, "team": 1, "order": 20, "title": "B"}`
	note3 = `{"id": 3, "team": 1, "order": 30, "title": "C"}`
	note7 = `{"id": 7, "team": 2, "order": 1}`
)

func (s story) window() map[string]*replica.Row {
	return s.notes("2, 3", map[string]string{"endless grace": "2, 3, 5", "close never leaves": "2, 3, 5"})
}

func (s story) beRejected() {
	s.write(true, `[{"insert": "Note", "row": `+note7+`}]`)
	if s.flaw == "pending write not shown" {
		s.show(note2, note3)
	}
	s.show(note7, note2)
	sql := s.claim(s.flaw != "forbidden write applied")
	if s.flaw == "rejected write has effect" || s.flaw == "forbidden write applied" {
		sql += `INSERT INTO "Note" VALUES (7, 2, 1)`
	}
	s.commit(sql)
	if s.flaw == "rejection under another code" {
		s.code = protocol.NotFound
	}
	s.settle(s.flaw != "forbidden write applied" && s.flaw != "rejection reported saved", s.window())
	if s.flaw == "revived rejection" {
		s.show(note7, note2)
	}
	s.show(note2, note3)
}

func (s story) beSaved() {
	edited := s.now.UTC().Format("2006-01-02T15:04:05") + ".25Z"
	s.write(false, `[{"update": "Note", "row": {"id": 2, "edited": "`+edited+`"}}, {"delete": "Note", "row": {"id": 4}},
		{"upsert": "Team Member", "row": {"team": 1, "who": "ann"}}]`)
	update, remove := `UPDATE "Note" SET edited = '`+edited+`' WHERE id = 2;`, `DELETE FROM "Note" WHERE id = 4;`
	switch s.flaw {
	case "lost write":
		s.commit(s.claim(false) + remove)
	case "lost delete":
		s.commit(s.claim(false) + update)
	case "saved with no commit":
		s.recorder.Reported(s.last, history.Saved, "", nil)
		return
	default:
		s.commit(s.claim(false) + update + remove)
	}
	if s.flaw == "effects before the ledger" {
		s.patch(protocol.Patch{}, s.window())
	}
	s.settle(false, s.window())

	s.commit(`UPDATE "Note" SET edited = NULL WHERE id = 2`)
	switch s.flaw {
	case "doubled write":
		s.commit(update)
	case "mutator run again":
		s.commit(`SELECT pg_logical_emit_message(true, '` + capture.MarkPrefix + `', '` + MutatorMark("g", s.last) + `')`)
	case "ledger forgotten":
		s.commit(`DELETE FROM levada.ledger; INSERT INTO levada.ledger VALUES ('g', 1)`)
	case "last update never sent":
		return
	case "wrong digest":
		s.patch(protocol.Patch{Digest: 1}, s.window())
		return
	}
	s.patch(protocol.Patch{}, s.window())
}

func tell(t *testing.T, flaw string, maxStates int) *verdict.Result {
	s := story{newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules), flaw}
	s.config.MaxStates = maxStates
	s.read()
	s.closeOne()
	s.beRejected()
	s.beSaved()
	return s.finish()
}

func TestACorrectHistoryPasses(t *testing.T) {
	t.Parallel()
	r := tell(t, "", 0)
	got := fmt.Sprint(r.RecordedStates, r.CheckedStates, r.CheckedShows,
		r.CheckedWrites, r.RejectedWrites, r.FinalStates)
	if !r.Passed() || got != "7 7 2 2 1 1" {
		t.Fatal(r)
	}
}

func TestASampleIsStatedAndKeepsTheLastState(t *testing.T) {
	t.Parallel()
	r := tell(t, "last update never sent", 2)
	if r.RecordedStates != 6 || r.CheckedStates != 2 || r.ByPromise[verdict.Converges] != 1 {
		t.Fatal(r)
	}
}

func TestEachMistakeIsNamed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		flaw    string
		promise verdict.Promise
		row     string
		also    []verdict.Promise // that the mistake breaks too
	}{
		{"dropped delete", verdict.OneVersion, "Note(1)", []verdict.Promise{verdict.RightAnswers}},
		{"torn transaction", verdict.OneVersion, "Note(3)", nil},
		{"window not refilled", verdict.RightAnswers, "Note(3)", []verdict.Promise{verdict.OneVersion}},
		{"version goes back", verdict.OnlyForward, "", nil},
		{"version is no commit", verdict.OneVersion, "", []verdict.Promise{verdict.OnlyForward}},
		{"wrong digest", verdict.RightPatches, "", []verdict.Promise{verdict.Converges}},
		{"leaked row", verdict.OnlyReadable, "Note(9)", []verdict.Promise{verdict.RightAnswers}},
		{"unneeded row", verdict.OnlyNeeded, "Note(3)", nil},
		{"endless grace", verdict.GraceEnds, "", nil},
		{"close never leaves", verdict.GraceEnds, "", nil},
		{"late drop", verdict.GraceEnds, "", nil},
		{"grace cut short", verdict.GraceEnds, "", nil},
		{"open query dropped", verdict.QueriesAnswered, "", nil},
		{"complete query left loading", verdict.QueriesAnswered, "", []verdict.Promise{verdict.OneVersion, verdict.RightAnswers}},
		{"doubled write", verdict.AtMostOnce, "Note(2)", nil},
		{"mutator run again", verdict.AtMostOnce, "", nil},
		{"ledger forgotten", verdict.AtMostOnce, "", nil},
		{"lost write", verdict.NoneLost, "Note(2)", nil},
		{"lost delete", verdict.NoneLost, "Note(4)", nil},
		{"saved with no commit", verdict.SavedIsCommitted, "Note{", nil},
		{"rejection reported saved", verdict.SavedIsCommitted, "Note{", []verdict.Promise{verdict.SettledByLedger}},
		{"effects before the ledger", verdict.SettledByLedger, "", nil},
		{"rejection under another code", verdict.SettledByLedger, "", nil},
		{"revived rejection", verdict.NeverShownAgain, "Note(7)", nil},
		{"pending write not shown", verdict.ShowsReplica, "Note(7)", nil},
		{"rejected write has effect", verdict.RejectedIsNothing, "Note(7)", nil},
		{"forbidden write applied", verdict.WriteRulesHold, "Note{", nil},
		{"last update never sent", verdict.Converges, "Note(2)", nil},
	} {
		t.Run(test.flaw, func(t *testing.T) {
			t.Parallel()
			r := tell(t, test.flaw, 0)
			named := slices.ContainsFunc(r.Violations, func(v verdict.Violation) bool {
				return v.Promise == test.promise && strings.HasPrefix(v.Row, test.row) &&
					v.Client != "" && v.Version != 0
			})
			if r.Passed() || !named {
				t.Fatalf("want %v about %q, got %v", test.promise, test.row, r)
			}
			for promise := range r.ByPromise {
				if promise != test.promise && !slices.Contains(test.also, promise) {
					t.Fatalf("%v was not broken: %v", promise, r)
				}
			}
		})
	}
}

func TestALateDropIsSeenInTheTimesOfCommits(t *testing.T) {
	t.Parallel()
	closed := time.Unix(1000, 0)
	for lastCommit, want := range map[int]int{35: 0, 37: 1} {
		c := &client{checker: &checker{findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}},
			now: closed.Add(time.Hour), throttled: true, current: &state{complete: map[uint32]*translate.Asked{1: {}}},
			socket: &socket{grace: 30 * time.Second, patched: true,
				queries: map[uint32]*opening{1: {closed: closing{sent: closed, heard: closed}}}}}
		for _, seconds := range []int{29, 31, lastCommit} {
			c.socket.clock.patch(closed.Add(time.Duration(seconds) * time.Second))
			c.checkGrace(false)
		}
		if got := c.findings.Result.ByPromise[verdict.GraceEnds]; got != want {
			t.Errorf("%d violations for a query still synced after %d s, want %d", got, lastCommit, want)
		}
	}
}

func TestNewClaimsCountFromThePatchThatSaysSo(t *testing.T) {
	t.Parallel()
	rules := `{"Note": {"read": ["id", "<=", {"auth": "most"}]}}`
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), rules)
	f.connect(`{"most": 2}`, topNotes)
	f.commit(`DELETE FROM "Note" WHERE id = 9`)
	f.send(&protocol.Token{Token: token(`{"most": 1}`)})
	f.patch(states(protocol.Complete, 1), f.rows("Note: id <= 2"))
	f.patch(protocol.Patch{Claims: true}, f.rows("Note: id <= 2"))
	f.patch(protocol.Patch{}, f.rows("Note: id = 1"))
	if r := f.finish(); r.ByPromise[verdict.OnlyReadable] != 1 || r.ByPromise[verdict.Converges] != 0 {
		t.Fatal(r)
	}
}

func TestACheckOfNothingFails(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	f.commit(`DELETE FROM "Note"`)
	f.connect(`{"sub": "ann"}`)
	f.patch(protocol.Patch{}, nil)
	if r := f.finish(); r.Passed() || r.ViolationCount != 0 {
		t.Fatal(r)
	}
}
