package bindings

import (
	_ "embed"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/query/declare"
)

//go:embed dart.tmpl
var dartTemplate string

var dart = &language{
	template: dartTemplate,
	keywords: strings.Fields(`assert await break case catch class const continue default do else enum extends false final
		finally for if in is new null rethrow return super switch this throw true try var void when while with yield
		bool double dynamic int hashCode noSuchMethod runtimeType toString`),
	typeNames: strings.Fields(`Queries BigInt Comparable DateTime Duration Enum Error Exception Function Future Iterable List
		Map Match Never Null Object Pattern Record Set Sink Stream String Symbol Type Uint8List Uri
		CompleteResult FailedWrite Held Json Levada LevadaException Op OpKind Outcome PartialResult Query QueryResult
		RefusedResult Rejected Saved SqlType SyncStatus SyncedRow Unknown Value Write`),
	types: map[string]string{
		"boolean": "bool", "integer": "int", "float": "double", "numeric": "String", "text": "String", "date": "DateTime",
		"time": "Duration", "timestamp": "DateTime", "localTimestamp": "DateTime", "json": "$.Json", "bytes": "$.Uint8List",
		"scalar": "Object",
	},
	sqlType: "$.SqlType", labelType: "label<%s>()",
}

// Dart returns a library for the package levada.
func Dart(c *inspect.Catalog, declared *declare.Set) ([]byte, error) {
	m, err := newModel(dart, c, declared)
	if err != nil {
		return nil, err
	}
	return dart.write(m)
}
