// Package census is the file in which a node, patched with census.patch, lists all that it holds and then each change.
package census

// Row is one version of one row.
type Row struct {
	Table      uint32
	Version    uint64
	Key, Cells []byte
}

// View names rows by their places in Census.Rows, of which 0 is no row.
type View struct {
	Rows, Unsent                                        []int32
	Kind, Subscribers, Args, Tuples                     int
	Lists, Entries, Windows, Evidence, Keys, Registered int
	Frozen                                              int // bytes; 0 if it is too large
	Ended                                               bool
}

// Repair has pairs of an old and a new row.
type Repair struct {
	Tick    int64
	View    int32
	Changes [][2]int32
}

// Census is one node.
type Census struct {
	Rows                               []Row
	Views                              []View
	Groups                             [][]int32 // the view of each slot
	Repairs                            []Repair
	First, Last                        int64 // ticks
	Seconds                            float64
	Copies, Subscriptions, Uses, Plans int
}
