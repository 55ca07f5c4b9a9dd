package workload

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"math/rand/v2"
	"strconv"
	"strings"
)

// expression is the right side of a \set for pgbench.
type expression func(variables, *rand.Rand) (int64, error)

// parseExpression reads whole numbers, variables, arithmetic and random(LOW, HIGH). Once the colons are out of the
// way, these are written as in Go.
func parseExpression(text string) (expression, error) {
	code, _, _ := strings.Cut(text, "--")
	if tree, err := parser.ParseExpr(strings.ReplaceAll(code, ":", "_")); err == nil {
		if e := compile(tree); e != nil {
			return e, nil
		}
	}
	return nil, fmt.Errorf(`\set cannot take %q; write random(LOW, HIGH) with whole numbers`, text)
}

// compile returns nil for what it does not know.
func compile(tree ast.Expr) expression {
	switch e := tree.(type) {
	case *ast.ParenExpr:
		return compile(e.X)
	case *ast.BasicLit:
		if n, err := strconv.ParseInt(e.Value, 10, 64); err == nil {
			return func(variables, *rand.Rand) (int64, error) { return n, nil }
		}
	case *ast.Ident:
		if name, ok := strings.CutPrefix(e.Name, "_"); ok {
			return func(vars variables, _ *rand.Rand) (int64, error) {
				n, err := strconv.ParseInt(vars[name], 10, 64)
				if err != nil {
					return 0, fmt.Errorf("the variable :%s is not set", name)
				}
				return n, nil
			}
		}
	case *ast.UnaryExpr:
		return combine(e.Op, &ast.BasicLit{Value: "0"}, e.X)
	case *ast.BinaryExpr:
		return combine(e.Op, e.X, e.Y)
	case *ast.CallExpr:
		if function, ok := e.Fun.(*ast.Ident); ok && strings.EqualFold(function.Name, "random") && len(e.Args) == 2 {
			return combine(token.RANGE, e.Args[0], e.Args[1])
		}
	}
	return nil
}

func combine(op token.Token, x, y ast.Expr) expression {
	left, right := compile(x), compile(y)
	if left == nil || right == nil || op != token.RANGE && (op < token.ADD || op > token.REM) {
		return nil
	}
	return func(vars variables, random *rand.Rand) (int64, error) {
		a, err := left(vars, random)
		if err != nil {
			return 0, err
		}
		b, err := right(vars, random)
		switch {
		case err != nil:
			return 0, err
		case op == token.ADD:
			return a + b, nil
		case op == token.SUB:
			return a - b, nil
		case op == token.MUL:
			return a * b, nil
		case op == token.RANGE && a > b:
			return 0, fmt.Errorf("random(%d, %d) has nothing to draw from", a, b)
		case op == token.RANGE:
			return between(random, a, b), nil
		case b == 0:
			return 0, fmt.Errorf("division by zero")
		case op == token.QUO:
			return a / b, nil
		}
		return a % b, nil
	}
}
