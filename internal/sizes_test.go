package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A type should have at most about 35 methods. One that has outgrown that has parts with a state of their own.
const mostMethods = 37

// wideTypes have no such parts.
var wideTypes = map[string]bool{
	"internal/row.Type": true, // an immutable value, whose methods parse, format and compare its cells
}

func TestNoTypeIsTooWide(t *testing.T) {
	const format = `{{range .GoFiles}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}`
	listing, err := exec.Command("go", "list", "-f", format, "../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	methods := map[string]int{}
	for line := range strings.Lines(string(listing)) {
		pkg, name, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), module), " ")
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join("..", pkg, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declared := range file.Decls {
			if f, ok := declared.(*ast.FuncDecl); ok && f.Recv != nil {
				receiver, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*"), "[")
				methods[pkg+"."+receiver]++
			}
		}
	}
	for name, count := range methods {
		if count > mostMethods && !wideTypes[name] {
			t.Errorf("%s has %d methods: split it into parts, each with its own state and one job", name, count)
		}
	}
	for name := range wideTypes {
		if methods[name] <= mostMethods {
			t.Errorf("%s has only %d methods: take it out of wideTypes", name, methods[name])
		}
	}
}
