package engine

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/levada-sync/levada/internal/cores"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/view"
)

// defaultGap spares a busy client a patch for every tick. To save frames on a busy node is the business of Config.Hold.
const defaultGap = 10 * time.Millisecond

// Config is what an Engine needs. Durations that are zero take their defaults.
type Config struct {
	Budget       Budget
	DeclaredOnly bool // refuse the queries that the schema does not declare

	Grace time.Duration // for which a closed query stays synced; zero is none
	Gap   time.Duration // the least between one client's patches

	Behind  func() time.Duration
	Hold    func() time.Duration   // if set, how long a change should now wait for others to share its patch
	Damaged func(error)            // is told when a read of the copy fails
	Applied func(commit time.Time) // is told of each whole tick's oldest commit, once the views have it
	Log     *slog.Logger

	heavyLoad    float64
	mostLoops    int
	saturatedFor time.Duration
}

// Budget bounds what clients can ask of a node. A field that is zero takes its default.
type Budget struct {
	QueryRows  int `json:"query_rows,omitempty"`  // that one query holds, with evidence and what its rules read
	QueryBytes int `json:"query_bytes,omitempty"` // of those rows
	OpenReads  int `json:"open_reads,omitempty"`  // rows that one query reads to open
	TickWork   int `json:"tick_work,omitempty"`   // changes and rows that one query looks at in a tick
	SpareRows  int `json:"spare_rows,omitempty"`  // that a list keeps past its limit
	Queries    int `json:"queries,omitempty"`     // of one client
	UserRows   int `json:"user_rows,omitempty"`   // that all queries of one user hold
	UserWork   int `json:"user_work,omitempty"`   // like TickWork, for all queries of one user in a second
	NodeRows   int `json:"node_rows,omitempty"`   // that all queries hold
}

func (b Budget) filled() group.Budget {
	return group.Budget{
		View: view.Budget{
			Rows:      cmp.Or(b.QueryRows, 50_000),
			Bytes:     cmp.Or(b.QueryBytes, 64<<20),
			OpenReads: cmp.Or(b.OpenReads, 1_000_000),
			TickWork:  cmp.Or(b.TickWork, 100_000),
			Spare:     cmp.Or(b.SpareRows, 4),
		},
		Queries:  cmp.Or(b.Queries, 1000),
		UserRows: cmp.Or(b.UserRows, 500_000),
		UserWork: cmp.Or(b.UserWork, 200_000),
		NodeRows: cmp.Or(b.NodeRows, 100_000_000),
	}
}

// openers leaves a core to the ticks.
func openers() int { return min(max(cores.Most()-1, 1), 8) }

func costlyOpeners() int { return max(openers()/2, 1) }
