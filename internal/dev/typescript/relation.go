package typescript

import (
	"cmp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/row"
)

// relation leads from a row to the rows of target whose targetColumns equal its columns.
type relation struct {
	name                   string
	choices                []string // the names that it may take, the shortest first
	ownKey                 bool     // it follows a foreign key of its own table
	target                 *row.Table
	columns, targetColumns []string
	one                    bool
	via                    *relation // to a junction, whose columns are then the ones that are joined to the target
}

// sameJoin reports whether two relations of one table are the same but for their names.
func (r relation) sameJoin(other relation) bool {
	sameVia := r.via == other.via || r.via != nil && other.via != nil && r.via.sameJoin(*other.via)
	return sameVia && r.target == other.target &&
		slices.Equal(r.columns, other.columns) && slices.Equal(r.targetColumns, other.targetColumns)
}

// spelledOut is a name made of all the relation's tables and columns.
func (r relation) spelledOut() string {
	parts := slices.Concat(r.columns, []string{"to", strings.ReplaceAll(r.target.Name, ".", "_")}, r.targetColumns)
	if r.via != nil {
		parts = slices.Insert(parts, 0, r.via.spelledOut(), "then")
	}
	return strings.Join(parts, "_")
}

// relations gives each foreign key a relation in both directions, and each junction table a many-to-many relation in
// both directions. They have no names yet. A relation's choices depend on its own keys alone.
func relations(c *inspect.Catalog) map[*row.Table][]relation {
	all := map[*row.Table][]relation{}
	add := func(t *row.Table, r relation, names ...string) {
		r.choices = append(names, r.spelledOut())
		if !slices.ContainsFunc(all[t], r.sameJoin) {
			all[t] = append(all[t], r)
		}
	}
	for _, key := range c.ForeignKeys {
		child, parent := c.Schema.Tables[key.Table], c.Schema.Tables[key.Target]
		if !joinable(key, child, parent) {
			continue
		}
		column := tellingColumn(key)
		role := withoutID(column)
		if slices.Equal(key.Columns, keyColumns(child)) && role == column {
			role = bare(parent) // the child extends its parent's row
		}
		add(child, relation{target: parent, columns: key.Columns, targetColumns: key.TargetColumns, one: true, ownKey: true},
			role, role+"_row")

		children := bare(child)
		if !key.Unique {
			children = plural(children)
		}
		names := []string{children, children + "_by_" + role}
		if plural(role) != plural(bare(parent)) {
			names = names[1:]
		}
		add(parent, relation{target: child, columns: key.TargetColumns, targetColumns: key.Columns, one: key.Unique},
			names...)
	}
	for _, near := range c.ForeignKeys {
		for _, far := range c.ForeignKeys {
			junction, from, to := c.Schema.Tables[near.Table], c.Schema.Tables[near.Target], c.Schema.Tables[far.Target]
			if near.Table == far.Table && isJunction(junction, near, far) &&
				joinable(near, junction, from) && joinable(far, junction, to) {
				role := withoutID(tellingColumn(far))
				if len(role) == 1 { // Prisma calls a junction's columns A and B
					role = bare(to)
				}
				name := plural(role)
				add(from, relation{target: to, columns: far.Columns, targetColumns: far.TargetColumns,
					via: &relation{target: junction, columns: near.TargetColumns, targetColumns: near.Columns}},
					name, name+"_via_"+bare(junction))
			}
		}
	}
	return all
}

// isJunction reports whether a table's primary key is made of two of its foreign keys, and of neither alone.
func isJunction(t *row.Table, a, b inspect.ForeignKey) bool {
	both := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Columns, b.Columns))))
	return slices.Equal(both, slices.Sorted(slices.Values(keyColumns(t)))) && len(both) > max(len(a.Columns), len(b.Columns))
}

// joinable reports whether a query may follow a foreign key.
func joinable(key inspect.ForeignKey, child, parent *row.Table) bool {
	for i, name := range key.Columns {
		own, target := child.Column(name), parent.Column(key.TargetColumns[i])
		if own < 0 || target < 0 {
			return false
		}
		if a, b := child.Type(own), parent.Type(target); cmp.Or(a.CheckEquality(), b.CheckEquality(), a.CheckJoin(b)) != nil {
			return false
		}
	}
	return true
}

// tellingColumn passes over columns that both tables share, such as a tenant's id.
func tellingColumn(key inspect.ForeignKey) string {
	for i, column := range slices.Backward(key.Columns) {
		if column != key.TargetColumns[i] {
			return column
		}
	}
	return key.Columns[len(key.Columns)-1]
}

func withoutID(column string) string {
	for _, suffix := range []string{"_id", "Id", "ID"} {
		if role, found := strings.CutSuffix(column, suffix); found && role != "" {
			return role
		}
	}
	return column
}

// bare is a table's name without its schema.
func bare(t *row.Table) string { return t.Name[strings.Index(t.Name, ".")+1:] }

func keyColumns(t *row.Table) (names []string) {
	for _, column := range t.Key {
		names = append(names, t.Columns[column].Name)
	}
	return names
}

// plural knows regular English nouns, and takes most that end in s to be plural already.
func plural(noun string) string {
	ends := func(suffixes ...string) bool {
		return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(noun, suffix) })
	}
	switch {
	case ends("ss", "us", "x", "ch", "sh"):
		return noun + "es"
	case ends("s"):
		return noun
	case ends("y") && !ends("ay", "ey", "oy", "uy"):
		return strings.TrimSuffix(noun, "y") + "ies"
	}
	return noun + "s"
}
