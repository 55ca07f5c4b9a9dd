package row

import (
	"encoding/json"
	"slices"
)

// During a rolling upgrade, a schema passes through nodes of the release before. They store it, and give it to others, without
// the fields that they do not know, and no later migration need bring those back. Table.Partial, Column.Replaced and
// Column.Borrowed close queries and rules, so they travel in Table.Lacks too, which those nodes keep.

// marksKey is longer than any column's name.
const marksKey = "(the fields partial, replaced and borrowed of this table and of its columns)"

// marks names columns by their ids.
type marks struct {
	Partial            bool     `json:",omitempty"`
	Replaced, Borrowed []uint32 `json:",omitempty"`
}

// NoteMarksIn puts the table's marks among what are to be its Lacks, in place of any earlier ones.
func (t *Table) NoteMarksIn(lacks map[string]Absence) {
	m := marks{Partial: t.Partial}
	for _, c := range t.Columns {
		if c.Replaced {
			m.Replaced = append(m.Replaced, c.ID)
		}
		if c.Borrowed {
			m.Borrowed = append(m.Borrowed, c.ID)
		}
	}
	if delete(lacks, marksKey); m.Partial || m.Replaced != nil || m.Borrowed != nil {
		text, _ := json.Marshal(m) // cannot fail
		lacks[marksKey] = Absence{Reason: string(text)}
	}
}

func (t *Table) recoverMarks() {
	var m marks
	if noted, ok := t.Lacks[marksKey]; !ok || json.Unmarshal([]byte(noted.Reason), &m) != nil {
		return
	}
	t.Partial = m.Partial
	for i := range t.Columns {
		c := &t.Columns[i]
		c.Replaced, c.Borrowed = slices.Contains(m.Replaced, c.ID), slices.Contains(m.Borrowed, c.ID)
	}
}
