package observe

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/part"
)

// layouts turns the rows of commits into hashes of their cells, and numbers the sets of columns that those have.
type layouts struct {
	listed map[string]struct{ Columns []string } // by the configuration; none stands for all
	synced map[string]map[string]uint64          // as last told
	untold []part.Table
	latest map[string]*layout
	count  int32
}

type layout struct {
	number  int32
	columns []string
	ids     []uint32
}

func newLayouts(config []byte) *layouts {
	var parsed struct {
		Tables map[string]struct{ Columns []string }
	}
	_ = json.Unmarshal(config, &parsed) // the workload made it
	return &layouts{listed: parsed.Tables, synced: map[string]map[string]uint64{}, latest: map[string]*layout{}}
}

func (s *layouts) isSynced(table, column string) bool {
	listed := s.listed[table].Columns
	return listed == nil || slices.Contains(listed, column)
}

// take notes tables as they are from a version on.
func (s *layouts) take(version uint64, tables []capture.Table) {
	for _, t := range tables {
		synced := map[string]uint64{}
		for _, name := range t.Columns {
			if slices.Contains(t.Altered, name) && s.isSynced(t.Name, name) {
				synced[name] = version
			} else if s.isSynced(t.Name, name) {
				synced[name] = s.synced[t.Name][name]
			}
		}
		s.synced[t.Name], s.latest[t.Name] = synced, nil
		s.untold = append(s.untold, part.Table{Name: t.Name, Version: version, Synced: synced})
	}
}

func (s *layouts) tables(c capture.Commit) (untold []part.Table) {
	s.take(c.End, c.Migrated)
	untold, s.untold = s.untold, nil
	return untold
}

func (s *layouts) touches(c capture.Commit) (touches []part.Touch, fresh []part.Layout) {
	for _, t := range c.Rows {
		touch := part.Touch{Row: part.NewRowID(part.TableID(t.Table), t.Key), Op: part.Op(t.Op)}
		if t.Row != nil {
			if known := s.latest[t.Table]; known == nil || !slices.Equal(known.columns, t.Columns) {
				fresh = append(fresh, s.add(t.Table, t.Columns))
			}
			touch.Layout, touch.Cells = s.latest[t.Table].number, s.latest[t.Table].cells(t.Row)
		}
		touches = append(touches, touch)
	}
	return touches, fresh
}

func (s *layouts) add(table string, columns []string) part.Layout {
	next, told := &layout{number: s.count, columns: columns}, part.Layout{Columns: columns}
	for _, name := range columns {
		next.ids = append(next.ids, part.ColumnID(name))
		if s.isSynced(table, name) {
			told.Synced = append(told.Synced, name)
		}
	}
	s.latest[table], s.count = next, s.count+1
	return told
}

func (s *layout) cells(data row.Row) []part.Content {
	cells := make([]part.Content, len(s.ids))
	for i, id := range s.ids {
		_, rest := data.Next()
		cells[i], data = part.CellContent(id, data[:len(data)-len(rest)]), rest
	}
	return cells
}
