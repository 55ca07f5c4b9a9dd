package row

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	epochUnix     = 946684800 // 2000-01-01, from which Postgres counts
	secondsPerDay = 86400
	microsPerDay  = secondsPerDay * 1e6
)

// A year outside 0 to 9999 has a sign, as in ISO 8601.
var (
	dateTime = regexp.MustCompile(`^(\d{4}|[+-]\d{4,7})-(\d\d)-(\d\d)(?:[Tt ]([\d:.]+)(?:([+-]\d\d)(?::?(\d\d))?|([Zz]))?)?$`)
	clock    = regexp.MustCompile(`^([012]\d):([0-5]\d)(?::([0-5]\d)(\.\d+)?)?$`)
)

// ErrNoOffset is for a literal of a timestamptz. Postgres would read it in the session's zone, and a device has no session.
var ErrNoOffset = errors.New("give a time with Z or an offset")

func number(digits string) int {
	n, _ := strconv.Atoi(digits) // 0 if there are none
	return n
}

func (t *Type) parseTime(s string) (int64, error) {
	switch {
	case t.Kind == Time:
		return parseClock(s)
	case s == "infinity":
		return Infinity, nil
	case s == "-infinity":
		return MinusInfinity, nil
	}
	if t.Kind == Date {
		s = strings.TrimSuffix(s, "T00:00:00Z") // as Go spells the time.Time that a date is read as
	}
	m := dateTime.FindStringSubmatch(s)
	if m == nil || t.Kind == Date && m[4] != "" {
		return 0, errLiteral
	}
	day := time.Date(number(m[1]), time.Month(number(m[2])), number(m[3]), 0, 0, 0, 0, time.UTC)
	if day.Day() != number(m[3]) || int(day.Month()) != number(m[2]) {
		return 0, errLiteral
	}
	days := (day.Unix() - epochUnix) / secondsPerDay
	if t.Kind == Date {
		return days, nil
	}
	micros, err := parseClock(cmp.Or(m[4], "00:00"))
	if err != nil || max(days, -days) > math.MaxInt64/int64(microsPerDay)-6 {
		return 0, errLiteral
	}
	if m[5] == "" && m[7] == "" && t.Name == "timestamptz" {
		return 0, ErrNoOffset
	}
	if m[5] != "" && t.Name != "timestamp" { // Postgres ignores the zone for a column that has none
		micros -= int64(number(m[5])*60+number(m[5][:1]+m[6])) * 60e6
	}
	return days*microsPerDay + micros, nil
}

func parseClock(s string) (int64, error) {
	m := clock.FindStringSubmatch(s)
	if m == nil {
		return 0, errLiteral
	}
	fraction, _ := strconv.ParseFloat("0"+m[4], 64)
	micros := int64(number(m[1])*3600+number(m[2])*60+number(m[3]))*1e6 + int64(math.RoundToEven(fraction*1e6))
	if micros > microsPerDay {
		return 0, errLiteral
	}
	return micros, nil
}

func (t *Type) formatTime(v int64) string {
	switch {
	case v == Infinity:
		return "infinity"
	case v == MinusInfinity:
		return "-infinity"
	case t.Kind == Time:
		return formatClock(v)
	case t.Kind == Date:
		return formatDate(v)
	}
	days, micros := v/microsPerDay, v%microsPerDay
	if micros < 0 {
		days, micros = days-1, micros+microsPerDay
	}
	return formatDate(days) + "T" + formatClock(micros) + "Z"
}

func formatDate(days int64) string {
	year, month, day := time.Unix(epochUnix+days*secondsPerDay, 0).UTC().Date()
	if year < 0 || year > 9999 {
		return fmt.Sprintf("%+07d-%02d-%02d", year, month, day)
	}
	return fmt.Sprintf("%04d-%02d-%02d", year, month, day)
}

func formatClock(micros int64) string {
	s := micros / 1e6
	text := fmt.Sprintf("%02d:%02d:%02d.%06d", s/3600, s/60%60, s%60, micros%1e6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// withEra respells the year for Postgres, which has neither signed years nor a year 0.
func withEra(s string) string {
	m := dateTime.FindStringSubmatch(s)
	if m == nil {
		return s
	}
	year, rest := number(m[1]), s[len(m[1]):]
	if year <= 0 {
		return fmt.Sprintf("%04d%s BC", 1-year, rest)
	}
	return fmt.Sprintf("%04d%s", year, rest)
}
