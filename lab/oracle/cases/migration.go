package cases

import "github.com/levada-sync/levada/internal/row"

// A migration changes the rules, or what no query of a case names: one extra column of a table, and its indexes. Or it
// hides a table for a time. So the reference needs nothing but the rules of each version.

// Migration is a change of one table.
type Migration struct {
	Table    string   `json:"table"`
	Does     string   `json:"does"`
	Rule     any      `json:"rule,omitempty"`
	Families []Family `json:"families,omitempty"`
	After    int      `json:"after,omitempty"` // so many changes of its commit
}

// What a migration does.
const (
	AddColumn    = "add" // in place of any extra column that the table has
	DropColumn   = "drop"
	RenameColumn = "rename"
	SetRule      = "rule"     // to Rule
	SetFamilies  = "families" // to Families
	TieRule      = "tie"      // or untie it: a tied rule names the extra column, and is broken without it
	RetireIndex  = "retire"
	HideTable    = "hide" // or bring it back, with all its rows
)

const ExtraName = "extra"

// ExtraPlace is where a table has its extra column.
func ExtraPlace(t *row.Table) int { return (int(t.ID) + t.Key[0]) % (len(t.Columns) + 1) }

// WithoutExtra takes a row under any schema, and returns it as the model has it.
func WithoutExtra(plain *row.Table, cells row.Row) (rest row.Row) {
	var all []row.Cell
	for len(cells) > 0 {
		var cell row.Cell
		cell, cells = cells.Next()
		all = append(all, cell)
	}
	for i, cell := range all {
		if len(all) == len(plain.Columns) || i != ExtraPlace(plain) {
			rest = rest.Append(cell)
		}
	}
	return rest
}
