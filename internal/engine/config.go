package engine

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Config is what an Engine needs. Any field may be left out.
type Config struct {
	Budget       Budget
	DeclaredOnly bool           // refuse the queries that the schema does not declare
	KeptUsage    *declare.Usage // counts the use of kept declarations, if it is set
	Workers      int            // by default, one for each core

	Grace time.Duration // for which a closed query stays synced; zero is none
	Delay time.Duration // the pacer's budget

	Behind  func() time.Duration    // how far the copy is behind Postgres
	Load    func() pace.Load        // of the whole node
	Damaged func(error)             // is told when a read of the copy fails
	Applied func(commit time.Time)  // is told of each whole tick's oldest commit, once it has been routed
	Want    func([]store.IndexSpec) // is told which indexes the node should build in its copy
	Restart func(error)             // is told when the engine needs its instance ended, and another begun
	Zones   zone.Finder             // nil for this machine's own

	LearnedIndexes []byte // as Engine.LearnedIndexes gave them before a restart
	Log            *slog.Logger

	recovers bool // from its own bugs; builds with the tag invariants let those end the process
}

// Budget bounds what clients can ask of a node. A field that is zero takes its default.
//
// There is no bound on processor time. A query may take all that is idle, and otherwise waits its turn (package sched).
type Budget struct {
	QueryRows int     `json:"query_rows,omitempty"` // that one query sends
	QueryMiB  int     `json:"query_mib,omitempty"`  // of those rows
	Queries   int     `json:"queries,omitempty"`    // that one client has open
	UserMiB   int     `json:"user_mib,omitempty"`   // that all queries of one user send, over all of its clients
	NodeMiB   int     `json:"node_mib,omitempty"`   // of memory that all views take
	WaitS     float64 `json:"wait_s,omitempty"`     // after which a query that is still waiting is refused
}

func (b Budget) limits() groups.Limits {
	// The rest of the memory is for the garbage collector's slack, for sockets, and for the copy's pages.
	const viewsShare, leastNodeBytes = 4, 256 << 20
	return groups.Limits{
		Queries:   cmp.Or(b.Queries, 1000),
		Closed:    1000,
		UserBytes: cmp.Or(b.UserMiB, 128) << 20,
		NodeBytes: cmp.Or(b.NodeMiB<<20, max(int(mapped.Memory()/viewsShare), leastNodeBytes)),
		Wait:      time.Duration(cmp.Or(b.WaitS, 30) * float64(time.Second)),
	}
}

// MostUnsent bounds the patches that wait for all sockets together. One user has up to twice its budget waiting, and cannot reach it.
func (b Budget) MostUnsent() int64 {
	limits := b.limits()
	return int64(max(limits.NodeBytes/4, 3*limits.UserBytes))
}

func (b Budget) views(advisor *access.Advisor) views.Config {
	const routeBuckets = 1 << 17
	hasher := rows.Hasher{Seed: rand.Uint64()}
	// A tick's snapshot retains its rows once more, and the garbage collector needs room beside both.
	const keptShare, leastKept = 4, 32 << 20
	kept := views.Kept{Bytes: max(b.limits().NodeBytes/keptShare, leastKept)}
	return views.Config{Buckets: routeBuckets, Kept: kept, Env: ivm.Env{
		Hasher: hasher, Rows: rows.NewTable(hasher), Advisor: advisor,
		MaxRows: cmp.Or(b.QueryRows, 50_000), MaxBytes: cmp.Or(b.QueryMiB, 64) << 20,
	}}
}
