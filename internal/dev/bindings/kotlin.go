package bindings

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/query/declare"
)

//go:embed kotlin.tmpl
var kotlinTemplate string

var kotlin = &language{
	template: kotlinTemplate,
	keywords: strings.Fields(`as break class continue do else false for fun if in interface is null object package return
		super this throw true try typealias typeof val var when while equals hashCode toString`),
	typeNames: strings.Fields(`Queries Any Array Boolean Byte ByteArray Char Collection Companion Comparable Double Enum Error
		Exception Float Function Int Iterable JvmInline Lazy List Long Map Nothing Number Pair Result Sequence Set Short String
		Suppress Throwable Unit BigDecimal Instant LocalDate LocalDateTime LocalTime
		FailedWrite Json Levada LevadaException Op Outcome Query QueryResult SqlType SyncStatus SyncedRow Value Write`),
	types: map[string]string{
		"boolean": "Boolean", "integer": "Long", "float": "Double", "numeric": "BigDecimal", "text": "String", "date": "LocalDate",
		"time": "LocalTime", "timestamp": "Instant", "localTimestamp": "LocalDateTime", "json": "Json", "bytes": "ByteArray",
		"scalar": "Any",
	},
	sqlType: "SqlType", labelType: "label(::%[1]s, %[1]s::label)",
}

var packagePart = regexp.MustCompile(`^[A-Za-z]\w*$`)

// mostSlots is what the JVM lets a method's arguments take, less those that Kotlin adds for default values.
const mostSlots = 240

// Kotlin returns a file in the named package, for the package levada.
func Kotlin(c *inspect.Catalog, declared *declare.Set, packageName string) ([]byte, error) {
	for part := range strings.SplitSeq(packageName, ".") {
		if !packagePart.MatchString(part) {
			return nil, fmt.Errorf("%q cannot name a Kotlin package: give one such as com.example.app", packageName)
		}
	}
	parts := strings.Split(packageName, ".")
	for i, part := range parts {
		if slices.Contains(kotlin.keywords, part) { // as in India's domain
			parts[i] = "`" + part + "`"
		}
	}
	m, err := newModel(kotlin, c, declared)
	if err != nil {
		return nil, err
	}
	for _, t := range m.Tables {
		if slices.ContainsFunc(t.Operations, func(o operation) bool { return o.slots() > mostSlots }) {
			return nil, fmt.Errorf("a function of the JVM cannot take all the columns of %s: sync fewer than %d, where a "+
				"required number counts twice", t.Source, mostSlots)
		}
	}
	return kotlin.write(struct {
		*model
		Package string
	}{m, strings.Join(parts, ".")})
}

// pieces returns an expression for a text of any length, since a constant of the JVM has at most 65,535 bytes.
func pieces(text string) string {
	const mostRunes = 10_000 // of up to six bytes each
	var literals []string
	for piece := range slices.Chunk([]rune(text), mostRunes) {
		literals = append(literals, quote(string(piece)))
	}
	if len(literals) == 1 {
		return literals[0]
	}
	return "listOf(" + strings.Join(literals, ", ") + `).joinToString("")`
}

func (o operation) slots() (n int) {
	for _, a := range o.Arguments {
		if n++; !a.Optional && (a.Type.Kind == "integer" || a.Type.Kind == "float") {
			n++
		}
	}
	return n
}
