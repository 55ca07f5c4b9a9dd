package workload

import (
	"context"
	"fmt"
	"strings"
)

// noteRange records that a condition depends on the order of a column, if the condition is in a rule.
func (v *validator) noteRange(place, table string, column any) {
	if column, ok := column.(string); ok && strings.HasPrefix(place, "rules.") {
		v.ranged = append(v.ranged, name{place, table, column})
	}
}

// orderRulesByBytes gives the collation C to each column of text of which a rule has a range, since nodes refuse such a
// rule under any other. Nodes and the checker then both read that order from the catalog.
func (w *Workload) orderRulesByBytes(ctx context.Context, url string) error {
	const alterSQL = `SELECT format('ALTER TABLE %s ALTER %I TYPE %s COLLATE "C"', attrelid::regclass, attname, format_type(atttypid, atttypmod))
		FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation
		WHERE attrelid = format('public.%I', $1::text)::regclass AND attname = $2 AND collname NOT IN ('C', 'POSIX')
			AND (collname <> 'default' OR $3)`
	conn, err := connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, n := range w.ranged {
		found := conn.ExecParams(ctx, alterSQL, [][]byte{[]byte(n.table), []byte(n.column), fmt.Append(nil, w.HumanOrder)}, nil, nil, nil).Read()
		if err = found.Err; err == nil && len(found.Rows) > 0 {
			err = exec(ctx, conn, string(found.Rows[0][0]))
		}
		if err != nil {
			return fmt.Errorf("%s needs %s.%s in byte order: %w", n.place, n.table, n.column, err)
		}
	}
	return nil
}
