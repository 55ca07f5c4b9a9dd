package query

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

var valueSchema = row.NewSchema([]*row.Table{row.Ledger(), {Name: "t", Key: []int{0}, Columns: []row.Column{
	{Name: "int", Type: row.Type{Kind: row.Int, Name: "int8"}},
	{Name: "numeric", Type: row.Type{Kind: row.Numeric, Name: "numeric"}},
	{Name: "citext", Type: row.Type{Kind: row.Text, Name: "citext", Fold: row.FoldFull}},
	{Name: "text", Type: row.Type{Kind: row.Text, Name: "text"}},
	{Name: "float", Type: row.Type{Kind: row.Float, Name: "float8"}},
	{Name: "bytes", Type: row.Type{Kind: row.Bytes, Name: "bytea"}},
	{Name: "uuid", Type: row.Type{Kind: row.UUID, Name: "uuid"}},
	{Name: "time", Type: row.Type{Kind: row.Time, Name: "time"}},
}}})

func bindText(text, param string) (*Query, error) {
	template, err := Parse(valueSchema, []byte(text))
	if err != nil {
		return nil, err
	}
	return template.Bind(Values{"p": []byte(param)}, nil)
}

// Each value is valid for its type, and would be read again for every row that it is compared with.
func TestALongValueOfAnyTypeIsRefused(t *testing.T) {
	zeros := strings.Repeat("0", 40_000)
	for column, value := range map[string]string{
		"int": `"` + zeros + `1"`, "numeric": "1" + zeros[:2000], "float": "0." + zeros, "text": `"` + zeros + `"`,
		"citext": `"` + zeros + `"`, "bytes": `"\\x` + zeros + `"`, "time": `"12:00:00.` + zeros + `"`,
		"uuid": `"` + zeros[:32] + strings.Repeat("-", 40_000) + `"`,
	} {
		for _, form := range []string{
			`"where": ["COLUMN", ">", VALUE]`, `"where": ["COLUMN", "in", [VALUE]]`,
			`"order": [["COLUMN", "asc"]], "after": {"COLUMN": VALUE}`,
		} {
			for _, operand := range []string{value, `{"param": "p"}`} {
				text := strings.NewReplacer("COLUMN", column, "VALUE", operand).Replace(`{"from": "t", ` + form + `}`)
				if _, err := bindText(text, value); !errors.Is(err, ErrShape) {
					t.Errorf("%.100s: got %v, want ErrShape", text, err)
				}
			}
		}
	}
	if _, err := bindText(`{"from": "t", "where": ["numeric", ">", {"param": "p"}]}`, "1"+zeros[:999]); err != nil {
		t.Errorf("a numeric of the greatest precision that a column can declare: %v", err)
	}
}

func TestShortValuesCannotExpandWithoutBound(t *testing.T) {
	list := "[" + strings.Repeat("1e999,", 1999) + "1]"
	for _, operand := range []string{list, `{"param": "p"}`} {
		if _, err := bindText(`{"from": "t", "where": ["numeric", "in", `+operand+`]}`, list); !errors.Is(err, ErrShape) {
			t.Errorf("%.20s: got %v, want ErrShape", operand, err)
		}
	}
}

// A stored value has no bound, so comparing it must count for as much as it takes.
func TestComparingALongValueIsCounted(t *testing.T) {
	table := valueSchema.Table("t")
	stepsFor := func(form string, length int) int {
		q, err := bindText(`{"from": "t", `+form+`}`, "")
		if err != nil {
			t.Fatal(err)
		}
		value := row.Cell(strings.Repeat("7", length))
		var split row.Split
		split.Reset(row.Row{}.Append(row.Cell{1}).Append(value).Append(value))
		steps := Steps{Left: math.MaxInt}
		q.Where.TestWith(table, &split, nil, &steps)
		return math.MaxInt - steps.Left
	}
	for _, column := range []string{"numeric", "citext"} {
		for _, form := range []string{
			`"where": [%q, ">", "1"]`, `"where": [%q, "in", ["1", "2"]]`, `"order": [[%[1]q, "asc"]], "after": {%[1]q: "1"}`,
		} {
			form = fmt.Sprintf(form, column)
			if short, long := stepsFor(form, 4), stepsFor(form, 100_000); short > 10 || long < 10_000 {
				t.Errorf("%s takes %d steps for a short value and %d for a long one", form, short, long)
			}
		}
	}
}

func TestTheEndOfAPageIsOneRangeIfItsColumnHasNoNull(t *testing.T) {
	q, err := bindText(`{"from": "t", "where": {"or": [["float", ">=", 5], ["float", "is", null]]}}`, "0")
	if err != nil || q.Where.Op != GreaterEqual {
		t.Fatalf("got %+v, %v", q, err)
	}
}
