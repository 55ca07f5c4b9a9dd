package row

import "time"

// Epoch is one unbroken history of one database. Its schema is that of some version.
type Epoch struct {
	ID     string
	Schema *Schema
}

// Transaction is one commit in Postgres, or one piece of a commit that is too large to hold at once.
// The pieces of a commit follow each other.
type Transaction struct {
	Version uint64    // the commit's end position
	Time    time.Time // the commit's timestamp
	More    bool      // further pieces of the same commit follow
	Ops     []Op
	// Line is one whose fence has reached Version, so that Postgres can later say whether it has this commit and all before it.
	Line string
	// NoHeartbeat marks a commit without ops that is the app's, so its Time may be a replication origin's.
	// The log may mark a heartbeat beside it too.
	NoHeartbeat bool
}

// MaxBytes bounds a row that can be synced.
const MaxBytes = 256 << 20

// OpKind is what an Op does.
type OpKind uint8

// The kinds of Op.
const (
	Insert OpKind = 1 + iota
	Update
	Delete
	Truncate
	Backfill // puts Row in a hidden table, whether or not that has its key
	Migrate  // Row amends the schema from here on; see Schema.Amended
	Prune    // deletes the rows of the Portion whose text is Row
)

// Op is one change as Postgres reports it: without the old row, and perhaps without large values that stayed the same.
type Op struct {
	Kind  OpKind
	Table uint32
	Key   Row   // of the row deleted; for an update, the old key, or nil if Row has it
	Row   Row   // for an insert or update
	Kept  []int // ascending columns that are NULL in Row, and keep the value they had
}
