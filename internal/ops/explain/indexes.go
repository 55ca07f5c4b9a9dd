package explain

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/store"
)

// LocalIndex is an index that a node has built, or wants to build, in its own copy.
type LocalIndex struct {
	Name      string           `json:"name"`
	State     store.IndexState `json:"state"`
	Bytes     int64            `json:"bytes"` // on disk, and in memory while it is in use; an estimate until it is ready
	BuildTime time.Duration    `json:"build_ns"`
	Error     string           `json:"error,omitempty"`
}

// LocalIndexes describes the indexes that a node wants, without those that Postgres turns out to have.
func LocalIndexes(statuses []store.IndexStatus) (indexes []LocalIndex) {
	for _, s := range statuses {
		index := LocalIndex{Name: s.Spec.String(), State: s.State, Bytes: s.Bytes, BuildTime: s.BuildTime}
		if s.Err != nil {
			index.Error = s.Err.Error()
		}
		if s.State != store.IndexProvided {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// SetLocalIndexes gives the report those of a node's indexes that are on the tables which the query reads.
func (r *Report) SetLocalIndexes(statuses []store.IndexStatus) {
	r.LocalIndexes = LocalIndexes(slices.DeleteFunc(slices.Clone(statuses), func(s store.IndexStatus) bool {
		return !slices.ContainsFunc(r.plans, func(p *ivm.Plan) bool { return p.Reads(s.Spec.Table) })
	}))
}
