package row

import (
	"bytes"
	"fmt"
	"math/big"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// A type that has no kind of its own has the kind Other, and its cells are the text that Postgres prints. Most such types
// can only be read, written and tested for NULL. This file has the exceptions.

// Comparisons says how far values of the kind Other can be compared.
type Comparisons string

// The zero Comparisons allows none.
const (
	// ByEquality allows =, !=, in and joins. Two values are equal exactly if Postgres prints them alike.
	ByEquality Comparisons = "equality"
	// ByOrder also allows ranges and orders. Only interval has it.
	ByOrder Comparisons = "order"
)

// spelling recognises the one way in which Postgres prints each value of a type.
type spelling struct {
	matches func(text string) bool
	example string
}

func spelledLike(pattern, example string) spelling {
	return spelling{regexp.MustCompile(`^(?:` + pattern + `)$`).MatchString, example}
}

const printedInteger = `0|-?[1-9]\d*`

// rangeOf is for a range of discrete values, which Postgres prints with its lower bound and without its upper one: "[1,5]"
// as "[1,6)", and "[1,1)" as "empty".
func rangeOf(bound, example string) spelling {
	syntax := regexp.MustCompile(`^(?:\(|\[(` + bound + `)),(` + bound + `)?\)$`)
	return spelling{func(text string) bool {
		bounds := syntax.FindStringSubmatch(text)
		return text == "empty" || bounds != nil && (bounds[1] == "" || bounds[1] != bounds[2])
	}, example}
}

var spellings = map[string]spelling{
	"inet":      {func(text string) bool { return isPrintedAddress(text, false) }, "10.0.0.1 or 2001:db8::1/64"},
	"cidr":      {func(text string) bool { return isPrintedAddress(text, true) }, "10.0.0.0/8"},
	"macaddr":   spelledLike(`[0-9a-f]{2}(:[0-9a-f]{2}){5}`, "08:00:2b:01:02:03"),
	"macaddr8":  spelledLike(`[0-9a-f]{2}(:[0-9a-f]{2}){7}`, "08:00:2b:01:02:03:04:05"),
	"bit":       spelledLike(`[01]*`, "0110"),
	"varbit":    spelledLike(`[01]*`, "0110"),
	"oid":       spelledLike(`0|[1-9]\d*`, "1259"),
	"xid8":      spelledLike(`0|[1-9]\d*`, "1259"),
	"pg_lsn":    spelledLike(`(0|[1-9A-F][0-9A-F]*)/(0|[1-9A-F][0-9A-F]*)`, "16/B374D848"),
	"ltree":     spelledLike(`|[^\s.]+(\.[^\s.]+)*`, "top.science"),
	"timetz":    spelledLike(`\d\d:[0-5]\d:[0-5]\d(\.\d{0,5}[1-9])?(\+00|[+-](0[1-9]|1[0-5])|[+-]\d\d:(0[1-9]|[1-5]\d))`, "13:45:00.5+02"),
	"char":      spelledLike(`|[\x01-\x7f]|\\[23][0-7][0-7]`, "r"),
	"money":     {isPrintedMoney, "$1,234.50"},
	"int4range": rangeOf(printedInteger, "[1,6)"),
	"int8range": rangeOf(printedInteger, "[1,6)"),
	"daterange": {isPrintedDateRange, "[2026-01-01,2026-02-01)"},
	"interval":  {func(text string) bool { return intervalMicros(Cell(text)) != nil }, "1 year 2 mons 3 days 04:05:06"},
}

// ComparisonsOf returns how far the values of a base type that has no kind of its own can be compared.
func ComparisonsOf(name string) Comparisons {
	if name == "interval" {
		return ByOrder
	} else if _, known := spellings[name]; known {
		return ByEquality
	}
	return ""
}

// CheckSpelling refuses a value for a comparison if Postgres might read it as one that it prints otherwise. A write needs
// no such check, since Postgres itself reads that value.
func (t *Type) CheckSpelling(c Cell) error {
	if t.Compares == "" || c == nil {
		return nil
	} else if s, known := spellings[t.Name]; known && !s.matches(string(c)) {
		return fmt.Errorf("to compare with %.60q, spell it as Postgres prints a value of type %s, such as %s",
			c, t.Name, s.example)
	}
	return nil
}

const printedDateBound = `(?:\d{4}|[1-9]\d{4,6})-\d\d-\d\d|"\d{4}-\d\d-\d\d BC"`

var dateRangeSyntax = regexp.MustCompile(`^(?:\(|\[(?:` + printedDateBound + `)|[\[(]-?infinity),` +
	`(?:(?:` + printedDateBound + `)?\)|-?infinity[\])])$`)

// isPrintedDateRange is like rangeOf, except that Postgres keeps either bracket beside an infinite date.
func isPrintedDateRange(text string) bool {
	if !dateRangeSyntax.MatchString(text) {
		return text == "empty"
	}
	lower, upper, _ := strings.Cut(text[1:len(text)-1], ",")
	return lower == "" || lower != upper || text[0] == '[' && text[len(text)-1] == ']'
}

var moneySyntax = regexp.MustCompile(`^-?\$(0|[1-9]\d{0,2}(,\d{3})*)\.\d\d$`)

// isPrintedMoney reports whether text is an amount as Postgres prints it if lc_monetary is C or en_US.
func isPrintedMoney(text string) bool { return moneySyntax.MatchString(text) && text != "-$0.00" }

// isPrintedAddress reports whether text is an inet, or a cidr, as Postgres prints it.
func isPrintedAddress(text string, cidr bool) bool {
	host, length, hasLength := strings.Cut(text, "/")
	address, err := netip.ParseAddr(host)
	if err != nil || address.Zone() != "" {
		return false
	}
	printed := address.String()
	if b := address.As16(); address.Is6() && [12]byte(b[:]) == [12]byte{} && b[12]|b[13] != 0 {
		printed = "::" + netip.AddrFrom4([4]byte(b[12:])).String()
	}
	if !hasLength {
		return host == printed && !cidr
	}
	bits, err := strconv.ParseUint(length, 10, 8)
	return err == nil && text == fmt.Sprint(printed, "/", bits) &&
		(int(bits) < address.BitLen() || cidr && int(bits) == address.BitLen())
}

// intervalSyntax has what Postgres prints, and the same units spelled in full.
var intervalSyntax = regexp.MustCompile(`^(?:([+-]?\d{1,10}) years?(?: |$))?(?:([+-]?\d{1,10}) mon(?:th)?s?(?: |$))?` +
	`(?:([+-]?\d{1,10}) days?(?: |$))?(?:([+-]?)(\d{1,10}):([0-5]\d):([0-5]\d)(?:\.(\d{1,6}))?|` +
	`(?:([+-]?\d{1,10}) hours?(?: |$))?(?:([+-]?\d{1,10}) minutes?(?: |$))?(?:([+-]?\d{1,10}) seconds?)?)$`)

// intervalCost is the CompareCost of two intervals, each of which is parsed.
const intervalCost = 512

// intervalMicros returns the length by which Postgres compares an interval, in which a month is 30 days and a day is 24
// hours, as the cell of a numeric. It returns nil for text that it cannot read.
func intervalMicros(text Cell) Cell {
	if string(text) == "infinity" || string(text) == "-infinity" {
		return bytes.Replace(text, []byte("i"), []byte("I"), 1)
	}
	m := intervalSyntax.FindStringSubmatch(string(text))
	if m == nil || len(text) == 0 {
		return nil
	}
	n := func(group int) int64 { return int64(number(m[group])) }
	sign := int64(number(m[4] + "1"))
	days := (n(1)*12+n(2))*30 + n(3)
	seconds := days*secondsPerDay + sign*(n(5)*3600+n(6)*60+n(7)) + n(9)*3600 + n(10)*60 + n(11)
	micros := new(big.Int).Mul(big.NewInt(seconds), big.NewInt(1e6))
	return micros.Add(micros, big.NewInt(sign*int64(number((m[8] + "000000")[:6])))).Append(nil, 10)
}

// appendIntervalKey puts last what it cannot read, which can only be a pending write that Postgres has yet to print.
func appendIntervalKey(dst []byte, c Cell) []byte {
	if micros := intervalMicros(c); micros != nil {
		return appendNumericKey(dst, micros)
	}
	return append(dst, tagNaN)
}
