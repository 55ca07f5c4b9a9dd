package ivm

import (
	"fmt"
	"testing"
)

const amount = `"computed": {"amount": {"expr": ["*", ["col", "quantity"], ["col", "price"]]}}`

func lines(query string, sent int) costs {
	return costs{
		schema: "line: id* quantity price\n", query: `{"from": "line", ` + amount + `, ` + query + `}`, sent: sent,
		rows: func(i, _ int) string { return fmt.Sprintf("insert line %d 2 %[1]d\n", i) },
		changes: func(size int, commit func(string, ...any)) {
			for i := range 300 {
				commit("insert line %d 3 %[1]d", size+i) // it comes first
				commit("update line %d 1 %[1]d", i)      // it stays far from the first
				commit("update line %d 0 7", size+i)
			}
		},
	}
}

func TestAListInTheOrderOfAnExpressionCostsItsChanges(t *testing.T) {
	lines(`"order": [["amount", "desc"]], "limit": 20`, 20).check(t)
}

func TestASumOfAnExpressionCostsItsChanges(t *testing.T) {
	lines(`"aggregate": ["sum", "amount"]`, 1).check(t)
}
