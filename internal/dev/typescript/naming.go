package typescript

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// meanings has the relationFields of a table's relations, by their names as properties.
type meanings map[string]string

var (
	tableLine    = regexp.MustCompile(`^  (\S.*): \{\s*$`)
	relationLine = regexp.MustCompile(`^      (\S.*?): \{ (table: .*) \},\s*$`)
)

// readMeanings returns the relations of a module that Schema wrote, by their tables as properties.
func readMeanings(module []byte) map[string]meanings {
	all, table := map[string]meanings{}, meanings{}
	for line := range strings.Lines(string(module)) {
		if found := tableLine.FindStringSubmatch(line); found != nil {
			table = meanings{}
			all[found[1]] = table
		} else if found := relationLine.FindStringSubmatch(line); found != nil {
			table[found[1]] = found[2]
		}
	}
	return all
}

// nameRelations returns the relations that the app has declared for a table, and then each derived one whose join and
// name are both new. Rules refer to relations by name, so a name never passes from one relation to another: it stays
// where the earlier module has it, and otherwise goes only to a relation that alone could take it.
func nameRelations(d *Drizzle, t *row.Table, declared, derived []relation, earlier meanings) ([]relation, error) {
	claims := map[string]int{}
	for i, r := range derived {
		derived[i].choices = openChoices(d, t, r)
		for _, name := range derived[i].choices {
			claims[name]++
		}
	}
	all := slices.Clone(declared)
	for _, r := range derived {
		if slices.ContainsFunc(declared, r.sameJoin) {
			continue
		}
		meaning := relationFields(d, t, r)
		i := slices.IndexFunc(r.choices, func(name string) bool { return earlier[Property(name)] == meaning })
		if i < 0 {
			i = slices.IndexFunc(r.choices, func(name string) bool { return claims[name] == 1 })
		}
		if i < 0 {
			return nil, fmt.Errorf("every name for the relation { %s } of %s is that of a column or of another relation: "+
				"rename one of its columns", meaning, t.Name)
		}
		r.name = r.choices[i]
		if slices.ContainsFunc(declared, func(own relation) bool { return own.name == r.name }) {
			continue
		}
		if was, had := earlier[Property(r.name)]; had && was != meaning && !sameFirstStep(d, t, r, was) {
			return nil, fmt.Errorf("the relation %s.%s was { %s }, and would now be { %s }: check the rules, queries and "+
				"mutators that use it, delete its line from the generated types, and generate them again",
				d.Table(t.Name), r.name, was, meaning)
		}
		all = append(all, r)
	}
	return all, nil
}

// openChoices spells a relation's choices as the module does, and leaves out the names of columns.
func openChoices(d *Drizzle, t *row.Table, r relation) (names []string) {
	for _, name := range r.choices {
		name = d.relationName(t, name)
		if !slices.ContainsFunc(t.Columns, func(c row.Column) bool { return d.Column(t.Name, c.Name) == name }) {
			names = append(names, name)
		}
	}
	return names
}

// sameFirstStep reports whether a relation still follows the column, the child or the junction that it did. What lies
// beyond is for their foreign keys to say, and may have been renamed.
func sameFirstStep(d *Drizzle, t *row.Table, r relation, was string) bool {
	direct, junction, hadJunction := strings.Cut(was, "via: { ")
	switch {
	case r.via != nil:
		return strings.HasPrefix(junction, "table: "+Quote(d.Table(r.via.target.Name)))
	case hadJunction:
		return false
	case r.ownKey:
		return !slices.ContainsFunc(r.columns, func(column string) bool {
			return !strings.Contains(direct, ": "+Quote(d.Column(t.Name, column)))
		})
	}
	return strings.HasPrefix(direct, "table: "+Quote(d.Table(r.target.Name)))
}
