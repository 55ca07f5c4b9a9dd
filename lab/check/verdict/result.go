// Package verdict names the promises, and gathers what the checker compared and which promises were broken.
// Any goroutine may add to Findings.
package verdict

import (
	"fmt"
	"strings"
	"sync"
)

// Suspicion is a refusal as bad_query or undeclared that no migration explains. It is needless if a node has answered
// the same query.
type Suspicion struct {
	Violation
	Identity string
}

func (f *Findings) Suspect(s Suspicion) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Suspicions = append(f.Suspicions, s)
}

// Promise is a promise's number in spec/promises.md.
type Promise int

// The promises that Run checks.
const (
	SavedIsCommitted  Promise = 1
	AtMostOnce        Promise = 2
	NoneLost          Promise = 3
	OneVersion        Promise = 4
	RightAnswers      Promise = 5
	OnlyForward       Promise = 6
	RightPatches      Promise = 8
	NeverShownAgain   Promise = 9
	OnlyNeeded        Promise = 11
	GraceEnds         Promise = 12
	ShowsReplica      Promise = 13
	OnlyReadable      Promise = 17
	SettledByLedger   Promise = 18
	InOrder           Promise = 19
	RejectedIsNothing Promise = 20
	WriteRulesHold    Promise = 21
	Converges         Promise = 22
	QueriesAnswered   Promise = 23
	OneLeader         Promise = 57
	NoNeedlessNo      Promise = 69
	RealIDs           Promise = 75

	// Only the load can see these two broken.
	OwnClientID    Promise = 25
	OnlyGoodTokens Promise = 51
)

var promiseNames = map[Promise]string{
	SavedIsCommitted:  "a write is saved only when committed",
	AtMostOnce:        "a write is applied at most once",
	NoneLost:          "no confirmed write is lost",
	OneVersion:        "a replica is one committed version",
	RightAnswers:      "a complete query gives Postgres's answer",
	OnlyForward:       "versions only rise",
	RightPatches:      "no patch is wrong",
	NeverShownAgain:   "a rejected write is never shown again",
	OnlyNeeded:        "no row is unneeded",
	GraceEnds:         "a closed query stays for its grace period and no longer",
	ShowsReplica:      "the app sees the replica with pending writes on top",
	OnlyReadable:      "no row is unreadable",
	SettledByLedger:   "a write is settled by the ledger, with its effects",
	InOrder:           "writes are applied in order",
	RejectedIsNothing: "a rejected write has no effect",
	WriteRulesHold:    "a write that the rules forbid is rejected",
	Converges:         "every client converges",
	QueriesAnswered:   "a query's state is told, and told truly",
	OneLeader:         "only the leading tab has a socket",
	NoNeedlessNo:      "no rejection, refusal or resync is needless",
	RealIDs:           "a temporary id becomes the id that Postgres made",
}

func (p Promise) String() string { return fmt.Sprintf("promise %d (%s)", int(p), promiseNames[p]) }

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Client  string  `json:"client"` // the history's name, or the ledger's id of a client that has none
	Version uint64  `json:"version"`
	Row     string  `json:"row,omitempty"`
	Detail  string  `json:"detail"`
}

func (v Violation) String() string {
	row := ""
	if v.Row != "" {
		row = ", row " + v.Row
	}
	return fmt.Sprintf("%v: client %s, version %d%s: %s", v.Promise, v.Client, v.Version, row, v.Detail)
}

// Result says what was checked and what was found.
type Result struct {
	Clients int `json:"clients"`
	Commits int `json:"commits"`

	// Every recorded state has its position, version, digest, ledger and query states checked. The checked ones, a
	// uniform sample if there are too many, and the last of each client that stayed, are also compared with SQL.
	RecordedStates int `json:"recorded_states"`
	CheckedStates  int `json:"checked_states"`
	CheckedQueries int `json:"checked_queries"`
	CheckedRows    int `json:"checked_rows"`
	// CheckedAggregates counts the values of aggregates, in states and in spot checks.
	CheckedAggregates int `json:"checked_aggregates,omitempty"`
	// CheckedShownAggregates counts the answers of aggregates that an app was given.
	CheckedShownAggregates int `json:"checked_shown_aggregates,omitempty"`

	RecordedShows  int `json:"recorded_shows"`
	CheckedShows   int `json:"checked_shows"`
	CheckedWrites  int `json:"checked_writes"`
	RejectedWrites int `json:"rejected_writes"`
	FinalStates    int `json:"final_states"`

	// A spot check compares a snapshot of any client, thin or full, with SQL. The final ones are compared with the last
	// commit. LackedRowsAt has the time, in microseconds, of each snapshot that lacked a row.
	SpotChecks      int     `json:"spot_checks"`
	FinalSpotChecks int     `json:"final_spot_checks"`
	SpotCheckedRows int     `json:"spot_checked_rows"`
	LackedRowsAt    []int64 `json:"-"`

	// The checked saves, rejections and refusals are those of which it could be decided whether they had a cause.
	CheckedSaves      int `json:"checked_saves"`
	CheckedRejections int `json:"checked_rejections"`
	Refusals          int `json:"refusals"`
	CheckedRefusals   int `json:"checked_refusals"`

	// CheckedIDs counts the ids that Postgres made and an outcome gave. CheckedReferences counts the values of saved writes
	// that were the temporary id of an earlier write, and CheckedOrphans the writes that used that of a row that was not saved.
	CheckedIDs        int `json:"checked_ids,omitempty"`
	CheckedReferences int `json:"checked_references,omitempty"`
	CheckedOrphans    int `json:"checked_orphans,omitempty"`

	// Gap says why Postgres's history ended early. Of the states beyond it, only position and digest were checked.
	Gap             string `json:"gap,omitempty"`
	StatesBeyondGap int    `json:"states_beyond_gap,omitempty"`

	// UntimedDrops came late to a client that had fallen behind its own socket. Nobody can say whose fault that was.
	UntimedDrops int `json:"untimed_drops,omitempty"`

	// LetIn has, for each Doubt, a time in microseconds before which its row was not owed, or 0.
	LetIn []int64 `json:"-"`

	ViolationCount int             `json:"violation_count"`
	ByPromise      map[Promise]int `json:"by_promise,omitempty"`
	Violations     []Violation     `json:"violations,omitempty"` // the first few of each promise
	Seconds        float64         `json:"seconds"`
}

// Passed says that no promise was broken, and that there was something to check and all the history to check it with.
func (r *Result) Passed() bool { return r.ViolationCount == 0 && r.Shortcoming() == "" }

// Shortcoming says why the check is not valid, or is empty.
func (r *Result) Shortcoming() string {
	switch {
	case r.Gap != "":
		return fmt.Sprintf("%d states and convergence are unchecked, as the capture ended early: %s",
			r.StatesBeyondGap, r.Gap)
	case r.UntimedDrops > 0:
		return fmt.Sprintf("%d drops came late to clients that had left frames unread; give the load more cores",
			r.UntimedDrops)
	case r.CheckedStates == 0 || r.CheckedQueries == 0 || r.CheckedRows == 0:
		return "no state with a complete query and a row was recorded"
	case r.FinalStates == 0:
		return "no client stayed to the end, so convergence is unchecked"
	}
	return ""
}

func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d violations. %d clients, %d commits; compared with SQL: %d of %d states (%d queries, %d rows), "+
		"%d of %d shown answers, %d final states, %d spot checks (%d final, %d rows); %d writes; judged: "+
		"%d of %d saved, %d of %d rejected, %d of %d refusals; %.1f s",
		r.ViolationCount, r.Clients, r.Commits, r.CheckedStates, r.RecordedStates, r.CheckedQueries, r.CheckedRows,
		r.CheckedShows, r.RecordedShows, r.FinalStates, r.SpotChecks, r.FinalSpotChecks, r.SpotCheckedRows,
		r.CheckedWrites,
		r.CheckedSaves, r.CheckedWrites-r.RejectedWrites,
		r.CheckedRejections, r.RejectedWrites, r.CheckedRefusals, r.Refusals, r.Seconds)
	if r.CheckedIDs > 0 {
		fmt.Fprintf(&b, "\n%d ids that Postgres made, %d references to them from later writes, %d writes that lacked theirs",
			r.CheckedIDs, r.CheckedReferences, r.CheckedOrphans)
	}
	if reason := r.Shortcoming(); reason != "" {
		b.WriteString("\nnot a valid check: " + reason)
	}
	for _, v := range r.Violations {
		b.WriteString("\n" + v.String())
	}
	return b.String()
}

const keptForPromise = 10

// Findings gathers a Result from many goroutines.
type Findings struct {
	mu         sync.Mutex
	Result     Result
	Suspicions []Suspicion
}

func (f *Findings) Count(update func(*Result)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	update(&f.Result)
}

func (f *Findings) Add(violations ...Violation) {
	f.Count(func(r *Result) {
		for _, v := range violations {
			r.ViolationCount++
			r.ByPromise[v.Promise]++
			if r.ByPromise[v.Promise] <= keptForPromise {
				r.Violations = append(r.Violations, v)
			}
		}
	})
}
